# A far sequencer never catches up after a restart

**Found by** a test of sequencers, on real processes.

**How it showed.** At a round trip of 240 ms, a sequencer that had been away for 10 s fetched 140 slots a second, while the log grew by 205.

**Cause.** An answer ended at the first page that was not in memory, so it had 64 slots whatever was asked for. Each request also went to another
peer, whose idle connection had to get up to speed again.

**Fix.** An answer to a node that is over 20 ms away reads on until it has the bytes that were asked for, or 256 slots. It waits at most 50 ms for those further pages, so a slow
archive delays it little. Backfills and repairs use the same answers. A node whose nearest quorum is far stays for 2 s with a peer that answers.

**A wrong guess.** At first every answer read on. A near node on a slow line then caught up later than its test allows, with a first request for
256 KiB or for 32 KiB. It gains nothing by larger answers, so it gets what it did.

**An option that lost.** Several requests at once would also lift the bound of 256 slots a round trip, but a slow line relies on there being only one.

**Cost.** A slow peer can keep a far node for 2 s in each round of the peers.

**Test.** `TestAFarSequencerFetchesMoreThanAPageInEachRoundTrip`. The simulator has no slow start, so only real processes show the second part.
