# `start` leaves out a node with a new key

**Found by** a test of the operator's tools, on real processes.

**How it showed.** After `member new-key` on a node that a recovery had seated, `start` said "Not starting sequencer:2, for lack of a folder here". The folder was there.

**Cause.** It looked for the key that the network's file `registry` listed. Changes of members do not write that file, and the node had erased the key.

**Fix.** If a folder seems to be missing, `start` also learns from the registries in the nodes' folders, within the same era.

**What lost.** Having `member replace` write the file: the admins may run it on another machine.

**Cost.** It then checks one registry for each node.

**Test.** `TestANodeIsFoundByAKeyThatOnlyItsOwnRegistryLists` in `internal/tools/localnet`.
