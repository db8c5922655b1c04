# Storage nodes that were emptied together waited for each other

**Found by** the fast simulator: seed 70003043 at d160018 empties 5 of 12 storage nodes at once, which the group can bear.

**How it showed.** They had rebuilt everything, and were not ready 20 s later.

**Cause.** A node wanted 8 peers to tell of their open batches, and one that is emptied cannot. Only 7 were left, so all five waited for 568 slots.

**Fix.** Seven are enough: at most 3 of them have not signed for a certified batch, and at most 3 lie. In general that is twice the nodes beyond a quorum, and one more.
It is just what the largest bearable loss leaves. Groups of up to 7 need as many as before.

**A wrong guess.** The wait was first taken for right, since no quorum of witnesses was left.

**Cost.** None.

**Tests.** `TestAsManyEmptiedNodesAsTheGroupCanBearAreSoonReady` in `internal/storage`.
