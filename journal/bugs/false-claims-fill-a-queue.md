# Strangers' false claims fill the queue at a key

**Found by** a test of accounts, on real processes.

**How it showed.** Keys without funds kept 60 false freezes, or 40 false purchases, in flight. None of 40 funded payments, 40 true freezes and 20 purchases committed: all were `busy`.

**Cause.** A leg holds its keys before the leg that funds it has run. `waitForKey` refused at `legs_per_key` before any vote could arrive, and `wake` gave all who wait for a whole key one phase.

**Fix.** From version 5 on, a leg that is last to vote has a phase of its own, and only such legs count against it. A leg without a deciding leg is counted likewise for the patience, in which the other votes arrive.

**Options that lost.** Running a leg only after its sender's yes lets mutual payments deadlock (../claims.md). Exempting proven legs from the limit altogether would let a true hot key's queue grow until its legs time out.

**A bug that the fix caused.** A test of it found that 150 honest bundles without a deciding leg let only 27 of 100 with one commit. They filled its queue, and always went first.
Now they count as at most 24 against it, and go first only after a holder has aborted (`TestTrueClaimsOnAKeyKeepOutNoBundleThatAnotherChainDecides`).

**Cost.** A burst on one key gets `busy` a round later, so its bundles hold their other keys a round longer. The tests of peak traffic and cross trades still abort nothing.
A leg whose bundle another chain decides has no yes to show, and stays exposed.

**Tests.** `TestFalseClaimsOnAKeyKeepNoFundedBundleOut` in `internal/executor/resolve`.
