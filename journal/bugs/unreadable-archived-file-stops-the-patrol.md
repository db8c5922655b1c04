# One unreadable file of an archive stopped the patrol

**Found by** a test of the disk fixes, which made one file of a folder archive give EIO.

**How it showed.** The file's records were never got from peers, the node never vouched for its archive again, nothing was
logged, and files that were deleted later went unnoticed.

**Cause.** Every error but "no such file" counted as an outage of the whole archive, so the patrol asked for the same file
for ever.

**Fix.** After a failed probe the patrol probes another segment. A file that fails three times in a row while the archive
answers for others is bad: its errors are `ErrUnreadable`, so the owner gets another copy and keeps this one meanwhile. The
whole read of each minute does the same for a file whose last byte can be read. The file is still asked for, and stops
being bad once it has been read whole. A silence of 20 s is logged with its cause.

**What lost.** Taking EIO for damage at once: a network file system gives it for every file during an outage, and a bucket
has no such error.

**Cost.** One more probe for each that fails. A bad file takes 15 s to be found, or three minutes if only its middle is
bad. While an archive has no other file that answers, a bad one still looks like an outage.

**Tests.** `TestAnArchivedFileThatStaysUnreadableIsReported`. `TestALongOutageOfTheArchiveIsNoDamage` guards the other side.
