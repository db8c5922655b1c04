# What a byte costs storage

**Problem.** At `peak` (50 MB a second) storage took about 1.1 cores without packs, and 3.2 on average with them. [The stalls](freeing-blocks.md) had another cause.

**Method.** 32 vCPUs (AMD EPYC), shared with other programs that often kept it full. So single timings are rough, and variants took turns of 0.7 s within one run where they could.

## The limit

SHA-256 takes 0.55 ms a MB with the processor's extensions, and nothing else comes near it: the erasure code takes a thirtieth of a section's time.

| pass | times that it hashes a saved byte | cores at the peak, by that count | measured |
|---|---|---|---|
| members check their shards | 3 | 0.08 | 0.11, with the proofs |
| the builder codes each section again, and hashes its stripes | 4.7 | 0.13 | 0.11 |
| three vouchers do the same | 14.1 | 0.39 | 0.43 |
| members check their stripes, and read them back | 3.4 | 0.09 | 0.08 |

Coding a section of 200 KB runs at 566 MB a second, where its hashing alone allows 605. So **only fewer passes can make hashing cheaper,** and each of these is a safety check.
The rest of packs' two cores is moving 5.7 bytes for each saved one through TLS and TCP, fresh pages of memory, compressing, the disk, and waking threads.

With packs of 128 MiB and the changes below, storage took 3.1 cores over a run of 75 s on a full machine. So it is at about twice its limit of 1.5, which counts the hashing above, 1 ms a MB for TLS and TCP, and the
compressor, the disk and the signatures as measured.

## What was changed

| change | its own gain |
|---|---|
| No Huffman code for a frame whose sample is too even | Zstandard's library applied the code and then dropped it. Large submissions build at 405 MB a second in place of 193, and small ones at 128 in place of 115, which is within the noise. Both keep the same bytes, 1.692 and 1.300 (`BenchmarkKept`, one run) |
| A release takes a sixteenth of what `keep` holds, and its scan decodes only positions | See below |
| A chunk is checked between the loop's turns, and not by another thread | Storage took 3.1 cores against 3.4, and a batch's ninth receipt 15.9 ms at the p99 against 24.2. That is one run, whose variants differed by up to 0.3 cores for other reasons too |
| A fetch for a pack copies no shard, and a stripe is written from one buffer | Not timed apart. By the profile, 0.01 cores each |

**The cost that short runs hide.** Each release scanned and decoded the whole index, which has every batch on the disk. With an archive, `keep` is 16 GiB by default. That fills in 21 minutes of the peak, and is then 330,000 batches.
A scan took 0.43 to 0.54 s, on a processor that the loop needed, and was due with each segment, so every 5 s: a tenth of a core on each node. It now takes 0.08 to 0.20 s, beside the loop, every 87 s (`BenchmarkScanForARelease`).
The price is up to a sixteenth more on the disk. No whole run was long enough to show either.

## From a seal to its receipts

These are from two runs of 40 s with the peak's traffic on 10 chains. Times are in ms from a batch's sending, typical and p99. A slot's time is from its first batch to its last certificate, which is what a block waits for.

| | ninth receipt | certificate | a slot's, typical | storage's cores |
|---|---|---|---|---|
| **as it is** | 6.9, 40; 5.8, 16 | 9.2, 53; 7.6, 25 | 14.8; 10.9 | 3.09; 3.10 |
| no wait for the other gateways' batches | 5.4, 22; 4.8, 16 | 8.3, 43; 7.1, 28 | 16.9; 12.7 | 3.20; 3.44 |
| four processors at least | 6.6, 25; 6.0, 16 | 9.4, 40; 7.8, 29 | 15.7; 12.5 | 3.20; 3.35 |

Without the wait the early batches are a millisecond sooner, but the last is not, so nothing was changed.

**What stands in the way.** The gateways' batches left 3 to 5 ms apart. And the twelve nodes share one disk, which serves one request at a time: a slot's 2.4 MB take it 1.1 ms, and each sync then needs
two more requests, for the file's own record and the flush. Twelve bare writers of 200 KB take 1.6 to 1.8 ms there.

## What lost

| option | why |
|---|---|
| Decoding missing shards in whole vectors, as coding does | No gain at 230 bytes to 200 KB, in three runs each. The library's remainder is cheap with GFNI |
| Asking for data shards, which need no decoding | Decoding is at most a fifth of a rebuild, and four members would serve everything. Not built |
| Hashing twelve shards at once with AVX-512 | The one library that we know of hands each block to a goroutine, and a usual shard has 1.5 KB. Not tried |
| Keeping recent shards in memory for builders | Their reads [do not lift the disk's times](freeing-blocks.md), and cost 0.1 cores. Not built |
