# Three zones that bear the loss of one

**Problem.** Most cloud regions have three zones. An earlier study dealt the default network to three and cut off each in turn. Every time, 8 storage nodes were
left of the 9 needed, and nothing was saved. With four zones the network went on. Neither `init` nor the manual had warned of it.

No size mends that. With a quorum of n − (n − 1) / 3, fewer than a third may be absent, and the largest of three zones has a third or more.
But one number, `Faults()`, stood for two things: how many may lie, and how many may be absent. Only the first bounds safety.

## What we chose

A genesis may state a quorum and a bound on liars, for sequencers and for storage. `wire.Thresholds` derives the rest, under two rules:

- Two quorums share more members than may lie: 2 × quorum − size > liars.
- The honest members are a quorum: liars ≤ absent, which is size − quorum.

So 6 of 9 sequencers bear 2 liars or 3 absent, and 8 of 12 storage nodes bear 3 liars or 4 absent. The code stays 4 of 12, since a certificate has 5 honest signers.
The two rules give quorum − liars ≥ liars + 1 for any bounds, so a certificate always has the honest signers that rebuild its batch.

**The price.** Two more sequencers. A new batch outlasts 4 liars and lost disks together, in place of 5. With a zone out, one more fault stops the network, a silent liar too.

| option | why it lost |
|---|---|
| Tell everyone to use four zones | Many regions have three. It stays the advice for existing networks |
| Make 6 of 9 and 8 of 12 the default | Installed clients count 7 of 9, and would refuse every header |
| State only the liars, and take the least safe quorum | It cannot express the default 9 of 12, nor any quorum with room to spare |
| Keep the stated numbers as a storage group grows | With 15 nodes only 4 could be absent, and a zone has 5. So a group keeps the shares, which a test holds to both rules at every size |
| Let the admins change the quorums | Every proof would need the quorum of its slot, and installed clients would be shut out of a running network |
| Put zones into the registry | It would change the genesis of every network with zones, and no rule needs them. Nodes tell their zone with their fitness, so an existing network needs only a setting |

None of those was built.

## Every threshold

Q is the quorum, A how many may be absent, and L how many may lie. By default A = L, so no count changed for an existing network.

| where | count | why | 6 of 9 | 8 of 12 |
|---|---|---|---|---|
| Votes, finality, hand-overs, slices under MACs; both clients | Q | Two quorums share an honest member | 6 | |
| The read barrier; a storage node's newest slot | Q | It shares an honest member with the quorum of any final slot | 6 | |
| Certificates, and the audit of one | Q | Q − L honest signers have shards | | 8 |
| Joining without a nonce: silent peers | ≤ A | Those heard are a quorum. With L, two zones would never restart the log | 3 | |
| Joining: so many others join that none will get a nonce in | > A | The rest are no quorum | 4 | |
| The roll call is skipped if so many sign | > A | Every quorum has one of them | 4 | |
| The fence: storage nodes that know of no later slot | Q | They share an honest node with any certificate | | 8 |
| The fence: storage nodes that contradict | > L | One is honest | | 4 |
| Following others' votes to nullify | > A | The rest cannot finalize. As A ≥ L, liars alone cannot cause it | 4 | |
| Timeouts in a row that raise the timeout; spoilt views before the pause doubles | > A; > A + 1 | So many dead leaders in a row prove nothing of the network | 4; 5 | |
| Sequencers that remind a chain | A + 1 | One is up | 4 | |
| Sequencers that an executor asks for the time | > A | One has voted for the newest slot | 4 | |
| A gateway's join; restarts that make a follower doubt the log; an era that is in vain | > L | One is honest. A second log needs L + 1 old disks or liars | 3 | |
| Clearance of a change: the leader; a voter | Q; L + 1 | Q − L honest ones have told everyone, and one of a voter's is honest | 6; 3 | |
| Replacing a node: others that are fit | Q | They work without it, and two zones are just enough | 6 | 8 |
| Replacing a storage node without a quorum; moving one | 2L + 1; L + 1 | The shards that rebuild a batch, with and without L false answers | | 7; 4 |
| A replacement is allowed at all | A ≥ 1 | The others must be a quorum meanwhile | | |
| Putting a storage group in use: unfit nodes | ≤ A | The rest are a quorum | | 4 |
| Renunciations that end an era, in both clients; a pause; vouchers for a lossless plan | > A | Every quorum of the old era has one of them | 4 | |
| Objections that stop a recovery; silent sequencers that a plan warns of | > A | The rest are no quorum | 4 | |
| Storage nodes that outweigh the vouchers, or vouch for a time | > L | One is honest | | 4 |
| A running log needs a recovery: silent storage nodes | > A | The group has no quorum | | 5 |
| Shards that rebuild a batch; a gap; a forfeit | L + 1 | As above | | 4 |
| A batch is lost: nodes that lack it | size − L | Fewer than L + 1 are left | | 9 |
| Peers that account for a restarted node's receipts | A + L + 1 | One is an honest signer. It is capped so that L silent peers cannot hold the node up | | 8 |
| Redundancy is critical: holders | < L + 1 + A | The loss of a zone could then lose a batch | | 8 |
| Nodes that may share an archive | A | They fail together, as a zone does | 3 | 4 |

