# `sendBundle` showed a leg without its result, and did not say why

**Found by** a reading of the EVM server.

**How it showed.** If a chain was down, its leg of a committed bundle looked like one that had made no transaction and set no amount.

**Cause.** The server dropped the client's `FromLog`.

**Fix.** The leg has `fromLog`, as in both clients.

**What lost.** Waiting for the chain: the commit is final, and the wallet should hear of it.

**Cost.** None.

**Test.** `TestALegThatOnlyTheLogProvesSaysSo`. It was not run on a network.
