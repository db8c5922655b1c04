# The manual's restore from an archive failed for an added seat

**Found by** a test of a grown storage group, on real processes.

**How it showed.** `keygen` and then `restore --real --archive-of storage:4` said that the network "has no seat" of that name. Nothing was lost.

**Cause.** A new folder has only the genesis, and the step did not say to give it the registry. In a disaster there may be no gateway to ask for that.

**Fix.** The step now copies another node's `registry`, with which the restore works, and the error says so.

**Test.** `TestAFolderThatLacksASeatSaysHowToLearnOfIt`.
