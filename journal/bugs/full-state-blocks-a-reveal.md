# A full state kept a card player from revealing

**Found by** a test that followed up leads. One player revealed, and a key without funds filled the chain's state with offers. The
other's reveals aborted as `state_full`, and after the deadline the first player would have got their bonds.

**Cause.** A reveal grew the round by its secret, and could make a new key for the bond that it pays back.

**Fix.** Under version 3 of the rules, the move that fills a round pads each turn with more than its reveal needs. So it is that move
that a full state refuses, and a round that is not full is refunded. The table's layout is unchanged.

**What lost.** Storing the secret in the commitment's place, which leaves the new key. Letting some calls pass the limit, which any
author could then ask for.

**Cost.** A full round takes about 1 KiB more until it ends. A round that filled before the switch has no room, for at most its 24 hours.

**Test.** `TestNoRevealGrowsTheState` in `apps/cards`.
