# History in certified packs

**State.** `internal/pack` and `internal/wire/pack.go` have the format, the builder, the reader, the checks and the certificate's rule.
No node uses them, and shards are archived as before. From [the protocol](#the-protocol) on, this page is a design that has not run.

**Problem.** An earlier study measured release 0.5.0. It keeps each saved byte 3.6 times for ever, or 5.2 times if submissions are small.
At the peak's 50 MB a second and list prices, the study put bytes at $930,000 in the first year, which is 25 times the processors.
A batch is coded 4 of 12 because it must be saved without the three slowest nodes. History is in no hurry, but keeps that rate, and a proof
with every shard. The archive is also where most losses were found, since dozens of places rewrite, doubt and delete.

| for each saved byte | 0.5.0 | required | goal |
|---|---|---|---|
| kept, at the peak | 3.6 | 1.95 | 1.75 |
| kept, with small submissions | 5.2 | 2.4 | 1.6 |
| sent across three zones | 4.9 | 3.0 | 2.5 |
| bundles' p99 with packing and zones, against the plain peak | | 1.15 times | 1.05 times |

## What is built

A **pack** is one storage group's history of a range of slots. Its first stream has the blocks with their votes, and each chain has a stream of
its sections. Streams are cut into **frames** of 256 KiB, which are compressed one by one. An index at the end leads from a chain and a place to a frame.
All that is cut into **rows** of 64 KiB **chunks**, and each row gets parity. A **stripe** is one chunk of each row, and member i keeps stripe i.
One Merkle root covers every chunk.

| to | call |
|---|---|
| choose the rate | `CodingFor`, from the number of signers |
| build | `Builder`. It holds 32 MiB of open frames, one row, and a few bytes for each frame and chunk. Slices' spare room can double the first |
| check a chunk, for a read, an audit, a repair or an adoption | `CheckChunk` |
| read | `Reader`, over `Stripes`, which rebuilds what a holder withholds or forges |
| vouch | `Stripes.Verify` |
| make a lost stripe again; change the rate or the group's size | `Stripes.Repair`; `Stripes.Recode` |
| decide on a receipt; decide on a certificate | `CheckVouchers`; `CheckCertificate` |

A valid section is kept as its bytes, and coding them again gives the ordered root, so installed clients can check it as they do today. An invalid one is kept as the
shards that prove it so. A section of a batch that the admins have given up may be absent.

**The margin** is how many signers may lie or lose their stripes. It is what the manual promises for a new batch, and never less than under the usual quorums.
A certificate needs a quorum, and the margin more signers than the stripes that rebuild the pack.

| group | margin | all sign | one does not | the fewest signers |
|---|---|---|---|---|
| 12, with a quorum of 9 or 8 | 5 | 7 of 12 | 6 of 12 | 9, for 4 of 12; or 8, for 3 of 12 |
| 7 | 3 | 4 of 7 | 3 of 7 | 5 |
| 5 | 2 | 3 of 5 | 2 of 5 | 4 |
| 4 | 2 | 2 of 4 | 1 of 4 | 3 |

Repaired shards bear 8 faults of 12, and a restore needs 4 archives. With packs those become 5 and 7, which the changelog must say.

**Builders do not have to agree.** The study had four nodes build the same bytes, with the compressor's version pinned and named in the pack. Then
every version ever used must stay in the program, and nothing promises the same output on each processor. Here one node's bytes count, and the others verify them. They code the body again and
compare the root, follow the blocks' hashes to their own log, and code each section again. That only decompresses, and the decoding is fixed by RFC 8878.
It also settles who chooses an invalid section's proof, and which quorum's votes a block has. A test verifies packs from three compressors, with three roots.

Two risks remain. A lying builder can skip compression, or end a frame after every record, but no frame may be longer than its records. It could also craft a frame outside the standard that today's decoder
takes and a later one refuses. The bytes would still be there for the older decoder, but read the library's changes for that before an upgrade. `testdata/format-1.pack` guards only honest frames.

## Figures

`go test ./internal/pack -run '^$' -bench Kept` packs the benchmark's own signed traffic, with 400 submissions in a slot on 40 chains. The blocks are made up, with real votes and a verdict for each leg of a bundle.
Large submissions had 2,009 bytes on average, mostly random padding, and 257 MB in all. Small ones had 377, and 96 MB. Kept bytes include blocks, trees and certificates.
Speeds are of saved bytes, from one short run at the lowest priority on an overloaded AMD EPYC machine. A build's time includes keeping the stripes in memory. So speeds show only proportions.

| | large: kept | MB/s | small: kept | MB/s |
|---|---|---|---|---|
| 7 of 12, uncompressed | 1.754 | 302 | 1.929 | 162 |
| with S2, at its better level | 1.657 | 199 | 1.322 | 112 |
| with Zstandard, fastest | 1.691 | 130 | 1.300 | 81 |
| **with Zstandard, default** | **1.650** | 84 | **1.279** | 48 |
| with Zstandard, better | 1.646 | 43 | 1.274 | 27 |
| 6 of 12, with the default | 1.925 | 95 | 1.492 | 45 |
| verifying | | 175 | | 111 |
| repairing without 5 stripes | | 574 | | 687 |

Reading and checking one section from memory took 0.3 ms, or 0.6 ms without 5 stripes.

The rate, with the proofs left out, gives nearly all of the gain for large submissions: the study's 3.31 for shards and 0.05 for blocks become 1.75. Compression takes off 0.10 more, or 0.65 for small ones.

The requirements count everything. These sums add the study's figures for executors, so they are estimates:

| | large | small |
|---|---|---|
| packs | 1.65 | 1.28 |
| with executors' history and indexes (0.24; 1.11) | **1.89** | **2.39** |
| if sequencers also keep their archives (0.05; 0.24) | 1.94 | 2.63 |
| if outcomes are archived once, and sequencers keep none (a third of the history, with the indexes: 0.10; 0.46) | 1.75 | 1.74 |
| as the second row, with 6 of 12 | 2.17 | 2.60 |

So small submissions meet 2.4 only without the sequencers' archives, and then with nothing to spare. Archive outcomes once before counting on it. Neither requirement holds for packs that lack a signer.

**Tests.** They try every set of faulty stripes for five codings, other faults in each row of larger packs, 29 forged packs, stripes that are no codeword, and every count of signers
in groups of 1 to 13. Each decoder has a fuzzer, and the package's five ran for 15 s each without a find. I also broke 19 checks, one at a time, and the tests caught 18. They missed a pack of another log, with true votes, under this log's
last hash. That has a test now.

## What lost

| option | why |
|---|---|
| Four builders that must make the same bytes | See above |
| One builder for all zones, which was my first plan | By arithmetic, the eight stripes for other zones add 1.1 bytes across zones to the study's 2.8, where 3.0 is required. A builder in each zone compresses three times instead |
| S2 | It is over twice as fast, and keeps only 0.4% or 3% more. I had expected a wider gap. But small submissions have no room for that, and it is one library's format, not a standard. If packing hurts the p99, take Zstandard's fastest level, which needs no new format |
| Zstandard's better level | Twice the time, for under 0.4% |
| Each stripe as one long piece of the body, as in the study's prototype | A frame then lies with one holder, where now it has up to five. But no parity can be made until the body's length is known, so the builder held the whole pack. Not built here. Count requests to a cold class before the format is released |
| Padding the last row to whole chunks | Up to 768 KiB for each pack, which a quiet network would notice. The last row's chunks are shorter |
| Vouchers in the certificate | The signers are a quorum, so an honest one has seen them |
| A root with each valid section | 32 bytes that do not compress, and that follow from the section |

The study measured or weighed these:

- **8 or 9 of 12** keep an eighth or two ninths less, but bear only 4 or 3 faults.
- **9 of 12 for new batches** waits for the slowest node, and in every run one node lost at least 40% of its time to its host.
- **Folding two shards into one at each node** gives 8 of 12 without traffic. But an invalid section ruins its neighbour, and nothing is compressed.
- **Compressing sections before they are coded** leaves 0.65 to 0.97 of them, and breaks installed clients.
- **Deleting old history** saves little before the second year, and qualifies "never lost".

## The protocol

Clocks decide only who tries what. Safety rests on signatures and on the log.

### Ranges

The ledger keeps `packed` for each group: the last slot of its ordered packs. The next range starts after it. It ends with the first page of 64 slots by whose end
the group's sections and the blocks reach 256 MiB, or an hour of the log's time has passed. That follows from the log, so all nodes know the coming ranges, and can work on several at once.
At the peak a range fills in five seconds, so they must. Vouchers refuse any other range, or a liar could make a pack of each slot. The ledger need not know this rule.

### Builders, vouchers and signers

1. The **builder** is a member that follows from the range's first slot. If no pack with vouchers appears, the next member tries too. Several packs of one range do no harm, since the log takes one.
2. It gets the blocks from sequencers, rebuilds the sections as a repair does, and writes the stripes to its own disk. It asks its own zone first. It waits for a section that it cannot get, unless the batch was given up.
   One member in each other zone builds too, from its zone's shards, with the first builder's votes and proofs of invalid sections. The same program then gives the same root, and no stripe crosses a zone.
   If its root differs, as during an upgrade, it copies the first builder's stripes. So equal bytes save traffic, and nothing else depends on them.
3. Each **voucher** copies `Needed` stripes from its zone's builder to its disk, checks the range, runs `Verify` with its own log's hash, and signs `VoucherDigest`. Builders do the same. It takes one more voucher than may lie, which is 4 of 12.
   Before it copies, it refuses a pack that is longer than the range's blocks and sections can explain. It also refuses one that lacks a given-up section which it can rebuild. A builder whose pack is unsound loses its turn at once.
4. Each **signer** runs `CheckVouchers`, and fetches its stripe and `Tree` from a voucher, in its own zone if it can. It checks each chunk, stores one file, reads all of it back through `CheckChunk`, and only then signs `ReceiptDigest`.
   The file has the stripe, then the tree and the `wire.Pack`, and then the length of those two. Its name has the range and `Pack.ID`, so a name never gets other bytes. Without an archive it goes to the node's disk.
5. Any node that has enough receipts sends the certificate to the sequencers, until it is ordered. Each holder then stores the certificate beside its stripe.

The rate is part of what is signed. The builder chooses 7 of 12 unless a member has been silent for an hour, and then 6 of 12, by `Recode` if it has the body already. A signer gives a receipt for a lower rate
only if it has itself seen that range go uncertified for so long, or a liar could double the bill. While fewer than 11 sign, the shards stay. Only a node that is short of room proposes or signs 5 or 4 of 12.
A member that did not sign fetches its stripe later, by `Repair`.

One liar can withhold its receipt from every pack, which costs a sixth more. `status` should name it, and the admins replace it. A signer should archive one candidate for each range and rate at a time,
since a stripe of a pack that lost stays in the archive.

### The log's rule

Under version 6, a block's body may list certificates. `CheckCertificate` takes a pack only if it starts after `packed`, ends before this slot, has a stripe for each present member, and has
`Signers` receipts by present members in the present era. As for batches, the block can keep just the pack and the signers' numbers, once the pool has checked the signatures. That needs the function split in two.
The overview shows the pack, so storage learns of it as it learns of batches. Installed clients check slices by their digests, so first find a form that leaves their bytes alone, such as a topic of its own or a proof from the body.

**Why it is safe.** The signers include an honest node, so more nodes vouched than may lie, so an honest node has verified the pack. Its stripes are then a codeword of exactly the ordered bytes.
At least `Needed` plus the margin have signed, so after that many lies and losses `Needed` stripes remain. Ranges adjoin from slot 1, so there is no hole.

### The one function that deletes

`release(segment)` in `storage` is the only caller of `Log.Drop`. It deletes a sealed segment only if each batch in it is one of these, by final slots of the present era:

- never ordered, and past its last slot;
- ordered at or before `packed`. If the batch was given up, the pack must have each section of which this node has a shard, or the segment stays.

The index must be durable up to that slot first, and the node must hold the certificate. It waits an hour after the certificate's slot, or less if the disk is short, so that readers in flight finish. Nothing is rewritten, and no stripe is ever deleted.
One component answers for each range whether it is held as shards, as a stripe, or not at all. Readiness, redundancy, repair and `fitness` all ask it.

Sequencers drop a page by the same fact, once a group's pack covers it. Every group's packs have all the blocks, so any one group can restore the log.

### Reads, audits and repairs

A request for shards of a packed slot is answered from the pack: the node reads the section, codes it again, and returns the shards that were asked for. So executors and installed clients need no change. That has each asked node read the same frame, so
a gateway should instead ask one node for a page's whole sections. `Source` blocks, so a core cannot ask its peers from inside one. It runs the read in a `Work` over the chunks that it has. Its source notes each address that it lacks, and the core fetches those and tries again.

Each node checks 500 random chunks of its own stripes a day, and compares names and sizes. That finds a loss of 1% within a day, 99 times in 100. A lone rotten chunk may stay unfound, and costs only its own row one fault of the margin.
Peers audit each other in the same way. An audit shows that a node can produce a chunk, not that it stores it. A node mends a file by `Repair`, under a new name if the archive locks its objects.

### Recoveries

A certificate is ordered after its pack's last slot. So a recovery may lose the certificate when the shards are gone already, and may end inside the pack.

- The survey lists each archive's packs, with their certificates. Their blocks and votes are evidence of the log like any sequencer's, so usually the plan can keep the whole pack. Seven archives restore the log up to the last pack.
- `packed` goes back with the ledger. Ranges past it are packed again, with the old stripes as the source in place of shards. `Reader.Section` checks each section against the kept log, so the old pack needs no trust.
- If the whole pack was kept, its `LastBlock` is in the log, and it needs only new vouchers and receipts. If the recovery ends inside it, a new pack takes its kept slots. A test does that by hand.
- Until then the old pack is the only copy. So nodes go on serving, auditing and repairing any stripe that they have signed for, in whatever era, until an ordered pack covers its kept slots.
- Receipts name the era, so a certificate of the lost log cannot be ordered.

### Old archives

Old history is packed from slot 1 by the same path, since builders read through today's code. Packs adjoin, so new history waits behind the old, and is archived as shards until packing has caught up.
That path can therefore go only in a later release, or once unpacked shards can wait on the disks. The reader of old archives stays for good. No program deletes a file of an old archive unless its operator asks, and `packed` covers every batch in it.

### Changes of members

- A certificate in flight loses the receipt of a replaced member, and needs the successor's. One for a group that has since grown needs `Recode`.
- An ordered pack keeps its coding, and stripe i belongs to position i for good. Members that joined later hold no stripe of it.
- A successor adopts its predecessor's bucket, which needs no trust, since every chunk is checked. It is ready once names, sizes and a sample pass. Otherwise it repairs.
- `fitness.Rebuild` and `SureRebuild` must count stripes: 7 and 10 fit others in a group of 12, in place of 4 and 7. Count by the highest `Needed` among the group's packs, and only members that hold their stripes.

## The remaining steps

Paths are under `internal/`. The lists of what goes come from the files' own comments, and no deletion was tried. Until step 8 passes, nothing is deleted and shards are archived as today.

| | step | touches | deletes |
|---|---|---|---|
| 1 | Order certificates under version 6 | `wire/block.go`, `wire/slot.go`, `ledger/rules.go`, `ledger/state.go`, `sequencer/pool`, `pack/certificate.go`, the pinned sums | |
| 2 | Keep stripes: the file, its name, reading back, serving chunks | new `storage/stripes.go` and `wire/message_packs.go`; `wire/message_kinds.go`, `node/pairing.go` | |
| 3 | Ranges, building, vouching and signing, as a core of their own | new `storage/packing`; `storage/storage.go`, `storage/metrics.go`, `retrieval` | |
| 4 | Read from packs, and time a page of old history against today's | `storage/serve.go`, `retrieval/fetcher.go`, `audit` | |
| 5 | Say what is held; sample, repair and adopt; guard replacements | new `storage/held.go`; `storage/ready.go`, `storage/repair.go`, `storage/backfill.go`, `fitness/fitness.go`, `health` | |
| 6 | Recover and restore from packs | `recovery/survey.go`, `recovery/plan.go`, `recovery/batches.go`, `backup/restore.go`, `storage/era.go`, `storage/extend.go`, `sequencer/backfill.go` | |
| 7 | Write `release`, and turn it on only in tests | new `storage/release.go`; `storage/settle.go`, `storage/index.go` | |
| 8 | Try to lose data, as below | `simulate`, `simulate/plant`, `fixture`, and `scripts/recovery` at the root | |
| 9 | Turn packs on, stop archiving shards, and add the operator's command for old files | `storage/upkeep.go`, `storage/archive.go`, `cli`, `layout`; the manual's pages on archives, faults and recovery; the changelog | compaction in `storage/upkeep.go`; `storage/turns.go`, `storage/fold.go`, `storage/sweep.go`, `storage/archive_need.go`. `storage/pages.go`, `adopt.go`, `salvage.go` and `twins.go` shrink to one reader of old archives |
| 10 | Serve old blocks from packs | `sequencer/store.go`, `sequencer/history.go`, `sequencer/pagefetch.go` | the archive's part of `sequencer/scrub.go` and `sequencer/inherited.go` |
| 11 | Archive outcomes once, in files of fixed ranges that are named by their content | `executor/history` | `executor/history/move.go` and `salvage.go`. No log then archives, so `disklog/archiver.go`, `move.go`, `doubts.go`, `round.go`, `scrub.go`, `standin.go`, `succession.go`, `takeup.go` and `twins.go` go, and the writing half of `catalog.go`. The guard in `sharing.go` moves to stripes |
| 12 | Feed each zone's executors from its own shards. This needs no other step | `gateway/batching`, `storage/intake.go`, `node/pairing.go`, a new `wire/message_zones.go` | |
| 13 | Measure the table at the top on real processes, and put the bill with its method in the manual | `bench`, and `workloads` at the root | |

Step 8 needs, in the simulator: lying builders, vouchers and signers, invalid sections, wipes, rot, a crash at each step, a recovery that loses a certificate or ends inside a pack, and changes of members. Each rule gets a planted bug.
On real processes with a real S3 server, empty five of twelve archives, and read every saved submission back. Open and pack each release's fixture. Then somebody who did not write it tries to lose data.

In step 12, a zone's four storage nodes already receive one whole copy. They pass their shards to their zone's gateway, which decodes and pushes. Pushes stay hints, and a direct push takes over when a zone lacks a receipt.
The study's prototype cut 4.8 bytes across zones to 2.8, for about one more core. That leaves only 0.2 for packing, which is why each zone builds its own copy. Votes, proofs and the blocks for each zone
must fit in it. Nobody has measured that.
