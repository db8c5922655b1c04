# What small sections cost in storage

**Problem.** Each section is coded by itself, so that an executor reads only its own chain's bytes. Every storage node keeps its shard of it and a Merkle path,
which has 3.67 hashes on average. With 400 chains at 25,000 small submissions a second, shards and paths took 5.23 bytes for a byte (measured earlier, and not
again here). Of those, 3 are shards. The other 2.23 are 12 x 117 bytes for each section, so the mean section has about 630. The aim is 3.5.

The design came first, and its figures are estimates. [The measured ones](#as-built) follow it. The question that could not wait was whether it needs a new signed format. **It does not.**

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

## As built

Coding a section at twelve nodes is dear, so a gateway sends whole only as many of a batch's smallest sections as bring its proofs and framing down to two fifths of its bytes. At the peak that is almost none.
Readers may have to try every choice of shards, so groups of over 16 nodes keep all proofs. So do gateways that are far from the sequencers, whose lines may be thin.

Three runs of each in turn on 32 cores: `many-chains` on shared executors for 11 s, and `peak` for 7 s. Bytes are the growth of the storage nodes' disks.

| | before | whole sections |
|---|---|---|
| `many-chains`: bytes for a byte | 5.23, 5.43, 5.40 | 4.23, 4.06, 4.08 |
| storage's cores | 0.90, 0.92, 0.93 | 1.37, 1.41, 1.42 |
| gateways' cores | 2.61, 2.57, 2.61 | 2.58, 2.62, 2.58 |
| bundles' p99, ms | 135, 111, 110 | 137, 109, 113 |
| `peak`: bytes for a byte; storage's cores | 3.35; 1.13 to 1.16 | 3.35; 1.13 to 1.15 |

**The records have 3.41 bytes for a byte** (`BenchmarkStore`, sections of 1 KB), **but the disks miss 3.5.** I had taken the earlier 5.23 to be all that a disk keeps. The other 0.65 is not in the records. By estimate most of it is the padding
of each sync to 4 KiB, and room that is allocated ahead in so short a run. Dropping the last proofs would gain 0.24. Rewriting segments without their padding as they go to the archive is the next thing to try.

Half a core saves 1.25 bytes for each of about 8 MB a second, or 300 TB a year, so it is on by default.

## What else was tried for storage's processor time

At the peak a node's profile is flat: 30% system calls, 13% checking shards, 14% reading and decrypting, 8% signing, and 10% copying and checksums. One allocation for all of a batch's proofs took
`BenchmarkStore` from 60 to 62 µs down to 60 to 61, and was dropped. Storage stays at 1.15 cores against a roofline of 0.6. What is left needs fewer batches, or links that reuse the memory of their frames.
