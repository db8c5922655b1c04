# An erased key stayed on a disk that copies on write

**Found by** a test of what the code assumes of the kernel.

**How it showed.** A retired node's file said that its key was erased, and `grep` found the key four times on its btrfs disk.

**Cause.** Writing over a file replaces its blocks only on some file systems.

**Fix.** A program cannot reach freed blocks or snapshots. The node no longer claims that it has. On btrfs,
ZFS, bcachefs, F2FS and NILFS, and on systems other than Linux, it says that the operator must destroy the key. A node that goes on
with its next key logs that, and runs.

**On btrfs** a key's file now gets the flag against copying, when it is made or restored. That alone left the key in the image six times, since btrfs keeps a small file among its
metadata. So did allocating a block first. Padding the file to a block, with line ends, leaves none. The flag is lost when another program copies the folder, and yields to a snapshot, so the warning stays.

**Rejected.** A key that wraps the key has to be erased in turn. ZFS has no such flag.

**Test.** `TestAnErasedKeyIsInNoBlockOfBtrfs` searches a real image, if it may mount one. `TestErasingAKeySaysWhereItsBlocksMayRemain`. `TestAKeyIsOverwrittenAndSaidToRemainOnAFileSystemThatCopiesOnWrite` holds the limit. It goes by
the node's own word, since reading freed blocks takes root.
