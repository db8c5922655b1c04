# A folder archive took nothing beneath a link

**Found by** a test of the disk fixes, which made a node's folder in the archive a link to another disk.

**How it showed.** Every move failed. The fault came with the guard against bare mount points, and was never released.

**Cause.** Folders were created through a handle on the archive's root, which refuses to follow a link out of it. Only a
link in the last place had been allowed for, and tested.

**Fix.** Each folder is created through a handle on its own parent, which is opened by its path. A link that leads nowhere
is an error, and its target is not created.

**What lost.** Creating the whole path by name would bring back the archive under a bare mount point.

**Cost.** A few more calls for each upload.

**Test.** `TestAFolderOfTheArchiveMayBeALink`, with the link in each place.
