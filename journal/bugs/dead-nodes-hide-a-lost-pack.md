# Dead nodes hid a lost pack, and could not be replaced

**Found by** a test of the ways back from a disaster. Three storage nodes were gone, and three others had lost their archives.

| how it showed | cause | fix | test |
|---|---|---|---|
| Saved payments could not be read, and `loss show --gone` said that no batch was lost | Nodes owe a pack's batches only once six say that they lack it, and the dead say nothing. The search weighed only debts | A node also names the slots whose stripes it may lack. Where those and the gone nodes pass a pack's margin, the search asks for each batch's shards, and has the rest read from the pack (`audit/gone.go`) | `TestAPackIsWeighedAgainstTheNodesThatAreGone` |
| `member replace` named `recover`, which said "nothing to recover" and named `member replace` | The guard on replacements counts the nodes that have all their past, and `recover` counted those that answer. The three without archives could never get their stripes back | `recover` plans for a running log if a storage node is silent, and the silent ones together with those that lack their past are more than may be absent | `TestDeadNodesAreReplacedByARecoveryIfTooManyOthersLackTheirPast` |

**Option that lost.** Nodes could take a pack for broken after some members had been silent for long. But silence is not loss, and only the admins know who is gone for good.

**Wrong guess.** My first search was right, and had not ended after five minutes on processes. Each failed read waited half a second for the dead, at one node after another, and twice.
The nodes are now asked side by side, a sure answer is not asked for again, and a request tries each part of a pack only once.

**Cost.** `Debts` has one more field at its end, which 0.6.0 passes over and never sends. With `--gone`, the search reads each slot of the packs in doubt.
A recovery is also offered while a node is still rebuilding, where waiting would do. It loses no slot.

A test of that fix found a gap: if the gone nodes alone were more than a pack bears, the search still wanted a running node that lacks its stripe, and so called nothing lost. It now doubts every slot then.
The test is `TestAPackIsLostWhenMoreNodesAreGoneThanItBearsThoughTheOthersLackNothing`.
