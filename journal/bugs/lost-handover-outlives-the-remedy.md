# After a restore, a lost hand-over in one `registry` stopped the log past the manual's remedy

**Found by** a test of the operator's tools, on real processes.

**How it showed.** A sequencer was replaced after the backup. At the restore another kept its newer `registry`. No node stopped, none was ready, and none said why. Removing every `registry`, as
the manual says, did not help.

**Cause.** The node [took the hand-over's finalization from its registry](handover-seen-by-one.md), and passed it to its peers. It was then in every journal, and all waited for final slots that nobody
had. Nor did a sequencer, unlike a follower, compare new slots with the registry that it knew.

**Fix.**

- A node takes that finalization only if it holds the hand-over's block. The voters do, and the others learn it from them. A restored disk does not.
- Until its log has come to the hand-over, a node that starts does not fall back to signing. After 4 s without progress it logs the remedy.
- A sequencer stops, with the remedy, at a final slot that lacks a change which it knows.

| rejected (reasoned) | why |
|---|---|
| only the first of those | sequencers that were started on old disks by mistake would begin a second log, though their registry proves the first |
| drop a finalization whose slots nobody has | the peers that have them may only be down |
| stop in place of waiting | the same: the log must go on by itself when they are back |

**Cost.** None found. Journals that already hold the lost finalization need the restore done again.

**Left.** The same test once started the successor, which is not in the backup, beside the restored nodes. Others stopped and blamed their disks, until it and the `registry` files were removed. The manual now says
to leave it out. That has [its own entry](successor-stops-a-restored-network.md).

**Tests.** `TestARestoredSequencerThatKnowsOfALostHandoverStopsAlone` and `TestRestoredSequencersThatAllKnowOfALostHandoverWaitAndSayWhy`.
