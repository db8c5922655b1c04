# What a slot costs the sequencers

**Problem.** At peak the seven sequencers took 2.05 cores once the host ran in turns. Half of that was moving messages:
about 270 writes, 250 reads and 155 wakeups a slot. Signatures took 0.28, memory 0.28 and the disk 0.16.

All figures are single runs of `peak.toml` cut to 8 s, on a machine that was also running tests. Its times moved by a tenth
from run to run, so the counts say more. Steps that were built together were not measured apart.

| after | cores | wakeups a submission | reads | writes | allocations |
|---|---|---|---|---|---|
| the host's turns alone | 2.05 | 0.39 | 0.63 | 0.68 | 21.7 |
| all below, with the old gateway, which sent certificates to all | 1.49 | 0.26 | 0.53 | 0.60 | 12.0 |
| and certificates to three, on a busier machine | 1.66 | 0.27 | 0.47 | 0.56 | 11.4 |

**What changed.**
- The engine decides once a turn, and returns one deadline. Checks of under a millisecond run on the loop.
- A report's shares go straight to the next leader. Before, six sequencers each woke several times to gather them, and
  once more to relay them after a pause of 1.6 ms. Past 100 chains they still do, so that the leader's loop need not read
  every executor's link; that bound is reasoned, not measured.
- A certificate goes to the next three leaders. The proposal carries its MACs, so the other voters check no signature.
- A follower works out who leads from the headers that it has verified, so no sequencer can misdirect it. For two rotations
  after a failed view, and between regions, both go their old ways. The price: a lying leader can drop shares, which then wait
  for their resend, 40 ms or more. Before, a lying source could do that to its own followers.
- Storage nodes and standbys get four slots' slices in one write.
- A follower's timer is moved before it fires. It asks after 30 ms of silence and leaves after 60; asking after 20 caught
  healthy slots.
- A slot's slices are cut into three arrays, and memory holds two seconds of slots in place of four.
- A leader is waited for 36 ms plus two typical views, in place of 50. With one leader killed and one frozen, the longest
  gap was 95 ms in one run and 70 in another, both on an overloaded machine.

**Syncs.** A slot has two on each sequencer, one before each vote, and safety needs both. The block and the decisions ride in
those records, the proposal waits for neither, and the store is synced once in 64 slots, off the path.

**What is left** is flat within each cause. For each slot:

| | count | cores |
|---|---|---|
| writes: 84 votes, about 95 slices, 28 tips, 10 from the leader | 220 | 0.31 in the kernel, half of it waking the receiver |
| reads, wakeups, TLS and links | | 0.41 |
| signatures: 56 votes in groups of 4, the leader's 116, and 14 made | 186 | 0.29 |
| memory, digests, disk, logic | | 0.47 |

**A wrong guess.** That the usual resend would do for a certificate that missed its three leaders. Its successors then pass
their own leaders while they wait for it, and need a resend or a rotation in their turn. A gateway now gives a certificate to all once
two of the three have led without it.

**Lost.** Holding back a vote that a decision had already overtaken, to send it with the next. The count of messages hardly
moved: seven syncs on one disk end almost together, so few votes are overtaken.

**Not built.**
- Votes to the leader alone, who passes on the decision. It would save 60 writes and reads a slot, about 0.25 cores (estimated),
  for two more hops. But a node that has lost its disk recalls its votes from its peers, and a vote would then be known only to one
  peer, who may lie. That narrows the safety of a start.
- A leader that trusts MACs until a voter objects. It would save 0.14 cores, and let any chain's executor fail a view.
- The MACs inside the vote, or the clock inside a slice. The first already shares the vote's write, and the second would come
  too late to say when the leader proposed.

## Large blocks

On [separate machines](shared-on-a-fleet.md) a sequencer's loop took 20 ms for each slot of 400 chains. `BenchmarkLargeSlot` has such a slot, with about 1,700 verdicts. In µs, the best of three runs in turn:

| | a leader builds | a voter applies | checks MACs | takes in the shares |
|---|---|---|---|---|
| before | 2,151 | 2,308 | 676 | 2,461 |
| the cut sorts chains' numbers, and not their tallies | 1,492 | 1,371 | 570 | 2,377 |
| and hashes on four processors ("Hash a large block's slices on several processors, and time a large slot") | 1,511 | 1,401 | 621 | 2,335 |

Hashing is under a millisecond of that, so waking other threads gained nothing, and was taken out. With the collector at Go's default, building took 3,500 µs. And a sequencer that used half a core had one processor,
on which checks of signatures, pages and the collector all took turns with the loop. So from blocks of 64 KB on it asks for four. One machine cannot show what that gains.

A skipped view costs little by itself, since the votes to nullify it share a sync with those to finalize the one before. But a seventh of all followers got their slices from each sequencer that was too slow to lead, and a
bundle waits for ten or more followers. They now leave one whose last two turns were skipped. That too is reasoned, and tested only in the simulator.

With 1,000 chains at 800 submissions a second, scans over idle chains took 6% of the sequencers' 1.2 cores. About half of that was in the pool and in finding a follower's
subscription, which now scan nothing. The ledger's owed reports and the list of followers are still scanned in each slot. Votes' signatures take 16%, and the kernel about a quarter.
