# A restore trusted what release 0.5.0 could not tell apart

**Found by** reading: the fixes for [containers](one-place-for-all-containers.md) and for [copied archives](archives-meet-real-buckets.md) had each left the files of earlier releases as they were.

| how it showed | cause | fix | test |
|---|---|---|---|
| A backup entered an era of another container's node without `--era` | Its place had only a path, and so had the archive's note of that entry. Both are hashes, so nothing showed their form | A backup states the form of its place. Without that, the place counts only if it is that of the folder being restored | `TestAnOlderBackupEntersUnaskedOnlyAnEraThatItsOwnNodeHasEntered` |
| A sequencer that was restored from a copied archive lacked its last disk's slots | Files of one number without a note went by their times, which a copy changes | It fetches them all, and sorts out the pages. If they are of two logs it refuses, since only the times could choose | `TestARestoreFromACopiedArchiveWithoutNotesLacksNoDisksSlots`, `TestARestoreRefusesTwoLogsThatNoNoteOrders` |

Storage nodes already take all such files in a restore, and search them for a batch that no peer has. A running sequencer or executor takes none of them.

**Option that lost.** The registry in a backup could show that it is of 0.6.0, whose places are sound. That is code for one old release, and it only spares a question.

**Cost.** A backup of 0.6.0 or earlier, from before a recovery that lost slots, needs `--era` unless it goes back where it ran.