Executors keep their majority, and A = L for them.

## What the check found

Two counts did not go through `Faults()`, and a renaming would have left them wrong.

- The audit worked out a certificate's quorum from the code, as 12 − 4 + 1. It would have called every batch with 8 signers unproven.
- The peers that account for a restarted node were capped at Q − 1, which is 7. Those can be the 4 that did not sign and the 3 liars.
  With 8, a storage node that restarts while a zone is out signs at once, but is ready only when its old receipts have expired.

**Wrong guesses.** The search for lost batches picked those that a quorum lacks, and we took that for a third such bug. But its test passed with the old count too: a later step counts each batch's shards.

We also expected every disaster of the simulator to hold as it was. One seed in 80 lost batches: a zone was cut off, so certificates had just the other 8 signers, and then 5 of those lost their disks.
That is the price above, and past the fault model. The disaster that takes storage's quorum assumes that it loses no batch, so these seeds leave it to the range in which the admins give batches up.

## Tests

Three wrong thresholds are planted (`plant/zones.toml`). With a quorum of 5 of 9 beside 2 liars, the 36th seed had two blocks in one slot. A storm ends with every node back, so it cannot catch a count that waits for a lost zone.
A scripted run does: two zones go on alone, and come back from a power cut.

By hand, on real processes, we killed one zone for good, then killed and restarted the other two, and replaced the lost zone's 3 sequencers and 4 storage nodes in turn. Each change was admitted at its first try, calls went on, and the audit passed.

## Measured, and a miss

`three-zones` cuts each zone off for 6 s at the peak. We aimed for 99.9% of valid bundles, and a p99 of 500 ms in the worst 5 s. On one machine of 32 cores it misses both.

| run | valid bundles committed | refused as `overloaded`, of 1,625,000 | slowest bundle while a zone is away | p50 of bundles |
|---|---|---|---|---|
| 1, on a busy host | 99.18% | 3,243 | 376 ms | 80 ms |
| 2 | 98.96% | 6,921 | 351 ms | 60 ms |
| 3 | 98.99% | 1,365 | 351 ms | 62 ms |

No promise was broken. The third figure leaves out the last second of each cut, whose bundles meet the return. **The loss of a zone is borne, and its return is not:** for about 3 s, bundles wait for seconds or fail.
To find the cause we cut off parts of one zone for 6 s, in one run of 15 s each. The host was busy in all of them.

| cut off | committed | worst 5 s | p99 of the wait in the load generator itself |
|---|---|---|---|
| the whole zone | 99.32% | never | 89 ms |
| its 40 executors alone | 98.36% | never | 174 ms |
| all but its storage nodes | 98.90% | never | 461 ms |
| all but its executors | 100% | 156 ms | 4 ms |
| its storage nodes | 100% | 212 ms | 6 ms |
| its sequencers and gateway | 100% | 136 ms | 4 ms |

So the cause is the executors, and not the quorums. Even the generator waits, which suggests that 40 executors that catch up at once take all the cores. We have no profile of that, and no run on separate machines.

## Pacing the return

An executor that is over half a second behind now takes its backlog at twice the pace of the log, and faster while its machine has time to spare (`ingest/pace.go`). That holds only while its peers serve.

- **The log says whether they do:** it has admitted their reports since this process began. Asking the peers lost on paper, since their links may return later than the sequencer's, and a liar could hold a replica back.
- **It starts slowly.** A machine is judged every 500 ms, and a small chain's whole backlog fits one window. So waiting for the machine to be crowded would come too late.
- **A wrong guess:** doubling once a second. A wiped replica on an idle machine then took 3.6 s where a test allows 3, so the pace now grows by 30% in each step of 100 ms.

- **Another:** judging the peers' silence by 320 ms. While a zone is away slots are slow, and a quiet chain's heartbeats lie further apart. Half of the executors caught up in 2.6 s, where the pace allows 5. It now counts slots.

These runs cut one zone off for 6 s of 14, in turn, before that last change. In brackets are the seconds that the vCPUs waited for the host.

| | valid bundles committed | worst 5 s, ms |
|---|---|---|
| without the pace | 92.53% (98), 99.76% (1), 98.37% (1) | never, 2,128, never |
| with it | 100% (39), 99.995% (1), 99.13% (2) | 1,631, 1,260, never |

[A later trace](tails-of-faults.md#a-zones-return) changed this pace again. **The target was still missed.** With trains, the slowest bundles take 300 to 600 ms for as long as a zone is away, where they took under 380. That is not traced.
At the return the storage nodes go from 1 core to 5, since they serve those executors and repair at once. If the zone has two of the four gateways, the loops of the other two are nearly full.

## Older clients

A genesis with the usual quorums keeps version 5 and its bytes, with or without zones. One that states quorums has version 6. We ran release 0.5.0 on both. It reads the first. Of the second, its TypeScript client says
`the format has version 6, but this client reads up to version 5`. Its Go client stops at the first unknown field before it looks at the version, and quotes that field's name. So the field is named
`quorums_need_release_0_6`.
