# Making a slot cost what changed in it

**Problem.** The bundle rules are simplest when each slot retries every waiting call and hashes all unresolved work.
With a dead counterpart that is thousands of calls, a hundred times a second, for nothing. And an executor is sent
only its non-empty slices, so it must be able to skip the other slots.

**Chosen.** A waiting call is in exactly one place: with a key, behind its sender, or parked until the other legs
have voted. It is tried again when a holder of its key resolves, its sender's line moves, or its timer fires.
Patience is a start slot and a due slot, not a count of retries. Unresolved work and remembered ids hang in two
16-way hash tries, by log position and by second of expiry, so only changed paths are hashed and a snapshot's digest
follows from its content.

One consequence: a `Take` that waits is not retried when a transaction tops the counter up, only when a holder
resolves. Waking on every change would let one busy counter rerun all its waiters for each call.

**Not chosen** (reasoned, not measured). A sum or XOR of item hashes is cheaper, but a lying peer could search for
another set with the same sum. A hash chained over changes cannot be recomputed from a snapshot.

**Figures.** `go test ./internal/executor/resolve -run xx -bench . -benchtime 200x -cpu 2 -count 2`: payments among 100,000
accounts, arguments decoded ahead, outcome tree and digest included, state tree not. The 32-core machine had a load
average over 100, so these are low and noisy.

| slot | result |
|---|---|
| 1,000 transactions | 263,000 to 269,000 calls a second |
| a quarter of them prepared legs | 159,000 to 169,000 |
| a quarter deciding legs, so that every call is provisional first | 104,000 to 119,000 |
| one call | 28 to 35 µs |
| one call, with 8,000 open legs and 8,000 waiting calls | 24 to 30 µs |

A profile of the third row has a fifth of the time in look-ups of keys and another fifth in hashing provisional calls.
Making only dependent calls provisional would cut both; [that was built later](hot-keys.md).

**Checks.** 1,500 random schedules passed in one sweep, each stepped both densely and sparsely with restores. With
the log admitting unchained reports, 14 of 30 schedules commit a bundle on some chains only. Of 16 planted bugs the
first tests caught 12. The guess that random schedules were enough was wrong for the other four: a call that waits
too long or fails too early still fits a serial run, and overflow at a holder's peak was too rare. Each now has a
scripted test.
