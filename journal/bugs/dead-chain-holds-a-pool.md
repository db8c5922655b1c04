# A dead chain's bundles hold a pool on another chain (open)

**Found by** a [run of the benchmark among faults](../last-check-of-version-4.md), and shown in the rules alone.

**How it shows.** Twelve bundles of three legs hold a pool, and one of their other chains is dead. Of 20 bundles on healthy chains that need the pool before that deadline, 17 abort as `conflict`.

**Cause.** A yes cannot be taken back. The missing verdict may come until the deadline, and clients take a yes from every chain in the log for a commit. So the hold must last, and it outlasts any wait.

**Not fixed.** Two prototypes were run on that story.

| prototype | aborts of 20 | if the dead chain is the deciding one | its price |
|---|---|---|---|
| none | 17 | 17 | |
| legs of such bundles wait 100 slots, not 30 | 10 | 10 | their own holds on further chains last as much longer, so the outage spreads (reasoned) |
| a leg holds more than counters only once the other holding legs have said yes | 0 | 17 | a bundle through two pools aborts on a healthy network |

The second could wait only for chains that are not contended. That would spare the two pools, but add a round of reports to each such bundle, and help only if the dead chain is neither contended nor deciding. It was not built.

**Test.** `TestADeadChainsBundlesAbortNoOthersAtAPool` in `internal/executor/resolve` is expected to fail.
