# A session with a cap of 0 gives cards away

**Found by** a check of the manual's caveats.

**How it showed.** A session that may `sell` or `offer` could hand over all the account's cards, whatever its cap.

**Cause.** Cards are in a table, and caps count only what a call takes from counters.

**Fix.** From version 5 on, each sale and each offer with a price counts 1 against the cap `cards`, which is 0 unless the grant lists it.

**Options that lost.** Counting a card's price is no bound, since the session names the price.

**Cost.** Sessions that sell cards have to be granted again, with that cap.

**Tests.** `TestASessionPartsWithNoMoreCardsThanItsCap` in `apps`.
