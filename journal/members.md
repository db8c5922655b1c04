# Changing members through the log

**Problem.** Every proof in the system was judged by the genesis's keys. Nodes have to be replaced under load without
weakening any promise, and a client has to follow from the genesis. The alternatives below were rejected by argument,
and were not built.

## Sequencers: epochs with fillers

| option | why not |
|---|---|
| swap one key in place, and rely on overlapping quorums | two quorums of 5 among 7 share 3 seats. If the changed seat is one, its two holders act like a liar, so a hand-over would bear one liar and not two |
| activate the new key a fixed number of views later | nothing makes the change final by then, so nodes could disagree on who votes in that view |
| let the old committee go on with real blocks until it sees the change final | nodes see different finalizations, so they would leave at different slots |
| **end the epoch at the block with the change** | chosen |

The chosen way needs no new safety argument, since no view has two committees. A view's high bits are its epoch, which
kept every comparison of views (the floor, the journal's cut, the read barrier) as it was. The catch is that Simplex may
notarize a block and never finalize its view. So the old committee goes on with empty fillers until one is final, and
drops them. They are not rare under faults: 400 seeds, biased towards changes of members, had 331 replaced sequencer
keys and 122 proposals of a filler.

Three things did not follow for free.

- A later finalization normally proves all earlier blocks, so a sequencer need not write one down. A later committee's
  proves nothing to a client. The hand-over's proof goes to the journal before the next vote, and travels with the
  amendment from then on.
- The read barrier counts answers by seat. A round that spans a hand-over could mix both holders of a seat, so it no
  longer counts.
- A retired sequencer may be the only one with that proof. It does not stop at once, but stays until a gateway shows a
  later slot, or for 10 s.

## Storage: the batch names its signers

Accepting old receipts for a while after a change would let a retired key vouch for new data. Instead a batch names a
storage epoch, the ordering slot must have the same, and gateways batch again what was in flight. Ids take effect once,
so that is safe.

Coding the history again for a new seat is impossible, since section roots commit to every shard. So a batch keeps its
coding, and readers take it from the header. That opened a trap: an executor hashes a pushed section before it knows the
batch. From 13 to 14 seats the shards stay the same size and most Merkle paths the same shape, so a lying gateway could
get a root of one coding certified under the other. Replicas with the push would then call it valid, and the rest
invalid. A push now counts only under the batch's own coding. This came from reading. A scripted test covers it; no simulated liar tries it.

## Who refuses a change that would break a quorum

The log cannot know who is up or who has rebuilt its shards, short of putting heartbeats into blocks. So the log holds
the rules that need only the registry, and the gateway asks the committee before it sends a change on. All changes of
members share one revision number, so two cannot pass on the same answers. The first version of that check counted
added seats, which hold nothing of older batches; it now checks each size that storage has had. The redundancy gauge
had the same flaw.

## Finding sequencers that a node does not know

Seeds 2,042,908 and 5,523,081 of the simulator left nodes without the log for good. All sequencers had changed, and the
only honest gateway had restarted with a registry from before. Nodes asked only gateways.

| option, rejected by argument | why not |
|---|---|
| save the registry at once, not every second | a node that is down during the changes has nothing to save |
| ask every role, not just gateways | after a power cut all whom a node knows can be as far behind as itself |
| **sequencers go to each node that has no link to them** | chosen: progress needs them to be up anyway, and they know every seat |

The price is that a node reads one frame from a key that it does not know. At most four such frames are read at once, and
all that comes of one is a registry with a valid proof. `TestNodesThatKnowNoSequencerFindTheLog` replaces every sequencer
of a network of processes and restarts all other nodes from the genesis. It fails without introductions.

## Seen

- **At peak.** 143 processes on one otherwise idle 32-core machine, 25,000 submissions a second for 45 s, one run. Six
  changes, 5 to 6 s apart: a sequencer replaced, a storage node replaced, a gateway added, one removed, a storage node
  added, a sequencer's key changed. All 1,125,000 submissions had their right outcome and no check was broken. Bundles
  took 100 ms at p99 and 163 ms at most, and the longest time without a slot was 34 ms. The new sequencer was ready
  after about 1 s, and the new storage node had rebuilt its shards after 5 s.
- **A rolling restart** (`workloads/rolling-restart.toml`, same machine, one run). All 1,450,000 submissions had their
  right outcome, and no read failed. Bundles took 459 ms at p99 and 965 ms at most; the longest time without a slot was
  93 ms. It needs spare cores. On a machine that other work had saturated, two runs broke no check but had 11% and 23% of
  their load refused or unsent, and a run with the six changes 28%.
- **In the simulator.** 2,000 seeds, biased towards changes of members, had 1,869 new sequencer keys, 767 new storage
  keys, 172 added storage nodes, and 599 changes of gateways. Two failed, in one way: a restarted executor had an older
  registry than before, and was handed a message from a gateway that it did not know. No transport does that, so the
  simulator was wrong. But a checkpoint can name such a gateway too, so the executor was fixed as well.
  Of 2,500 further seeds one failed, apart from any change of members: a bundle that had expired kept being refused for
  a lagging chain.
