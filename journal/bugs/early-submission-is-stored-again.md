# One submission was stored 50 times, past all quotas

**Found by** a test of the gateway under stress.

**How it showed.** An expiry between 600 and 601 s ahead is let in, for clocks that are a little ahead. Such a submission is valid only up to a second later.
It was in the log at about 50 places (that test's figure). While the log's time was behind the gateway's, the same had no end.

**Cause.** When executors would skip an entry as too early, the gateway batched it again at once, in every slot, outside all quotas.

**Fix.** Such a submission is parked until a slot has reached its time, and then goes on as the quotas allow. One that is plainly early is parked before
its first batch. Any other is stored at most twice.

| option | why it lost |
|---|---|
| refuse it as `not_yet_valid` | programs that use the whole lifetime and do not retry would fail, and one that is in a batch must not be refused |
| wait within the gateway's window | a second without a save closes the gateway |
| wait outside all windows | nothing would bound the bytes. It stays in its chains' windows |

**It was also the cause of the simulator's slow seeds.** In the fast build of 450da15, seeds 52,003,319, 51,250,446 and 51,251,825 each had over 3 GB when they
were stopped after 15 s. With nothing but the parking added, each passes within 2 s and 130 MB.

**Cost.** It waits for one more slot, which is 250 ms on an idle network.

**Tests.** `TestASubmissionThatIsNotValidYetIsStoredOnce`, which had 89 copies, and `TestASubmissionWaitsForTheLogsTimeAndClosesNoGateway`, in `internal/gateway`.
