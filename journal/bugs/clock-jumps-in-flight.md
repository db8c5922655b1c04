# A commit was called `unverified` after the clock had jumped

**Found by** a review of [the checks of the clock](fast-clock-after-an-outage.md).

**How it showed.** A client's clock was set ahead by 90 s while a payment was in flight. The payment committed, and the client rejected its outcome as too old.

**Cause.** Answers were judged by the clock as it is now. The monotonic clock cannot take its place, since it stands still while a machine sleeps.

**Fix.** For two minutes after a submission has left with the clock in agreement with the log, answers are judged by that reading, carried on by a clock that counts sleep
(`jump.go`, `jump.ts`). Streams stay open meanwhile, and take resends but no new submission.

**What lost.** Judging an outcome as of its sending, with no further clock: after a sleep, keys that were retired meanwhile could forge it.

**Cost.** A clock that was slow and is put right counts as slow for up to two minutes more, or until the next submission. So does that of a virtual machine which was paused
without its knowledge. Browsers, and Go on other systems than Linux and macOS, have no such clock, and stay as they were: their error truly says that the fate is unknown. The code for macOS was only compiled.

**No fix without such a clock.** Take two runs of a page. In one the clock is set 90 s ahead, and an honest answer arrives. In the other the machine sleeps for 90 s, the chain's keys are retired meanwhile, and their holder
sends a forged answer with the block from before the sleep. Where `performance.now` stands still in a sleep, the page reads the same clocks and gets bytes that verify alike. More gateways do not help, since all may lie, and nor does
a nonce, which the retired keys would sign too. So the page must reject both, and can only say that the call may have been ordered. A test in each client is expected to fail for that.

**Test.** `TestAnOutcomeVerifiesThoughTheClockJumpsWhileItIsAwaited`, which was expected to fail. It had moved the log back, which a client must reject, and now moves the client's clock. In TypeScript, `jump.test.ts` and a case in `calls.ts`.
