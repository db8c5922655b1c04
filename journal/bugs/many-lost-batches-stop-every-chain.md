# Many lost batches and a silent node still stopped every chain

**Found by** a review of [the fix for one lost batch](lost-batch-stops-every-chain.md), which lost 1,500 batches while a storage node was dead.

**How it showed.** A quorum ran, but had not signed after 150 s (that review's figure).

**Cause.** A repair that was 3 s old and had not been refused counted as progress, for the sake of slow links. That is also true of one that has never
left the fetcher's queue. Silent nodes shrink the fetcher's window, and refused repairs make way for new ones, so there always was such a repair.

**Fix.** Once a needed repair has been to all nodes in vain, only a paid debt counts as progress.

**What lost.** Counting fetched bytes: batches of which only some sections can be had are fetched again and again.

**Cost.** After a passing refusal, a node on a link that needs over 5 s for one batch signs before it has rebuilt. It is not ready meanwhile.

**Test.** `TestManyLostBatchesAndSilentNodesDoNotStopTheSigners` in `internal/storage`.
