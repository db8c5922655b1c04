# A stranger's replays used up a user's pass

**Found by** a test of the core.

**How it showed.** A user committed a burst of three calls, and rested for a period. A stranger sent the three through another gateway, or through the same one after a restart. The user's next call there got `pass_used_up`.
A reading found a second way, which a test confirmed: a call that was sent back from behind a forged one was charged each time, though it was never stored.

**Cause.** A gateway knows only the ids that it has saved since its start. It charged all others once their signatures held, and gave nothing back.

**Fix.** A charge stays open until it is clear what became of the leg. It is taken back if the leg never enters a batch, or if its own chain names a place that the log had before the leg came.
A gateway follows such a submission even if its sender leaves. Refunds are bounded:

- An id is refunded as a copy once, and is not batched again. It is remembered until its expiry, and without room for that there is no refund.
- A refund leaves out what time has given back, and never takes a count below the executors' word.

**What lost.** Asking the chain before each batch would store no copy. But every sponsored call would wait for a lookup, and its sender's later calls behind it. That was not built.
Relying on the saved ids alone would let a stranger go round more of them than a gateway remembers, and store without bound.
A call that has entered a batch and then expires in an outage stays charged: its bytes went to storage, and a sender can choose an expiry that ends on the way.

**Cost.** A count grows by 16 bytes, and a gateway remembers up to about a million ids of copies. A sponsored submission takes one more allocation. That was not timed.

**Left.** The first copy at each gateway is still stored and counted by `usage`, and holds its room until the chain answers. It stays charged if the chain gives no outcome, or if its bundle ends by the log's word.
`TestACopyThatAGatewayDoesNotKnowIsNotStoredAndTakesNoRoomMeanwhile` is the expected failure.

**Tests.** `TestCopiesThatAGatewayDoesNotKnowLeaveAPassItsRoom`, `TestACallThatIsSentBackCostsItsPassNothing`, and `internal/protocol/pass/refund_test.go` for the bounds.

**A wait for the refund was built, and taken out** (3867024e, 8b8de4fe). A call that found its pass used up was parked while the pass had legs whose chain had not answered.
A test on real processes then paused the chain for 6 s. Clients found the parked calls overdue and took them to the next gateway, which allows a burst of its own: 231 to 400 commits where 200 were allowed, and up to 40 calls that hung until their timeout (that test's figures).
That is worse than a refusal that can be sent again. A next attempt must tell the client that its call waits.
