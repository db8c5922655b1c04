# Outcomes are kept for good

**Problem.** Release 0.1.0 kept outcomes beside the checkpoints, for one and a half submission lifetimes. After 15
minutes a committed payment was "not found", a resend "may still commit", and an indexer that had been down could never
fill its gap. Two more faults had the same home:

- A peer could send over 2^20 true records in one run. Their numbers overflowed the index, the newest could no longer be
  found, and an honest executor signed the absence of a committed payment.
- A span was never cut inside a slot, so one slot with 72 MB of outcomes stopped every follower.

## The store

| option | why not |
|---|---|
| stop pruning the checkpoints' files | memory and the reads for an unknown id grow with time: a list for every 48 s. Nothing goes to the archive |
| ids in Pebble | [measured before](executor-checkpoints.md#plain-files-in-place-of-pebble) at 33 MB more for each executor, and 120 share a machine |
| a log that only grows forwards | a peer's records can be checked only backwards, from a known root. Forwards takes two peers, and one may be the liar |
| **a log in any order, an index, and a list of gaps** | chosen |

Only the second was ever built. With the last, a checkpoint, a peer's records, a replay and the import from 0.1.0 are one
operation: add a run. Damage is its reverse, and makes a gap of one segment. An executor denies an id only where it has
no gap. The checkpoints lost their index and their backward growth, and still have version 3.

The index is sorted tables of 16-byte entries, merged eight at a time. It has no filter and no fences, since both take
memory for each id. Interpolation finds a key on the disk instead. New submissions never reach it, as the chain
remembers the ids that have not expired.

`go test ./internal/executor/history -run '^$' -bench Store -benchtime 1x -ids 100000000`, on one core of a busy
32-core AMD EPYC, with the index in the system's cache:

| at 100 million outcomes | |
|---|---|
| CPU to add an outcome; to merge it, in all | 315 ns; 147 ns |
| a lookup of an unknown id, in 20 tables | 0.12 ms |
| one that finds its outcome, and reads and hashes its page | 0.9 ms |
| opening; the heap afterwards | 46 ms; 0.5 MB |
| disk for an outcome without result or events | 37 bytes of log, 16 of index |

Making a record, saving it and saving its used id took 0.55 µs an outcome in 0.1.0, and takes 0.77 µs now (one run each,
of 2.9 million). That is 0.5% of a core at 6,000 outcomes a second. By arithmetic it is 12% at 150,000.

## The replay

An upgraded network has old outcomes nowhere but in the log. A second replica runs them again beside the first.

- A sequencer keeps one subscription for each node, so the replay asks for single slots, 48 at a time. It checks the
  signatures of the last and the parents' hashes of the others, and leaps over empty stretches by `Prev`.
- A program may have been changed under its version. So a record enters history only after a report in the log has
  matched the replay, or the root at the gap's end has.
- On a network made by 0.1.0's programs, with 60,000 payments in 1,561 pruned slots, the gap closed in 9 s.

**What failed.** Any valid record from a peer counted as progress, so a liar that sent one at a time would have put off
the replay for ever. A short export that leaves the gap open now counts as a failure. And the replay saved its state only
after a megabyte of records, which a chain of copies never reached; a test of restarts showed it.

**Left.** A damaged index costs the whole history, which is fetched again although the log could give it back. The
index stays on the disk. Nothing scrubs the log before it goes to the archive.

## Spans

A span may end inside a slot, at a page, but only past 2 MiB. It then names the last whole slot as its end, so a program
that resumes by slot alone sees repeats and never a hole. The client libraries gather the parts, and yield whole slots.
