# A sequencer with a new key waits in the era that seats it

**Found by** a review of the fixes to restores.

**How it showed.** A new folder was given the file `registry` of its recovery, and only then restored. Its sequencer did not vote. If the quorum needed it, the era never began.

**Cause.** A restore took any era that it knew for one in which the key may have voted. That is right for a second restore from a copy of the new folder.

**Fix.** If the folder has never run, and its key has its first seat from the present era, `restore` asks that era's sequencers. If a whole one answers, and none knows of a block of the era, the folder stays marked as a new disk.

**What lost.** Going by the folder's age alone: copies of unused folders would begin a second log after the next disaster. Letting any restored sequencer vote once f + 1 peers do: those may have been emptied.

**Cost.** Such a restore waits up to 3 s for sequencers that are gone. With no sequencer of the era running, nothing tells the two cases apart, and the admins sign again.

**Test.** `TestNewKeysThatAreRestoredAfterTheirRecoveryHelpToStartItsEra` in `internal/tools/backup`.
