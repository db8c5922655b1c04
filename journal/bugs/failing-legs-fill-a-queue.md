# Legs that are going to fail fill the queue at a key

**Found by** a test of [the fix for false claims](false-claims-fill-a-queue.md), on real processes.

**How it showed.** While false purchases held a card, strangers sent bundles of an empty payment and an offer of that card. Of 20 funded purchases, 4 to 10 aborted as `busy`.

**Cause.** A waiting leg counted as proven once its other legs had said yes. That yes is free, and the leg stops at the held key before it can fail.

**Fix.** Those legs count only while every holder has all its other legs' yes too. Behind a false claim nobody is refused for them, and they fail as soon as the key is free.

**What lost.** Counting only legs whose trial run succeeds was not built. That run supposes that the false claim commits, and that every counter has room, so a stranger can pass it.

**Cost.** Behind holders that await another chain, a burst gets `busy` later. Still open: a second funded bundle that waits behind a first can be refused.

**Test.** `TestLegsThatAreGoingToFailFillNoQueueBehindAFalseClaim` in `internal/executor/resolve`. Its twin for a true claim is expected to fail.
