# `sendBundle` did not tell that a call in `then` had failed

**Found by** a reading of the EVM server.

**How it showed.** If the bridge's `claim` is left out, the proceeds stay owed. The outcome looked like one in which they had been paid.

**Cause.** The server kept only the hashes from an EVM leg's result, and a call that is left out has no hash.

**Fix.** The leg lists those calls in `failedThen`.

**Cost.** The server decodes each leg's result once more.

**Test.** `TestALegTellsOfItsLaterCallsThatFailed`.
