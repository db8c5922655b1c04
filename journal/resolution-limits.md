# Limits on unresolved work

**Problem.** With a counterpart cut off, a chain must stay under 1,000 open legs. Yet the busiest chain of a healthy
network at 160,000 submissions a second has about 16,000 legs a second (estimated), and so up to 4,000 open. No
single count serves both.

**Chosen.** Wide caps on counts, and a narrow one on age: a new leg is refused once 256 legs have waited half of R for
one of its counterparts. A healthy counterpart has none that old, whatever the load. In tests, 1,000 legs a second
against a silent chain leave fewer than 700 open, without the lag flag; 16,000 a second with reports 12 slots late
meet no limit. A deciding chain is charged only once it has its turn, or any dead chain would get the exchange refused.

A refused leg cannot simply vanish, since the other chains need its no, and it must end in the same slot as theirs.
It stays without its arguments until a no is in the log, and is counted apart.

**Queues on one key.** Legs that want a key to themselves are served one a round, in log order, and a transaction waits
behind them all. Four could wait at first, for an estimated 35 ms a round; [groups](groups.md) have replaced that.
Reads and counters that wait go through together, so their cap is wide.

**Hostages.** A shared read hold on a hot key stops its writers as well as an exclusive one does. So outside
`HoldsFor` a contended chain grants holds on counters only. That broke the first applications, whose legs all read a
list of trusted chains. Allowing reads would have given the protection away; instead there are constants, keys that
only genesis writes and that therefore need no hold. A hold on a counter can still delay a call that reads or sets it.

On processes (`go test ./internal/testing/bench/isolation -run Hostage -v -length 10s`), with a counterpart's executors stopped
and 200 bundles a second aimed at a contended chain's hot key, all 2,000 writes of that key committed, with a p99 of
37 ms. Of the bundles, 44 aborted as `no_hold`, 44 timed out holding nothing, and the gateway refused the rest.
