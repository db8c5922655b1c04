# One typo in one node's settings made `start` run no node

**Found by** a test of operating a host, on real processes.

**How it showed.** Twelve sound nodes stayed down.

**Cause.** `localnet.Open` returned the first error of any folder.

**Fix.** That node is started like the others. It exits with the error, which `start` shows, and runs once its file is mended.

**What lost.** Leaving the node out would need a restart of all the others after the mending.

**Cost.** None.

**Test.** `TestOneNodesBadSettingsKeepNoOtherDown`.
