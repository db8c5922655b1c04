# An erased key stayed on a disk that copies on write

**Found by** a test of what the code assumes of the kernel.

**How it showed.** A retired node's file said that its key was erased, and `grep` found the key four times on its btrfs disk.

**Cause.** Writing over a file replaces its blocks only on some file systems.

**Fix.** None removes the bytes: a program cannot reach freed blocks or snapshots. The node no longer claims that it has. On btrfs,
ZFS, bcachefs, F2FS and NILFS, and on systems other than Linux, it says that the operator must destroy the key. A node that goes on
with its next key logs that, and runs.

**Rejected.** Btrfs's flag against copying must be set while a file is empty, is lost when a folder is copied to its host, and
yields to a snapshot. A key that wraps the key has the same problem.

**Test.** `TestErasingAKeySaysWhereItsBlocksMayRemain`. `TestAKeyIsErasedOnAFileSystemThatCopiesOnWrite` is expected to fail. It goes by
the node's own word, since reading freed blocks takes root.
