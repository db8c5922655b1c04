# A plan names the wrong chain

**Found by** a test of going back past a give-up, on real processes.

**How it showed.** The plan began with "A lost batch after slot 1063 holds up shop". That batch was another chain's, and `shop` waited at a later slot.

**Cause.** The end before all given-up batches took its list of chains from the end at which a chain waits.

**Fix.** That end names no chain, and has words of its own: a chain that has run the batch may need it again.

**Cost.** None.

**Test.** `TestGoingBackPastGiveUpsFirstNamesTheSlotBeforeAllTheirBatches` in `internal/tools/recovery`.
