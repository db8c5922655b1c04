# A node created its archive under a bare mount point

**Found by** a test of disks.

**How it showed.** A slow mount was unmounted during an upload. The node made the folder on the disk below, moved 24
segments there, and lost sight of them when the mount came back.

**Cause.** `Put` checked the folder by its path, and later created every missing parent by its path.

**Fix.** Folders and files are created only beneath a handle from `os.OpenRoot`, which cannot be had without the folder.

**What lost.** Checking again after the creation leaves the same race. Doing everything beneath the root's handle would
refuse an archive in which an operator has linked a node's folder elsewhere.

**Cost.** None.

**Test.** `TestAFolderThatGoesAwayDuringAPutIsNotMadeAgain`, `TestAFolderOfTheArchiveMayBeALink`.
