# A folder that was upgraded on a full disk kept its old version, and could not be emptied

**Found by** a test of the operator's tools.

**How it showed.** A storage node of 450da15 was upgraded on a disk that was full to the last byte. It moved nothing to its archive, which 450da15 did. And `owner.json`
kept version 1 while the node ran, so an older release would have run on what it wrote once it had room.

**Cause.** Both needed a new block. The catalog's second copy is new, and has no room set aside. The version was written to a new file, and a lack of room was passed over.

**Fix.** An entry counts as written if one copy has it, while the other has no entry of that block and no room for any. The next entry fills that copy. The version is overwritten in place.

**What lost** (reasoned). Trying the version again on a timer: new formats could be written first.

**Cost.** On a full disk the catalog's last block has one copy for a moment, as it always had in 450da15. If a power cut ruins it, its entries are found again in the archive.
On a file system that copies on write, a node's first start after an upgrade fails while the disk has no room for the version.

**Tests.** `TestAFullDiskIsEmptiedThoughTheCatalogsSecondCopyHasNoBlock`, and `TestAFolderThatIsNotTheNodesOwnIsRefused`.
