# Fast clocks on fewer than a quorum moved the log's time

**Found by** a test of the core, on real processes. We staged it again in simulated time, and found the second way by looking for the same mistake.

**How it showed.** Two sequencers of four were an hour ahead, and a third was down or silent. The log went an hour ahead, so all that was signed expired.

**Cause.** Both remedies for [a slow clock](slow-clock-stops-the-log.md) let a node take the time that the rest of a quorum read. With it, they are a quorum.

1. A node asked when a block was too early for it, and followed if no peer that answered sided with it.
2. A node asked when the log was ahead of its clock, and then followed any distance. A clock 150 ms slow was enough, with all four up. This way is the older.

**Fix.** The first is undone, since no node can tell these two apart. Each has the same log, the same uptime and the same messages:

| | this node | two peers | the fourth | to follow is |
|---|---|---|---|---|
| one slow clock | an hour behind | right | down | right |
| two fast clocks | right | an hour ahead | down | wrong |

In the second way there is evidence: a quorum has voted for a time that is so far ahead of this clock. A **ceiling** goes on at full speed from
100 ms before the time of an accepted block, and peers raise the floor no further. So their word can keep a lead, and never adds to it. The ceiling comes down when the
log goes on without its lead, or when the peers side with the clock. The file `clock` keeps it across a restart, in a third field that older files lack.

| rejected (reasoned) | why |
|---|---|
| follow peers only if they are nearer to the log than this clock is | liars could double the lead with each answer |
| cap the ceiling by each new block, as the floor is | a block that is fetched late would lower it for good |
| after a boot, allow twice the log's lead | a slow clock and fast ones short of a quorum would still move the log |

**Cost.** A quorum that needs a slow clock waits for it if it has done so since the first slot, and at first also after
[a restart or a boot](clock-set-back-while-down.md). It also cannot follow a clock of its own that goes on losing time while it is needed. A log that is ahead writes `clock` about three times a second, unsynced.

**Tests.** `TestFastClocksShortOfAQuorumDoNotMoveTheLog`, `TestFalseReadingsDoNotPushTheLogOnBitByBit` and
`TestFastClocksShortOfAQuorumDoNotRestoreALeadThatTheLogHasLost`. With only the first way undone, all three still failed. On real processes,
`scripts/mistakes fast_clocks_short_of_a_quorum` fails without the fix, and `slow_clock_that_is_needed` shows what is kept.
