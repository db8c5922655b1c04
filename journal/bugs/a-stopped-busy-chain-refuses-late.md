# A busy chain that had stopped took calls for 80 slots, not 26

**Found by** a review of loosened tests.

**How it showed.** `TestACutOffChainIsRefusedSoonAndServedAgainSoon` failed as release 0.4.0 has it.

**Cause.** [The fix for short stops](short-stop-refuses-a-busy-chain.md) put off the refusal of all callers, though only bundles are lost by one.

**Fix.** With 256 legs and 26 silent slots, a gateway refuses transactions again. It spares bundles, and callers that have lately sent the chain one, since a bundle cannot pass its signer's refused call.

**What lost.** Sparing only the bundles still loses those behind a refused call. Sparing all callers of a chain that has bundles would put off nearly every refusal. Both were reasoned.

**Cost.** For senders of bundles the refusal still comes after up to 80 slots. At the 26th, a stop of 50 slots looks just like a death, and a refused bundle gives way to its signer's next call elsewhere. So they cannot have both. A caller whose first bundle follows a refused call can lose it, as in release 0.4.0.

**Test.** `TestACutOffChainIsRefusedSoonAndServedAgainSoon` is that of 0.4.0 again. `TestABusyChainThatStopsRefusesEarlyOnlyWhatCanBeSentAgain` has both kinds of caller. The caller of `TestAShortStopGetsNothingRefusedAtAnyRate` now sends bundles: it had asserted the opposite of the first test, on the same load.
