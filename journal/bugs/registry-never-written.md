# After one failed write of the registry, sequencers dropped all later slots

**Found by** a test of ordering.

**How it showed.** The disk refused a new file for a moment after a change of the registry. At the next clean restart
all sequencers went back to the page with that change, and the log stood.

**Cause.** `registryFile.save` noted the registry as saved before it wrote it, and the retry skipped it. A start went
back to the last page that it could read without the file, learnt the change there, and did not look at the later pages
again.

**Fix.** The registry counts as saved once it is written. A start that has gone back for lack of amendments goes forward
again and learns them, so the slots do not depend on that file.

**What lost.** The first change alone would leave the folders that already lack the file.

**Cost.** Such a start reads the pages since the change twice, and needs the archive if they are there.

**Test.** `TestAFailedWriteOfTheRegistryIsMadeAgain`, `TestSlotsOutliveTheRegistrysFile`.
