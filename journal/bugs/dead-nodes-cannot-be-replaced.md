# `member replace` and `recover` sent the admins to each other

**Found by** a test of the ways back from a disaster. Three storage nodes were gone, and three others had lost their archives.

**How it showed.** `member replace` refused, and named `recover`. That said "nothing to recover", and named `member replace`.

**Cause.** The guard on replacements counts the nodes that have all their past. `recover` counted those that answer. The three without archives could not get their stripes back, so waiting did not help.

**Fix.** `recover` plans for a running log if a storage node is silent, and the silent ones together with those that lack their past are more than may be absent.

**Test.** `TestDeadNodesAreReplacedByARecoveryIfTooManyOthersLackTheirPast`.

**Cost.** A recovery is also offered while a node is still rebuilding, where waiting would do. It loses no slot.
