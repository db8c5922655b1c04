# viem lost the logs of a large poll

**Found by** an earlier study of what the server assumes of its clients.

**How it showed.** `watchEvent` gave 5 of 20,005 logs, and no error.

**Cause.** viem refuses an answer over 10 MiB, and asks again. A poll gave up to 32 MiB, and had moved its filter by then. A batch's answer and a suggested range could be too large as well.

**Fix.** Polls, ranges and batches stay within 10 MiB. The estimate of a log's size is now an upper bound, which it was not. In a batch a poll takes half of the room that is left, so
that later calls get some, and room is kept for each call's refusal or hash.

**Rejected.** Refusing every answer over 10 MiB would keep a full block's logs, and large traces, from the clients that can take them. Those change nothing at the server, and viem's
refusal of them is an error that its user sees.

**Cost.** A range has about 13,000 logs where it had 50,000, and a batch a sixth of its former room.

**Tests.** Those in `evm/server/answers_test.go`.
