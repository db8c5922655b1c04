# A node created its archive under a bare mount point

**Found by** a test of disks.

**How it showed.** A slow mount was unmounted during an upload. The node made the folder on the disk below, moved 24
segments there, and lost sight of them when the mount came back.

**Cause.** `Put` checked the folder by its path, and later created every missing parent by its path.

**Fix.** Each call opens the folder once with `os.OpenRoot`, and works beneath that handle.

**What lost.** Checking again after the creation leaves the same race.

**Cost.** A symbolic link inside the archive's folder may not lead out of it. The folder itself may be one.

**Test.** `TestAFolderThatGoesAwayDuringAPutIsNotMadeAgain`.
