# A lowered quota spared the batches that were sealed in its own slot

**Found by** a test of isolation on real processes, once in CI.

**How it showed.** A chain's quota was lowered to 100 kB a second, and a flood of calls of 200 kB began at once, at two gateways. Six commits in 4 s passed where the quota allows four.

**Cause.** A gateway charges a batch at the highest quota since its seal, so that calls which were taken under the old quota hold up no lane. It counted from the slot that was newest at the seal.
If that slot was the change itself, the old quota counted, though the gateway already went by the new one. So each gateway's first batch was free.
The window is one slot, and the answer to a change comes up to 100 ms after it, so the test seldom hit it: 0 of 29 runs here.

**Wrong guess.** A first simulated test sent after the change's answer, and passed without the fix. It now sends as soon as the gateway has the slot.

**Fix.** Gateways count from the slot after the seal's. They still never charge less than the sequencers do. It costs nothing.

**Test.** `TestALoweredQuotaBindsTheCallThatFollowsItAtOnce` commits two calls without the fix, and one with it.

The live test's bound allowed one burst, while a gateway takes a rested caller's call up to a burst and a half. A run of 4.5 to 5 s could have failed on that, so the bound now says a burst and a half. It would still have failed the run above: 6 against 4.8.
