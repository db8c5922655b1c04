# A gateway's memory

## The problem

A stress test of 0.1.0 ended a gateway with 128 requests that were within every limit. There were four causes:
limits were checked after decoding, the size of a read's answers was checked once all were in, results became `structpb`
trees, and nothing bounded all calls together.

## Figures

`harborline up` and the load shared three cores. Each caller sent a request a second for 5 s, all from one address, while
another address read a different chain 20 times a second. Each figure is one run. Memory is the peak resident size.

| load | gateway, 0.1.0 | now | the other address's median, 0.1.0 | now |
|---|---|---|---|---|
| 128 callers, 2 MiB of empty queries in protobuf | 6,866 MB | 671 MB | 3,217 ms | 2 ms |
| 32 callers, `args` of a million numbers in JSON | 2,932 MB | 256 MB | 780 ms | 2 ms |
| 1 caller, 1,024 `_describe` | 773 MB, answered in 962 ms | 312 MB, in 209 ms | 4 ms | 2 ms |
| 16 such callers | 2,560 MB, none served | 926 MB, 30 of 80 served | 375 ms | 46 ms |
| 64 such callers | 2,025 MB | 1,012 MB | 353 ms | 28 ms |
| 1,024 such callers | | 1,012 MB | | 200 ms |
| 1 caller, 1,024 answers of 260 KB | 1,003 MB; executors up to 1,307 MB | 328 MB; 517 MB | 11 ms | 3 ms |
| 256 such callers | | 779 MB; 1,040 MB | | 211 ms |
| 1,000 callers of the first kind | | 1,042 MB | | 3,295 ms |

About half of what remains is the room that a node gives its collector: with `GOGC=100` the first and fifth rows took
236 and 473 MB. The last row shows what a bound on memory does not do: reading 2 GB a second takes the processors.

`BenchmarkStream` took 4.8 to 6.0 us for a small submission before and 5.2 to 5.6 after, in three runs each.

## Choices

**Sharing the budget.** A fixed quarter for each caller lets four addresses take all. Instead a caller may hold as much
as stays free, so each further greedy one gets less, and the last 64 MiB are for callers that hold under 1 MiB. Bytes
are charged as they arrive, so that announcing a length takes nothing. A stream is not made to wait for memory, since
its unread bytes would gather in the HTTP/2 window, outside the budget.

**Paying before decoding.** Connect gives a codec no context, so the codec cannot know whom to charge. A worst-case
factor on a request's bytes would charge a normal stream message 16 MB. So the codec counts the items, decodes at once
if they take less than the bytes do, and otherwise leaves the request for an interceptor.

**Results as text.** Sharing one tree among equal results would help only with repeated questions. Results now stay text
until the reply is encoded, and are then copied into JSON or transcoded into protobuf in one pass. That needed a
tokenizer of 25 lines, which a fuzz test compares between the two formats.

**Bounding answers.** Giving each question an equal part of the 16 MiB would refuse a read with one large answer among
many small. Having executors announce sizes would run large queries twice. So a gateway asks 64 questions at a time,
which is the limit divided by the largest answer, and an executor stops a part of a round at 512 KiB. The price is up to
16 round trips for a read of 1,024 queries.

**A wrong guess.** Dropping every spare reply queue over 1,024 entries added 2 KB of garbage to each submission.
A busy stream now keeps its spare, and is charged for it.

## Not bounded by the budget

HTTP/2's buffers, which are up to 4 MiB a connection while a stream is not read, and the sections and spans that the core
holds under limits of its own.
