# The offered plan goes back to one chain's old lost batch

**Found by** a test of restores, on real processes.

**How it showed.** Storage's archive was gone, and one chain had no backup. The plan kept slot 5 of 1,472, which would have undone 500 payments of
another chain that the backup had in full.

**Cause.** A plan that lost slots in any case took the cut of the chain that was furthest behind, however deep that was.

**Fix.** It takes the cut unasked only if no executor has run further, apart from one deadline of slots in which earlier bundles are still decided.
One executor's word is enough, since it can only make the plan keep more. `--lose-after` still chooses either end.

**An option that lost.** A bound in time: archives can rightly end hours apart.

**Cost.** None.

**Test.** `TestNoPlanUndoesAChainsSurvivingStateUnasked` in `internal/tools/recovery`.
