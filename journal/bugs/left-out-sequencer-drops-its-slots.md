# A sequencer that a recovery had left out destroyed its later slots

**Found by** a review of what the journal had left open.

**How it showed.** The network was restored from backups while one sequencer with the whole log was down. As it started, it entered the era by itself, and the only copy of those slots was gone.

**Cause.** Entering an era deleted the old journal, and replaced the index and the registry.

**Fix.** Before that, a sequencer links those files into `data/lost-ERA`, if the era may lose slots. Its pages stay in their segments anyway. The manual has the steps that put them back.
Refusing to enter lost: the admins have agreed to the loss, and the era may need that vote. No plan takes such slots by itself, since it would undo all that the new era has confirmed.

**Cost.** Some megabytes for each such era, until they are deleted.

**Test.** `TestASequencerSetsAsideTheLogThatAnEraTakesFromIt`. It reads the same end of the log from the disk that was put back. It does not bring a whole network back to the earlier era.
