# A storage node with tiny segments rewrote one batch for ever

**Found by** `TestANetworkOnAFolder` in `internal/process/archive`, which failed in 5 of 6 runs on crowded cores.

**How it showed.** A node never got down to one segment on its disk. It had freed over 40 segments while idle, and went on.

**Cause.** A segment that is mostly padding is rewritten. With segments of one block, the copy filled a new segment that was mostly padding too.
That ended only if the archiver took the segment first, which depended on the phase of two timers.

**Fix.** The copy's own padding counts when the node judges whether a rewrite would save half.

**A wrong guess.** That a late copy of a batch kept its segment unsettled. The metrics showed none.

**Cost.** None.

**Test.** `TestARewriteThatWouldSaveNothingIsNotRepeatedForEver` in `internal/storage`.
