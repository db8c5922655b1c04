# A plan by itself undid work that another chain had saved

**Found by** a test of recovery plans, on real processes.

**How it showed.** One chain needed a lost batch, so the plan ended before it. That undid 1,200 confirmed payments of another chain, whose executors had saved them and were down.
It undid 802 with all executors up, if that chain too had a lost batch after its saved state.

**Cause.** `lastWork` asked only the running executors. And `cutForSaved` left out every chain that needed a lost batch, however late its own state was.

**Fix.** A chain with a silent executor counts as having run all its batches. We first asked only for a running quorum, and a further test lost 600 payments that the one silent executor had saved.
A chain that needs a lost batch counts up to that batch. The earlier end is then only named.

**Options that lost.** Taking no cut while any executor is silent would let an idle chain that is down stall the others.
We first had no plan end early unasked. That is simpler, but a whole restore that was signed as offered then stopped every busy chain, as it did in release 0.4.0. So we undid it.

**Cost.** In those cases the first chain waits after the recovery, until the admins give its batches up or go back.

**Left open.** A plan still undoes saved work within 200 slots of a lost batch. The one rule that we tried without that margin was to take no cut at all.

**Test.** `TestAPlanUndoesNoLaterWorkThatAnotherChainMayHaveSaved`.
