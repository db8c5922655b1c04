# Moving history off the disk

**Problem.** At peak each storage node writes 1.2 TB a day, and nothing may be deleted. A sequencer with a full disk
stopped until someone restarted it.

## The S3 library

All 143 processes of a full network run one binary, so a library's package initialisers count 143 times. Empty programs
that link each client, under `GODEBUG=inittrace=1`, one run each:

| | binary | modules | initialisers | they allocate | peak memory |
|---|---|---|---|---|---|
| `net/http` alone | 5.2 MB | 0 | 0.6 ms | 34 KB | 4.8 MB |
| minio-go 7.4.1 | 11.2 MB | 19 | 2.2 ms | 470 KB | 8.5 MB |
| **aws-sdk-go-v2, `service/s3` alone** | 12.2 MB | 11 | 0.8 ms | 105 KB | 7.4 MB |

I had expected the AWS client to be the heavy one. Most of its size is code, which processes share. Leaving out its
`config` package also leaves out the search for credentials, and with it any call to a metadata address.

## Choices made by argument

- **Segments move whole and keep their positions**, so no index changes and both roles share one mechanism. The list of
  moved segments is a flat file with 16 bytes at a fixed place for each. A stub file for each would make every start list
  six million names after a year at peak.
- **The log's own methods fail on an archived segment.** A log that fell through to the archive unnoticed would let a
  hung server take the four readers that live executors need. Callers move such reads to a second queue instead.
- **Wrong bytes are a missed debt, and the old location stays.** Damage on the disk drops the location and stops the node
  from signing. With a shared archive the same rule would stop all nodes at once, and have each forget where the good
  bytes are.
- **Pieces are cached, not blocks.** A fetcher drops late answers and asks again. A quiet chain's request touches up to
  256 blocks, more than a small cache holds, so every retry would start over. Kept pieces make each read count.
- **A full sequencer acts as if cut off**, which consensus already survives. Refusing only certificates would not do,
  since other leaders' blocks must be stored too.
- **The audit is a client.** Reading the nodes' folders would check every copy, but they lie on twelve machines.

## Measured

Real processes (7 sequencers, 12 storage nodes, 4 chains) on SeaweedFS over loopback, with segments of 1 MiB, on a machine
loaded to four times its cores. After 300,000 submissions in 11,000 slots:

- All three executors of a chain were wiped, and were ready after 19.5 s with the same roots. Each fetched 152 MB. The
  storage nodes read 1.47 GB from the archive for that, since ranges include other chains' pieces.
- The audit checked about 340 batches a second, 16 slots at a time.

With a second added to each archive request, a wiped chain at first rebuilt more slowly than the log grows, which is
3,400 slots in 55 s. One run each:

| | slots rebuilt in 55 s |
|---|---|
| ranges within one request, pages one at a time (bbaf819) | 2,368 |
| and sequencers read five pages ahead | 2,684 |
| **and ranges span all waiting requests, of which four times as many may wait** | all 13,551 |

I blamed the sequencers first. They were one limit, but behind it the fetcher's retries had split its requests into
single pieces, each of which cost a read of its own.

A quiet chain's follower now searches the pages' base states while it reads on: 10 page reads in place of 126 in the
simulator. Nobody waits for a search, so a slow archive cannot make it look like silence.

## What failed

On a tmpfs filled step by step, the first submission timed out, since gateways heard of a full disk only in answer to a
batch. Full nodes now say so each second. A test then showed that a gateway revised its policy only on a slot, and full
sequencers make none. At zero bytes free, Pebble retried an executor's flush about once a millisecond and logged each try.

## Left open

A storage node's index stays on its disk, because shards are asked for by root alone. Moving it out needs the slot in
each request. A wiped node does not adopt its old files in the archive, so at great length of history it is slow to
sign again.

## The cost of a copy

Copying 64 MiB to SeaweedFS on loopback and comparing it took 1.3 to 3.9 s, and 0.15 to 0.18 s of the node's CPU, on a
busy machine. A storage node fills such a segment in 5 s at 50 MB/s of submissions.
