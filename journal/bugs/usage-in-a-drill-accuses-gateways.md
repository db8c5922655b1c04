# In a drill, usage called real sponsored legs unsponsored

**Found by** a test of the operator's tools on real processes. The slots that a drill had restored showed three unsponsored legs, and the real network none.

**Cause.** A drill's passes are signed for another id than the real network's, and `usage` held all passes to that one.

**Fix.** A real submission's pass may also be the real network's. A drill's own submission still needs the drill's.

**Cost.** A pass that fails is checked twice.

**Test.** `TestADrillCountsThePassesOfTheRealSlotsThatItBeginsWith`.
