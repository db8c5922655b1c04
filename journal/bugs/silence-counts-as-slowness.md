# A silent link was taken for a slow one

**Found by** the simulator, in seed 52006105. A chain's only executor was not ready 20 s after the last fault.

**How it showed.** An earlier study traced it. Lost answers had raised the fetcher's estimate to a minute for each MiB. It then waited 57 s for one more lost answer, with its window full. The lying nodes of that seed played no part.

**Cause.** An overdue request made the estimate four times as long, unless its ping was overdue too. A small request is overdue first, so an outage counted as slowness.

**Fix.** Only a sign of life makes a wait longer. The other transfers were read for the same inference:

| where | what silence did | now |
|---|---|---|
| `internal/core/retrieval` | raised the time for each MiB | only if the node has answered something since the request |
| a snapshot, in `internal/executor/recovery` | doubled the patience for good, up to 10 minutes, and an outage counted as a part's time | it doubles when a part comes after all, and a wait for a lost part is not measured |
| an observer's survey of genesis data | doubled the call's time without a bound | only if an answer had begun |
| an observer's snapshot | halved the least rate for good | not after a failed call |

**Left as they are.** Sequencers' portions and executors' backfill ask for less after silence, but wait no longer, and grow again with each prompt answer. An observer's feed does double its patience in silence.
It must, since a gateway that reads an archive is silent too. The wait ends with the call's minute, and the first answer resets it.

**Test.** `TestLostAnswersDoNotMakeALinkCountAsSlow`; `silent_peer_test.go` in `internal/executor`; `silence_test.go` in `internal/tools/observer/uplink`. My first test of the fetcher passed without the fix: with much in flight, the ping is overdue first.
