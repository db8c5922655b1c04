# Executors in different time zones got different results

**Found by** a test of a chain author's work.

**How it showed.** A call added six months to a `time.Time` argument. With executors in Berlin, New York and UTC, the first
call ended one of them and the second stopped the chain.

**Cause.** Go puts a parsed time in `time.Local` if the offsets match, and summer time then applies on one host only.
`time.Unix` gives the host's zone too.

**Fix.** The program of a chain that was registered under version 3 executes itself again with `TZ=UTC`, unless it has that.
An older chain keeps its hosts' zone, since its slots must replay as they ran. For that one, the decoder of version 3 never
gives a `time.Time` the local zone.

**A wrong guess.** The first fix set `time.Local` in an `init` of package `executor`. A test of it found two faults. A variable
of the application's own package is set before that, and kept the host's zone. And a chain of 450da15 that had run all in
Berlin replayed to another state without a word, once no report was left to compare with.

A test of the second fix found that a program which sets `TZ` itself started again for ever. A variable now marks the restart.

`apptest` still ran calls in the host's zone, so a test could pass with results that no executor gives. It sets `time.Local` at its start, but
only in a test binary, since the benchmark links it into the nodes' program. Variables that are set before that keep the host's zone.

| rejected | why |
|---|---|
| only mend the decoder | `time.Unix` in the author's code is the commoner way |
| set it in package `app` | clients import that, and their zone is their own |
| a setting in `node.toml` for chains that ran in another zone | replicas could differ again. The registry, which all replicas share, decides |

**Cost.** A chain's executors log in UTC. An older chain whose own code uses the local zone needs the same `TZ` on all
its hosts, as it always did.

**Tests.** `TestNoResultDependsOnTheHostsTimeZone`, `TestATimeInArgumentsIsNeverInTheHostsZone`, `TestCallsRunInUTCWhateverTheHostsZone`.

**What this fix let in:** [a lost signal](restart-in-utc-loses-a-signal.md).
