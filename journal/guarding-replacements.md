# Who checks that a node can be replaced

## The problems

Two of four storage nodes were down with whole disks, and a third had rot that it had not found. It said that it was fit. The gateway asked for f + 1 fit nodes, which is
what rebuilds a batch, and let both be replaced. Saved payments were then unreadable (`scripts/recovery/run false-fit-passes-a-replacement`).

The check also ran only in the gateway, and any gateway may lie. A signed change is valid for a week, so a gateway could refuse it, keep it, and send it on when
other nodes were down.

## How many must be fit

| option | judgement |
|---|---|
| **2f + 1 others** | Chosen. Whichever f answers are false, f + 1 whole nodes are left. Storage that has lost more than that bears now needs `harborline recover`: 2 of 4, or 6 of 12 |
| f + 1, and rebuild a sample of batches | Rot in one segment passes any small sample |
| f + 1, and rebuild every batch | It reads all history before each replacement, and a liar can drop its shards afterwards |

A change of address alone gives up no shards, so it keeps the lower count. Otherwise moving two machines of four would need a recovery.

## Who checks

| option | judgement |
|---|---|
| The command, before it signs | Admins sign days ahead, and it does not stop a change that was kept |
| Signed answers inside the change | Any leader could prove it, but it changes a format of the log for a check that replay does not need |
| Each leader, before it proposes | A lying leader and a lying gateway together skip it |
| Each voter polls when it sees the block | A lying leader could hold up each of its views for the poll's 4 s |
| **Sequencers poll when they get the change, and tell each other** | Chosen. A leader waits for a quorum's clearances and a voter asks for f + 1, so no vote waits, and nodes that answer only some sequencers cannot get a correct leader blamed |

Only the chosen options were built. A block without a replacement pays for one loop over its changes. A clearance counts for up to 8 s, so a node can still fail
between the poll and the slot, as it can just after the slot.

At first sequencers checked only replacements. [The other changes](bugs/lying-gateway-skips-checks-of-members.md) came later.
