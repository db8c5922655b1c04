# What small sections cost in storage

**Problem.** Each section is coded by itself, so that an executor reads only its own chain's bytes. Every storage node keeps its shard of it and a Merkle path,
which has 3.67 hashes on average. With 400 chains at 25,000 small submissions a second, shards and paths took 5.23 bytes for a byte (measured earlier, and not
again here). Of those, 3 are shards. The other 2.23 are 12 x 117 bytes for each section, so the mean section has about 630. The aim is 3.5.

This is a design, and nothing of it is built. Its other figures are estimates. The question that could not wait was whether it needs a new signed format. **It does not.**

## What the path is for

A valid section needs no paths. A reader decodes any four shards, codes the result again, and compares the root. If a node has lied, it tries other shards. Paths are needed only to show
that a section is *invalid*: four proven shards that do not code to the root. So a node that knows a section to be valid may forget its path.

## Chosen: small sections go to storage whole

1. For a section under about 2 KB, a `Store` carries the bytes themselves, and no shard or path.
2. The node codes them, requires the header's root, and keeps only its own shard. Its record marks that shard as having no path.
3. A reader takes shards with and without paths. Any four that code to the root give the section. Four *with paths* that do not prove it invalid.
4. Otherwise it asks further nodes, and tries each new choice of four. With three liars, seven answers have a good choice among 35.

No honest node takes an invalid section whole, so all its honest holders have paths, and readers still agree. A repair makes its own shard from checked bytes, and needs no path either.
Headers, receipts, slots and clients stay as they are. Only a message between nodes and the version of storage's records change.

| a section of 630 bytes | today | whole |
|---|---|---|
| bytes kept for a byte, without the records' own 14 for each shard | 5.23 | 3.0 |
| with them | 5.5 | 3.3 |
| bytes that its gateway sends to storage | 3,300 | 7,600 |
| hashes at each storage node | 5 | 23 |

At 590 sections in each slot of 16 ms, the further coding takes about 0.1 cores on each storage node. That and the gateway's bytes are the price, and both are on the way to a certificate. If they
prove too high, the same records can be had later: a node fetches three other shards as it compacts or archives a segment, checks the section, and drops the path.

## Considered

- **Packs.** A gateway codes its small sections together, in packs of 16 KiB, which kept 3.46 bytes for a byte (measured earlier). But a push counts only if it codes to the ordered root, so each of a
  pack's 26 chains would be sent the whole pack, and would code it. Headers and both clients' proofs of a section would change too.
- **A second tree, over each node's shards of a batch.** A node would keep one path for the batch. But a lying gateway can commit to other shards there than in the sections' trees. Readers
  with different choices of four would then disagree, unless each waited for seven signers, which three liars and one loss prevent.
- **Shorter hashes in paths.** With 16 bytes, a gateway could find a collision.
- **Whole copies of small sections** cost less than shards with paths only under 160 bytes, which no submission is.
