# An older release ran on an upgraded folder

**Found by** a test of the operator's tools.

**How it showed.** 450da15, started on folders that this code had written, took them for damaged. A storage node deleted its index, an executor set its state aside, and both
ran on. The manual says that a node refuses data of a newer format.

**Cause.** Formats in the data folder had changed, but its version in `owner.json` had not, and nothing raised that of an existing folder.

**Fix.** The version is 2, and a node raises it before it opens anything else. Both releases refuse that.

**What lost.** Failing the start if the file cannot be written for lack of room: a node must start on a full disk. So it is [written in place](upgrade-on-a-full-disk.md).

**Cost.** The way back ends when the new program first opens a folder, and not when it first writes there. The upgrade's steps already say to copy the folders.

**Test.** `TestAFolderThatIsNotTheNodesOwnIsRefused`, in which a newer format is now 3.
