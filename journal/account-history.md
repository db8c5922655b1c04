# An account's history

**Problem.** A lending chain was built from the manual alone. To see a deposit, its indexer had to fetch and decode every
batch: the bundled applications emitted no events, an outcome had no time, signer or call, and nothing filtered by account.

All times here are from a 32-core AMD EPYC that was busy with other work. Equal runs differed by up to 40%, so the costs
come from shares within one profile, and from counts.

## Where the signer and the call go

| option | for | against |
|---|---|---|
| in the outcome | every answer has them | 41 bytes more in each leaf, hashed by executors, gateway and client, and sent back to the one who signed them |
| nowhere: fetch the batch | no format changes | a page of 20 rebuilds 20 sections from storage, and there is nothing to index |
| **a second list in each page of a record** | the leaves, excerpts and frames are unchanged | `Lookup` lacks them |

Only the last was built. The root commits to that list, since a peer's records are checked against it. So the slots of
0.1.0 can never have one. The time is one number in a record and in an attestation. It is the chain's time, since a slot in
which only a timer fires has no time that all executors know.

The clients copy the signer and method into an outcome from the submission that they sent, which costs nothing on the wire.
`Lookup` could fetch them, but that would read storage for every commit, so it leaves that to the caller.

A walk through the manual with curl misspelt `account`, and got everyone's outcomes with no error: JSON requests dropped unknown
fields. A shop that trusted the filter would have credited other people's payments. They are refused now, except by `Submit` and
`Follow`, which take the command line's files as they stand.

## Which accounts an outcome concerns

Its signer, and every string of 64 hex digits in its events. The alternative was a list of accounts in each event. That is
another format, another argument to forget, and 32 bytes that the data already has. This way every chain that emits events has
a history, with no change. An id or a hash in an event is indexed too, which costs 16 bytes and is sometimes useful.

The index of ids took the accounts as a third kind of key. An entry holds a page's slot and number, and not its position
in the log: the log is in any order, and differs between executors. A listing stops after so much work, counted from the
pages alone, so all executors cut it at the same place and can sign it. That bound is needed because anyone can name an
account whose first 62 bits are another's.

A Merkle proof for each outcome would not show that none is left out. A list for each account in the state would, but
makes every payment write two more keys, and conflict on the recipient. So completeness is a quorum's word, as a span's is.

## The cost

`peak.toml` at 20,000 a second, one run each. Other changes landed between the two.

| for each submission | before | after |
|---|---|---|
| executors' CPU | 362 µs | 347 µs |
| executors' allocations | 50.9; 28.5 KB | 55.2; 30.8 KB |
| gateways' allocations | 23.6 | 24.4 |
| bytes that executors store, for each byte submitted | 0.17 | 0.29 |
| bytes that all nodes store | 3.57 | 3.72 |

The CPU's difference is below the noise. In profiles of `BenchmarkPath`, a transfer takes each replica about 1.8 µs more, of
14: 0.75 to emit, 0.4 for the record and 0.6 to save it. Merging the index takes 0.4 more. Three replicas make that about 1% of
the network's 620 µs a submission. An order takes 1.1 µs more, of 24. Only emitting is on the thread that runs calls.

**What failed.** Reflection looked like most of an event's cost, so fills were written by hand ("Write the exchange's fills by
hand"). Checking that such bytes are JSON took as long, and the change was reverted.

`go test ./internal/executor/history -run '^$' -bench Store -benchtime 1x -ids N`, with 96 transfers a slot:

| outcomes | a page of 20 | tables of the index |
|---|---|---|
| 1 million | 3.8 ms | 8 |
| 10 million | 9.6 ms | 13 |

A page reads at most 20 blocks, and searches each table. The rise is more than the tables explain, and was not traced. Most of the
larger run's time went to reading blocks.

With 32 callers asking the exchange for pages without a pause, at 20,000 submissions a second, it served 57 pages a second.
The bundles' p99 was 347 ms, against 314 in the next run without them, and 344 and 410 in the two runs above.

**Left.** A page decodes all the outcomes of each slot that it touches, and looks through all unsaved records. Accounts are
stored as hex, which S2 does not shrink. `Watch` has no filter, so one who follows an account polls.

## Public types in `go doc`

`client.Event` and `app.Event` are one type, and programs rely on that, so distinct types would break them. Making `wire`
public would freeze hundreds of names. The aliases stay, and a test copies each one's definition into its comment.

## The specification

A client of 137 lines was written in Python from [the page](../docs/reference/protocol.md), by the page's author. It matched the vectors
for submissions, outcomes, reads, listings, spans, the registry and section roots. On running networks, one of them upgraded
from 0.1.0, it sent a transaction, a bundle and one with an open amount, and verified commits, an abort, reads and a page of
history. The page lacked that the vectors have no `not_before`. It did not check a proof from the log.

With 10 million outcomes, the same benchmark opened the history in 0.17 s and held 0.5 MB of memory. A lookup took 1.1 ms, or 0.15 ms for an unknown id. That was on one core of a busy AMD EPYC.
