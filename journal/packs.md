# History in certified packs

**State.** Packs are the only way in which storage keeps history, and have no setting. [Making them the default](#making-them-the-default) has what that took and what it measured.
[Finishing them](#finishing-them) has the last losses and costs, and [What remains](#what-remains) the rest. [Packs in lots](packs-in-lots.md) has since changed how they are cut, vouched for and paced.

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

## The format

A **pack** is one storage group's history of a range of slots. Its first stream has the blocks with their votes, and each chain has a stream of
its sections. Streams are cut into **frames** of 256 KiB, which are compressed one by one. An index at the end leads from a chain and a place to a frame.
All that is cut into **rows** of 64 KiB **chunks**, and each row gets parity. A **stripe** is one chunk of each row, and member i keeps stripe i.
One Merkle root covers every chunk.

| to | call |
|---|---|
| choose the rate | `CodingFor`, from the number of signers |
| build | `Builder`. It holds 32 MiB of open frames, one row, and a few bytes for each frame and chunk. Slices' spare room can double the first |
| check a chunk, for a read, an audit, a repair or an adoption | `CheckChunk` |
| read | `Extent` and `Frame`, with `RebuildData` for what a holder withholds or forges |
| vouch | `Verifier` |
| make a lost stripe again | `Copier` |
| decide on a receipt; decide on a certificate | `CheckVouchers`; `CheckPlace` and `CheckReceipts` |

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

A lying builder can skip compression, or end a frame after every record, but no frame may be longer than its records. It could also craft a frame that today's library
takes and a later one refuses, which [a decoder of our own](bugs/a-lying-builders-frames.md) has since ruled out.

## The format's figures

`go test ./internal/protocol/pack -run '^$' -bench Kept` packs the benchmark's own signed traffic, with 400 submissions in a slot on 40 chains. The blocks are made up, with real votes and a verdict for each leg of a bundle.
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

`internal/storage/packing` is a core of its own, and its first comment has the steps and the invariants. `storage/held.go` says what a node holds of each slot, and `storage/release.go` has the one function that deletes.
Clocks decide only who tries what. Safety rests on signatures and on the log.

**Why it is safe.** The signers include an honest node, so more nodes vouched than may lie, so an honest node has verified the pack. Its stripes are then a codeword of exactly the ordered bytes.
At least `Needed` plus the margin have signed, so after that many lies and losses `Needed` stripes remain. Ranges adjoin from slot 1, so there is no hole.

**The log.** A block's body lists certificates with their signatures, so `ledger.Apply` checks them, and no proposal carries anything more. No slice shows them, so installed clients see nothing. Each names the slot that ordered
the one before. A storage node asks the sequencers for the newest, and walks back through the blocks until it meets what it knows.

**A slot is held as shards or as a stripe.** The index has the set of packed slots, which have no gaps and no debts. A slot can leave that set, and is then an ordinary gap. That one move covers both disasters, with the repair,
the survey and the search for lost batches as they were:

- A recovery may keep a pack's slots and lose its certificate. Nodes then get their shards back from those who still have stripes of it, and the range is packed anew.
- More members may lack a pack than it bears. Whatever can still be read is then saved as shards, and the rest shows as lost batches.

### What changed from the first design

I had written the protocol down before any of it ran. Building it showed one hole, and several parts that were not needed.

| the design had | it has now | why |
|---|---|---|
| receipts that never expire | a receipt lives for 125 slots, and is renewed | **The hole.** A liar keeps a certificate to itself. Signers lose their disks one at a time, and each is ready again, since no ordered pack counts on it. The certificate is then ordered with too few stripes behind it, and the shards go |
| ranges of 256 MiB or an hour | ranges of 1,024 slots, cut short only past 2 GiB | Every node had to read all blocks to know the coming ranges. Now it knows them by arithmetic. That makes 400 MB at the peak, and 1 MB in 4 minutes of an idle log |
| shards that wait an hour | the archive's `keep` | A reader that finds no shard is answered from the pack, so the wait was only for speed, which `keep` already buys |
| given-up sections in a pack if anyone can rebuild them | always left out, and their slots never count as packed | No builder waits for them, no voucher judges the attempt, and nodes keep whatever they have |
| signers that judge a lower rate; `Recode`; 5 and 4 of 12 on full disks | the builder picks 7 or 6 of 12, and builds anew | A lying builder then wastes a sixth of its own packs, which is less than a lying signer can. A full disk archives shards as before |
| special reads of old stripes after a recovery | any stripe on the shelf is served | Askers check what they get against the log, so a pack needs no certificate to be read |
| listings of names and sizes, and audits by peers | one check, of the tree and one chunk | The tree ends the file, so that check finds a short one too. A peer's audit cannot tell storing from fetching, and nothing acted on it |

Reading the code again found one more way for a liar to stall packing. `Verify` compared the sections with the log only at its end, so a small pack could decompress to terabytes first. It now bounds their length by the blocks.

The restore on real processes found a bug that the simulator and the S3 server had both hidden. A node listed its stripes by a prefix that ended in a slash, which a real archive drops, and a folder then lists nothing. So after a
recovery no pack without a certificate was found. The simulator's archive now lists as a folder does.

**Wrong guesses.** In place of expiring receipts, I first meant a node to delete its shards once it held its own stripe, whatever the others held. But then three nodes may have only shards and six only stripes,
and neither is enough. Counting the peers' word fails too, since three liars can deny their stripes for ever.

A receipt first lived as long as a batch. When two seeds missed the bound on recovery in a slow log, I blamed the wait for those, which peers cannot close as they close batches, and shortened it. The one that I then traced had
another cause, which has nothing to do with packs: two emptied nodes each wait for the other to close.

### Tests

- **The simulator** has packs in a range of its seeds, also with disasters, lost batches and three zones. Its plotters forge packs in four ways, and all vouch and sign for them. An honest node is held to its word each second:
  it has each stripe that it signed for, and its shards of every unpacked slot. Each run ends by cutting off as many nodes as the margin, and reading every saved submission back.
- **`plant/packs.toml`** has a bug for each rule.
- **`storage/packing`** runs real sequencers and storage nodes with packs of several rows, which the simulator's small traffic never makes.
- **`go test ./internal/testing/fixture -run Packed`** packs each release's history, prunes its archives, removes every shard, and reads and audits it all.
- **`scripts/recovery/run packs-`** loses five of twelve archives twice, and restores a whole network from seven. With `WEED` set, the archives are buckets of a real S3 server.

## Making them the default

### What a tester found

A model that had not written packs attacked them on real processes, and found twelve faults. The simulator had shown none of them.

| what happened | cause | now |
|---|---|---|
| Three successors without the setting passed the guard, and three more faults lost data | Such a node rebuilt shards, held no stripe, and said that it was fit | There is no setting |
| Three dead nodes of 12 could never be replaced, nor a running one of 10 | The guard wanted 7 and the 3 liars, which is more than a quorum, or than all the others | A node that is gone needs a quorum at most |
| New indexes deleted the last shards of a broken pack | Their records were unclaimed, so they went as waste: a second way to delete | Such a record stays while a slot that could order it is packed but not releasable. No slot is releasable unless enough members say now that they hold its pack |
| Five emptied archives went unnoticed for minutes | Only segments were probed | Stripes are too |
| An audit left rot in parity stripes, and a lone missing file was never found | Reads take data stripes, and 500 samples a day do not meet one file in 3 million | A node reads its own chunk of each row that it is asked for, and goes round the lists |
| `loss give-up` took batches that a silent node's stripe would have saved | It counted only shards | Nodes name the packs that they have stripes of |
| Segments went at one in 5 s, and those of 0.5.0 never | A round chose the segment that it had just emptied. Old ones had no slots in the index | Up to 256 go with one flush |
| With `lost_slots`, no pack was made, and a new disk never got ready | Packs adjoin, and the walk back needs blocks | An empty pack passes over them. A new disk takes the list from more peers than may lie |
| A group that grew to 13 bore 4 faults for batches that were promised 5 | The margin was that of the present size | It is the largest of any smaller size |

### What the simulator found

**A stall, in one seed of 700.** A receipt lives for some slots, but a node learnt of slots without batches only about once a second. In a quick, empty log some nodes' receipts had always expired by the others' count.
A node now asks to be woken at the slot in which its receipt is due for renewal.

**`shards_stay` was both looser and stricter than the rule.** It looked only at nodes that vouched, so one that deleted too soon and repaired its mistake passed. It also took shards in an archive for deleted, and a pack of 6 of 12 for broken at 6
lost stripes. It now also checks each deletion of a segment. I first took its three failures for a false alarm, since an old era's nodes rightly rely on that era's packs. That explained one. The others were a bug of 0.5.0: a new era
took the slot from a repair that was not settled yet, and the record went as waste though its batch was still owed.

**Readiness came later,** by up to a second for the sequencers' word on packs, and by a receipt's life. A node now asks as soon as it waits. And nobody has signed for a range that has not ended, so most starts wait for no receipt.

### What stayed of the old path, and why

I meant to delete the archiving of shards. But packs adjoin from slot 1, so after an upgrade the new shards wait until all of the old history is packed, which can take weeks. Lower rates would not help there, nor behind a lost batch.
So shards still go to the archive while packs are behind, from a tight disk or during that backlog, and pages are still folded for them. Only the order in which segments left went (`turns.go`), which was a mistake: see [below](#finishing-them).
`harborline prune` deletes such files once they are covered, by the rule that releases segments.

### Figures

Each run had 20 s of load, on 32 cores of an AMD EPYC that ran nothing else. Runs alternated with a build that makes no packs. Kept and crossed bytes are for each saved byte.

| | required | as first made the default | with the changes below |
|---|---|---|---|
| kept in `bytes-at-peak` | 1.95 | 1.90, 1.91, 1.91 | 1.88, 1.88 |
| kept in `bytes-of-small` | 2.4 | 2.55, 2.52, 2.52 | **2.44: missed** |
| across zones in `bytes-at-peak` | 3.0 | 2.79, 2.75, 2.80 | 2.72, 2.72 |
| bundles' p99 in `peak` without packs, in ms | | 1,653 (the host was taken), 80, 81 | 407 (a slow first two seconds), 80, 79 |
| in `peak` with packs | | not run | 82, 81, 79 |
| in `bytes-at-peak` | 1.15 times | 326 (the host was taken), 140, 92 | **195, 179: missed** |

In the last row's later runs, the slowest bundle took over 400 ms in the first second, when no range has ended, and at most 113 ms in any other. Without packs that is 111. So packing meets the bound, and the start of a network
with zones and archives does not. I did not trace that second.

| change | its own gain |
|---|---|
| A copy in each zone | Storage sends 0.03 to 0.10 across zones. Without copies, stripes alone were 1.14 in the simulator |
| Smoother disk work: a builder takes 512 KiB at a time in place of 16 MiB, a stripe is written over 3 s, and a packed segment is released from the index, without being read | Not timed apart. Before, all nodes' writes stood for 10 to 20 ms several times a second. Storage's cores went from 2.26 to 2.14 |
| Executors' history in Zstandard's fastest level, in place of S2 | 1.03 to 0.94 for small submissions, and 0.21 to 0.18 at the peak. On five chains' files it kept 6% to 14% less. S2's better level kept 2% less, and Zstandard's default 0.4% less than its fastest, in twice the time |

**Old submissions are slower to read, which they were not to be.** `go test ./internal/process/archive -run '^$' -bench OldSubmissions -benchtime 1x` ran once for each version, on 4 cores of an overloaded machine, so these
show only proportions. A page of 20 outcomes comes from executors, and took 8.8 ms against 6.3 in release 0.5.0. Fetching its 20 submissions one after another took 374 ms against 83, at the median. I did not profile it.
Each node that is asked decodes the pack's index, a frame of blocks and a frame of sections, where it read one piece.

What is left of small submissions is mostly hashes and keys, which do not compress. So 2.4 takes one of the first two rows below.

## Finishing them

### Losses

| what could happen | cause | now |
|---|---|---|
| `prune --delete` took the only shards of slots that a recovery had given up | The index forgets those batches, and a file that it knew nothing of counted as covered | Every file of an era that lost slots stays. Telling them apart would mean reading them all, with the node stopped |
| `recover` called an earlier end free, though a silent node's stripe would have completed a pack | It counted only shards | It shares `pack.Shelves` with the search for lost batches. Both also allow for a node that has its shards, and so names no pack |
| A restore from archives ended early | Segments left by number, while repairs and copies lie at the log's end | `turns.go` is back, with its tests |
| The same, for good | The shards beside lost slots, or of a broken pack, waited for a pack that would never come | They go to the archive at once |
| No node got ready after all had made new indexes | The walk back stood at a lost slot | It reads that block from the later pack |

The test of a loaded backup failed once on a starved machine, with no loss. A pack had been ordered between the copies of the sequencers and of storage, so a restored node rightly lacked its shards, and warned of an old disk. It now says what happened.

### Rot is not loss

A tester rotted all 12 stripes of a pack, but at most 5 chunks of a row. Every payment could be fetched, yet `loss show` listed 295 batches for 70 s. Nodes did not name a stripe with one bad chunk, so the search never tried the pack.
Naming them all would have left a true loss "busy" for ever. Taking a failed read of damaged stripes for a loss, as first planned, would have given up data whenever a node was busy. The missing fact was why a chunk does not come.
A holder now says when it has looked and its chunk is missing or wrong. A reader tells the search that a section is unreadable, and whose chunks it has not heard of. The batch is lost only if those are all named as gone, and otherwise the search is unsure.
It reads every section, since rot can spare the smallest.

### Bytes

Executors' events name accounts as 64 hex digits, between ids and signers that are random bytes. One Huffman table for both spent over five bits on a digit. History then kept such strings as their 32 bytes, until that proved to [break a released format](bugs/formats-changed-after-their-release.md).
On the files of 40 chains, blocks shrank from 11.98 to 10.35 MB, in the same time. Zstandard's default level would have saved 0.2% in place of 14%. I had first meant to leave out each record's root, which I put at 4%.

| one run of 20 s each | storage | executors | sequencers | all | required |
|---|---|---|---|---|---|
| `bytes-of-small` | 1.24 | 0.80 | 0.27 | **2.31** | 2.4 |
| `bytes-at-peak` | 1.69 | 0.15 | 0.05 | **1.89** | 1.95 |

The same would take perhaps 4% off packs of small submissions. It was not needed, so their format stayed.

### Processor time

Short runs had put packing at 0.75 cores. The first pack is not even verified before a run's 30th second, and in a long run it took 3.7 or more. I expected the compressor to lead. It was hashing, at 49 times the saved bytes, and then the drafts.

| change | its own gain |
|---|---|
| A checked chunk keeps its digest, and a node guards its own draft by a checksum | SHA-256 took 1.47 s in place of 2.85, for 80 MB on 12 simulated nodes |
| Zstandard's fastest level | 2.9 ms for a saved MB in place of 8.3. It keeps 0.04 more at the peak, or 0.02 of small submissions |
| Both | 3.7 s in place of 6.5 for those 80 MB, without the simulated disks |
| Vouchers verify rows as they come, and write no draft | By count, drafts take 3.4 bytes for each saved one in place of 8.5. Not timed apart |

The simulated figures are from one profile each, on a busy machine. One pair of whole `peak` runs showed no gain: storage took 2.87 cores before and 2.97 after, with its profiler on. The host took away about 200 s of processor time from each, and I did not count
the packs that each had made, so that pair decides nothing. In the calm seconds of other runs, with these changes and the pacing of stripes, storage took 4.5 to 4.9 cores in its steady state, where it had taken 5.5 to 6.3. Without packs it takes 1.2.

With one draft, a builder's restart would have held its range for two minutes, and had the next hour's packs coded 6 of 12. So an offer without a draft ends its turn, and counts against no signer.

Half of the hashing that is left codes each section again, at each of four vouchers. Only that shows it valid. The builder has done so once already as it fetched, and could skip it for about 0.1 cores. But its check is the only
honest one beside three liars, and the only one in a group without any, so it stays.

### Old submissions

Four nodes each read and decoded the same frames to make one shard each, and a page's next submission went to four others. Now an answer says that it came from a pack. The reader then asks one node for enough shards, and the same
node for neighbouring slots. A false word costs one round trip.

`BenchmarkOldSubmissions` ran three times for each version, in turn, on 4 cores of an overloaded machine, with 4 storage nodes and folders as archives. These are medians in ms.

| | 0.5.0 | packs |
|---|---|---|
| a page's 20 submissions, one after another | 73, 44, 62 | 37, 40, 40 |
| one from anywhere | 4.2, 4.9, 5.2 | 4.5, 4.9, 4.5 |
| a page of 20 outcomes | 5.5, 4.7, 4.7 | 4.5, 4.5, 5.5 |

Its whole history fits in the nodes' memory, so many single reads find their frames there. From a bucket, a frame that is not in memory takes three reads in a row: the index, the blocks and the section. That was not timed.

## What remains

| gap | what it would take |
|---|---|
| Outcomes are archived by each of a chain's executors, which is 0.8 of what small submissions cost | Files of fixed ranges that are named by their content. They save only where a chain's executors share one archive, which the benchmark's and the manual's layouts do not |
| Sequencers archive the blocks that packs have too: 0.05, or 0.28 | Serving old blocks from packs. A sequencer's page also starts with the ledger's state, which no pack has, and the walk back and a builder after a recovery need blocks. Only then can the archiving half of `disklog` go |
| If every member makes a new index while `lost_slots` covers a slot that ordered a pack, no pack has that slot, and [none has noted that pack](bugs/new-indexes-beside-lost-slots.md), none gets ready | Finding the older packs on the shelves, without their certificates |
| `recover` does not look in packs for the batches of blocks that are not final | Asking the nodes for those sections |
| The search for lost batches tries no pack that has fewer stripes than it needs, though a small section may lie wholly in one that is left | Trying those too, without letting one liar's made-up pack stall the search |
| `prune` keeps all files from before a recovery that gave up slots | Reading their records |
| A start reads the whole list of packs from the index, about 3 million for a year at the peak | Keeping the slots of each coding in the checkpoint |
| A sequencer that lies can pad a block's proof with true descendants, which a builder then keeps | A bound in `Verify` |
| An archive that keeps no versions of a locked object cannot mend a damaged stripe, whose name is fixed | A second name |
| Stripes of packs that the log never ordered stay for good | Letting `prune` take them |
