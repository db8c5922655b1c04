# Receipts took an EVM server's memory before it was counted

**Found by** a test of every method of the EVM server, under a cap of 4 GiB.

**How it showed.** 300 requests for a receipt with 8,000 logs ended the server in 11 s. So did one socket with 1,024 subscriptions to receipts.

**Cause.** An answer was charged after it had been made. Only costly methods took turns, so any number of other answers could be in the making. Each subscription also built 64 receipts, or copied 65,536 hashes, before it waited for its socket.

**Fix.** Every answer and notice is made in a turn. A subscription keeps only references until then, and waits for room without the text. Those that read the disk take turns too.

**What lost.** Calling receipts costly: they would wait behind traces, and the next large answer of another method would do the same harm.

**Cost.** Each call takes two more semaphores. Not measured. The scripts peaked at 801 and 690 MiB.

**Test.** `TestFewAnswersOfAnyClassAreMadeAtOnce` and `TestASubscriberGetsLargeReceiptsAFewAtATime`.

**Wrong at first.** All light work shared one queue. A socket's answers, its notices and a batch's calls come in series, so each waited behind all of its address's open reads: 3 to 21 of 2,000 answers came in 20 s. Each kind now has
its own queue. See `TestWorkInSeriesDoesNotQueueBehindItsCallersReads`.
