# In containers, a restore made a real copy unasked

**Found by** an audit of the project's assumptions about containers, and shown with bind mounts.

**Cause.** A place was the boot, the network namespace, the host's name and the folder's path. The Dockerfile's command shares the first three with the
host and mounts every folder at `/node`, so all nodes of a machine had one place.

**Fix.** A place has the file system and the folder's path within it, from `/proc/self/mountinfo`. The inode's number was rejected: a folder that is deleted
and made anew gets another, and that is the commonest way to lose a node.

A place that 0.5.0 stored still lets a backup back into a plain folder without a flag, but not into one that a mount has put at its path. An archive's notes
of 0.5.0 still match backups of 0.5.0, since nothing can tell their folders apart afterwards.

**Test.** `TestFoldersThatAreMountedAtOnePathHaveDifferentPlaces` and `TestAPlaceFollowsLinksAndOutlastsItsFolder`.
