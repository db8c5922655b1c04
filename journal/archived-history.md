# Reading history from a far archive

**Problem.** With a bucket that answers in 30 ms, a chain served about one page of history a second, and five users a second waited 7.8 s in the median (measured
by an earlier study, not by me). One worker took one question at a time, and read its blocks in turn, with two requests for each: the header, then the payload.

The least that a page of 20 can take is one round trip, since the index on the disk names all its blocks before any is read. At 100 pages a second that is 2,100
requests a second for each executor that answers, and about 63 on their way at once.

| option | why it lost, by reasoning |
|---|---|
| 32 workers that each wait for the archive | a page still takes 21 round trips. And the workers also decode, so callers could take 32 cores from the chain |
| the archive's interface gets a call for many ranges | the simulator would not see the requests overlap, and waiting and decoding would still share a worker |
| reading whole segments, or large aligned pieces, into a cache | an account's outcomes on a busy chain are megabytes apart, so nearly all of it would be waste |
| **a read never waits: it names what it lacks, and is tried again** | chosen |

A try that meets an archived block goes on through the index alone, and notes the blocks that the rest of the question is likely to need. The index also shows where the next
block begins, so one request gets a header with its payload. Each further try may want as much as all before it, which bounds the repeated work. Decoding stays on one paced worker.

Storage nodes already had a queue that joins neighbours into one request and keeps the results for 2 s. It moved to `disklog.Recaller`, and both use it. The short life of what is kept is on
purpose: an answer should show that the archive still has the data.

## Measured

Real processes, one run each. The first three rows are of the earlier study's scenario, with 100 users and 11,000 payments, on a busy machine.

| | before (the study's figures) | after |
|---|---|---|
| one page of 20 | 0.6 s | 43 ms |
| one page of 100 | | 72 ms |
| five pages a second: median; worst | 7.8 s; 19.6 s | 6 ms; 41 ms |
| `BenchmarkArchivedHistory` at 100 a second, on 8 idle cores: median; p99 | | 51 ms; 119 ms |
| the same at the lowest priority, on a machine loaded to twice its cores | | 1.3 s; 6.6 s |

**A first benchmark flattered it.** With 75,000 payments, 300 pages a second were served with under one request for each, since the cache held the whole history. The one that is kept has
five times the cache, and takes 25 requests for a page.

**What limits it** is the worker's allowance of half a core. A page costs about 2.6 ms there, for unpacking 21 blocks of 64 KB and decoding a slot's outcomes from each, of which one is wanted. So about 190 pages a
second are served. For 500, the index would have to name the outcome and not its page, or the three executors would have to share the questions. The S3 library costs nearly as much again, on other threads.

## Two smaller faults

- **A key that may write but not read filled a versioned bucket.** Each failed comparison uploaded the segment again: 262 times in a simulated hour. Now only the comparison is repeated.
  `If-None-Match` was not needed for that, and not every server has it.
- **A new key needed a restart.** The file of credentials is now read for each request. I expected to need a timer or a watch, but three system calls are little beside a request.
