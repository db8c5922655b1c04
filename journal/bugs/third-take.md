# A sender's third Take used up the funds of her second

**Found by** a test of the core under load, on the bundled cards chain.

**How it showed.** Alice had 1,000 and spent 400 three times: in a deciding leg, in a `buy` that waited for a held card, and in a transfer.
The transfer committed at once, and the `buy` failed as `insufficient`.

**Cause.** A sender's earlier calls are in two places: her line, with claims, and aside, with forecasts. A later call was compared with each sum alone.

**Fix,** under version 3. The room that the claims must fit in is what the forecasts leave. The same holds for the room below a counter's maximum.
One list for both lost [earlier](own-order.md), since the line's rules are too broad for thousands of legs.

**Cost.** A call that is compared with its sender's line also reads up to 128 forecasts for each counter, and past that waits.

**Tests.** `TestALaterCallLeavesRoomForAllOfItsSendersEarlierOnes`, and `TestNoTakeFailsThatItsSendersEarlierCallsLeftRoomFor`, which judges random
mixes of all kinds of call by their amounts. `checkSenderOrder` compares only keys and modes, and so could not see this. Both tests fail without the fix, and 3,000 seeds pass with it.
