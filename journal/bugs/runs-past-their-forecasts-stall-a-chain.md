# One sender's runs past their forecasts stalled a chain

**Found by** a review of the rules, in [an earlier fix](later-take-starves-the-middle-call.md). With 2,000 deciding legs, each adding a price that moved to 30 counters, one slot took 9 s (the tester's figure).

**Cause.** The work that keeps a sender's order burns no fuel, so it must be bounded. In four places it was not, or too loosely. A search of the neighbouring fixes found the last three.

| work | fix, under version 3 of the rules |
|---|---|
| for each counter past its forecast, a run searched the sender's whole line and all its claims | one search for a run, of the calls that can still be marked. Past 1,024 claims it marks the rest, and those leave the index |
| such a run also visited every later uncertain leg, most with no list of later uses | an index has those with a list, so it visits at most 1,024 |
| each call that passed the line sorted the claims of up to 128 waiting ones. 3,000 small calls took 9.4 s on three replicas | once for each rehearsal: 0.8 s |
| a run compared each of its counters with up to 128 forecasts. 200 calls with 300 counters took 3.4 s on three replicas | at most 4,096 for a run: 0.8 s |

The old search of a counter's forecasts stopped after 128 marked legs. Those could have been marked through another counter, and a leg before them then failed for good.
Each counter now lists its unmarked legs.

| option | why it lost |
|---|---|
| charge fuel | it is charged after the run, so light calls would go on at the same cost |
| look only at the next 128 calls | a leg that was passed while it stood aside can be anywhere in the line |
| count each leg without a list toward the 1,024 | a sender with that many open legs would have all abort when a price moves |

**Cost.** Three more indexes, which snapshots do not hold. A passed call far back in a long line may say `conflict` for its own lack of room. A call with over 32 counters
may wait for its sender's legs though there is room for all. Digests of 60 random schedules under each version of the rules did not change with the first two fixes.

**Tests.** Those of `internal/executor/resolve/passed_test.go`, which count comparisons. Each fails without its fix.
