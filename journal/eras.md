# Eras

## The problem

At da203992 a network had no act of recovery. Scripts on real processes showed four results of that.

- With three of seven sequencers' machines gone, the network was dead, though four held the whole log. A replacement has to go through the log.
- A restore from a backup made a second log with the keys and views of the first. Proofs of each held in the other, so a client verified a lost commit,
  and one sequencer that was left out could stall the restored log.
- Nodes told the two logs apart by their dates, and the later won. So a quorum that started on old disks by mistake stopped the nodes with the true log.
- Each role had its own inference for this, and seven fixes to them had each left a new case (`bugs/nodes-ahead-of-a-restored-log.md` and its neighbours).

The cause was one missing fact: two logs could share one name.

## The decision

A recovery begins an era. Its record is signed by the admins, and its hash names links, votes, receipts, reports and executors' signatures.
[The architecture](../docs/internals/architecture.md#eras) describes the result. These were the choices. They were reasoned, and only the chosen ones were built.

| question | options | why |
|---|---|---|
| How does the record travel? | A new genesis; a file of its own; **an amendment of the registry** | A new genesis changes every id, so a draft could pay twice. An amendment already has a file, proofs, an API call and introductions, and consensus already knows how to start a new committee after a block |
| Is there a block for it? | An opening block that the record finalizes; **none** | That block's header needs the ledger's state, which whoever plans does not have. The amendment hangs on the last kept block, and the next header commits to it |
| How does a running node change era? | Each core rolls back in memory; **the host starts the core again** | Going back from a disk is needed anyway, for nodes that were down. One path is enough |
| How are nodes asked? | Through a gateway; **at their own ports** | Gateways may be gone, and links do not cross eras, so a relay would miss just the nodes that matter |
| What do the admins sign? | A mandate for any later block; **the exact last block** | A mandate never goes stale. But two liars and one slow sequencer could turn it into an era that loses slots. The price is a separate order to pause a log that still runs |
| Which of two eras wins? | The longer line of ancestors; **the later time in its record** | A backup that is restored twice gives two eras with one parent, and nodes of the first must find their way to the second |
| What does a node need? | f + 1 sequencers, as a client does; **the admins** | Otherwise the worst disasters need hand work on every machine. A node that is misled signs only in the false era, which no client enters |
| Storage that is ahead | Make the index again; **one pass over the index** | A new index reads every shard, also from the archive, and the node does not sign meanwhile. When only the sequencers are lost, all storage nodes are ahead at once |

## Why nothing is lost

A final block has five votes to finalize, so any three sequencers include one of those voters. That one wrote the block's notarization to its journal before it voted.
All blocks that are notarized in later views descend from it. So the highest notarized block of three whole, honest sequencers leads through every final slot.
Once they have renounced the era, the other four are no quorum. A sequencer signs only if the record keeps all that it knows, and it stops voting in the same event.

Three lost machines are already past the bound on faults. If survivors lie too, they can hide a block, which is why the command also asks storage and the executors.

## The two waits

After a recovery that may have lost slots, the record states the latest time that a lost slot can have had. No slot is made until a minute past it, since nodes that were
cut off can show the lost log to clients for that long. No batch is ordered until one lifetime past it, since a sender may have signed anew after an abort that was lost.
Counting from that time, and not from the recovery, makes both waits vanish in a restore that takes ten minutes anyway.

Chains could instead refuse only submissions that expire before that moment. That needs a rule in every chain, and clients' default lifetime is a minute, so they would wait nine anyway.

## The fence

Nobody signs anything when old disks are mounted by mistake, so eras do not help. A sequencer now falls back to signing only once a quorum of storage knows of no later slot.
This was the rule for the first slot already. It costs a dependency: after a blackout the log does not run until that quorum does. Nothing could be saved without it anyway,
and an era can replace storage that is gone.

A proven header in storage's answer would let one node shut the fence. It was left out, since a storage node that has restarted keeps no proof.

The fence sees only what storage has noted, which can leave out the last second or two (`bugs/fence-misses-slots-without-batches.md`). Followers keep one block's hash,
and stop if they meet a second log all the same.

## Wrong guesses

- The record first listed the notarized blocks by bare hashes. A lying sequencer could have put any block among them. It now has their headers, from a proven final one on.
- At first a record that may lose slots needed no renunciations for nodes to take it. A sequencer that saw it could have spread it without any, and locked out every client.
  The admins now state in the record whether it has witnesses.
- A random number does not stop one signed record from being used for two restores. A sequencer on a backup refuses a plan from before its own start.
- A page of 64 slots whose last slot was lost counted as lost. That is harmless for a sequencer that was left out. But when an era ended inside a stored page, all sequencers
  dropped up to 63 kept slots (`TestAnEraCanEndInTheMiddleOfAStoredPage`).
- A survivor may hold kept blocks without their finalization. They were committed with a proof that had no votes, which followers refused
  (`TestSurvivorsWithDifferentEndsAllServeTheKeptLog`).
- An earlier prototype of the fence failed two tests of hand-overs for no known reason. Their stand-in for storage read no slots, and so had no link to the new key.

## What a second look found

Each of the first two was shown on real processes, and is a case of `scripts/recovery`.

- **A drill took the real network back** (`drill-reaches-the-real-network`). The admins recovered a backup in a place apart. A later `recover` without keys, run beside the
  drill's registry, brought that era to the real nodes, which dropped every slot since the backup. A signed plan that was never used could do the same. The record already
  says how late a lost slot can be, but only sequencers that were asked to renounce compared that. Now every node does, in `node.Teach`. Stopping such a node was
  rejected, since an old file could then stop a network. The price is that sequencers which were only cut off, and went on, no longer retire by themselves.
- **Wrong clocks made an era wait for a year** (`restore-with-clocks-ahead`). A plan is dated by the median of the nodes' clocks, and no later era may lower that date.
  Letting it fall would let a second recovery skip the first one's waits. So the plan is refused unless a sequencer and the admins' machine agree within 30 s.
- A plan counted as lossless though a quorum of a chain's executors had run later slots. Only storage had been asked.

The simulator's disasters then found two more.

- **A follower took a lost block by its MACs.** A backup can end with a notarized block that the lost log went on to drop. The record keeps it, and the check of signatures
  knew that. The check of MACs did not, so one lying sequencer could feed executors and storage the other block. Both now go through `SequencersOf`.
- A gateway that joined at the kept block answered beside a header of the earlier era, which clients take for a lie. It now waits for the era's first slot.

Sweeps of 1,200 and 1,500 seeds from 1,000,000,000 and 1,000,002,000 in the fast build then failed in four, all on `progress_returns`. In one, the era kept slots whose batches
the restored storage lacked, and the simulated admins give no batch up. In three, a bundle with a leg on a lying chain had no answer in time. Two of those were traced: honest
gateways shed the resends for that chain's lag, while an honest chain already had an outcome. The simulator now excuses that until the expiry, and lets the storm's late
messages pass before it restores storage.

After that, 4 of 2,000 seeds from 1,000,010,000 failed. One was the simulator's own mistake, which forgot that a backup can hold a rotten page. Three were again unanswered
bundles with a leg on a lying chain, namely 1000010088, 1000010649 and 1000011654. Seed 1000000153 failed in the same way, and the cause was in the simulator. It excused a shed call only if
the refusal came before an honest chain's answer to a lookup. A gateway first looks whether a stopped chain's bundle is saved, so there the refusal always came second. Now either order counts.

The simulator's clients also excused any stale header during a disaster. That hid a fault: a leader proposed the era's first block as it started, and the others voted for it
after the minute's wait. Every answer beside that header was then refused as stale. A leader now waits too. The excuse for shed resends now needs the fact that
makes an answer impossible, which is that a lying gateway left a leg out.

## Drills

A recovery that was rehearsed on a copy was as valid as a real one, so a client that met it left the real network.

| option | judgement |
|---|---|
| Clients refuse an era if they have seen a later slot than it gives up, as nodes do | A new client has seen none. And whoever has the lost machines' keys could keep clients in the old era |
| A drill gets another network id | Its old slots and signatures would no longer hold |
| **The copy's genesis file and the era's record both say so** | Chosen. Every node and client reads that file, so none needs another setting |

A drill's sequencers also refuse a record without the mark, since the admins' shell may still name the real genesis.

## What remains

- A copy that is recovered without `--drill` is a real recovery. A gateway that has just started, an empty node and a client have no slot by which to refuse it.
- A sequencer that has renounced votes again only in a later era. A recovery that is given up halfway has to be finished.
- New storage nodes sign only once they have rebuilt their seats' shards. If a quorum needs one of them, nothing is saved until then.
- Retired admins can lead a node astray that has never heard of their retirement. That counts as one failed node.
- A sequencer that was left out sets its lost slots aside as it enters the era. Getting them back is hand work (`bugs/left-out-sequencer-drops-its-slots.md`).
