# A torn sector of the index of slots lost slots that were intact

**Found by** a test of ordering.

**How it showed.** With the last sector of `index.v1` garbled on all sequencers, all started at slot 0 and the log
stood. They write that entry at the same slot, so one power cut can do it.

**Cause.** Pages were known only through the index, which is written in place. The simulator ruined sectors only in
segments.

**Fix.** A start enters the pages that follow the index's last entry, and reads all segments on the disk if that entry
is wrong. Any other page that cannot be found is looked for in the background, from its neighbour's segment on and also
in the archive, while the peers are asked. The simulator ruins sectors of every file.

**What lost.** A second copy of the index would not help a folder that is already torn. The first tests passed without
the fix, since a short log is also in the journal; they now start without it.

**Cost.** A start after such a tear reads the slots on the disk once. Rot in a page costs a read of two segments.

**Test.** `TestTheIndexOfEverySequencerIsMadeAgainFromItsSegments`.
