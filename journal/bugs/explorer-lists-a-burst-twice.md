# The explorer listed a burst of payments twice

**Found by** a test of the explorer in a browser. Paging back through 45 bundles to one account gave 87 rows (that test's figure), with a bundle's `receive` and its `send` on different pages.

**Cause.** Outcomes are ordered by slot, chain and index. A page [left a slot to the next](explorer-repeats-outcomes.md) so as not to part a bundle's legs, but cut one that was larger than a page.

**Fix.** Such a page reads on to the slot's end on each chain (`paging.go`).

| option | why it lost |
|---|---|
| Merge the chains' outcomes of a slot by their places in the log | No rule says that a chain ends a slot's calls in that order |
| Look each row's id up on the other chains, and show the bundle at its first leg | Later pages come out empty, and a lookup lacks the signer and the call |
| Read a slot of any size | Anybody could make one page cost what a whole slot does |

**Cost.** Up to 10 more listings for each chain, and a page of up to 1,020 rows for each. Past that a page is still cut, and says that a payment's other end may be on an older one.

**Tests.** The browser test "lists each payment of a burst once", and `TestACrowdedSlotIsOnOnePageOrSaysThatItIsNot`.
