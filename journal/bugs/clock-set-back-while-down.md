# A clock that was set back while its sequencer was down kept the log behind

**Found by** a review of [the fix for fast clocks](fast-clocks-move-the-log.md), which caused it, on real processes.

**How it showed.** One sequencer of four was down. Another was stopped for 70 s, and its clock was set back by 120 s. The log then stayed
70 s behind, at 3 slots a second, and no payment committed (that review's figures).

**Cause.** The node lost its ceiling, and began a new one at the last slot's time, as if the log had not stood. There were three ways:

1. The file `clock` kept only a ceiling that was ahead of the clock.
2. A clock that was set back by less than the outage was ahead of the last slot. That counted as having caught up, and lowered the ceiling. Nor did the node ask its peers.
3. After a boot, the uptime says nothing of the outage. That was a known bug.

**Fix.** The file always has the ceiling. A node also asks when a block is too early for it, and the answers still count only up to the ceiling. Off its floor,
the ceiling goes by the last 64 to 128 slots, and not by the node's clock.

Peers answer with their ceilings too, and a node takes one that the rest of a quorum all have. A fast clock does not move a ceiling, which
is a block's time and the uptime since, and those peers are more than may lie. Answers from over 64 slots away do not count.

| rejected (reasoned) | why |
|---|---|
| only save the ceiling | it leaves the second and third way |
| peers say how long ago their last slot came | the first slot after an outage can be dated before it, or by the slow clock |
| keep the highest ceiling for good | clocks that stayed fast could bring back a lead that the log had lost |

**Wrong guesses.** We had held that a node that boots cannot know how long the log has stood, but by the word of too few clocks. Their uptimes are other witnesses.
After its peers had restarted, the log had the right time at 36 slots a second. We blamed a stale file. The floor fell back by 31 ms between answers, and leaders
did not make up for that. It now goes on with the peers' clocks.

**Cost.** A new message, `ClockReading`, answers `AskClock`; no release has either. While a leader's clock is fast, voters ask four times a second. If a log that is
ahead stands still, it has not lost its lead by that: one clock fewer than a quorum can keep it, as while it runs.

**Left.** If the slow machine and one of the rest of its quorum both boot while the log stands, the log stays behind by the outage until the clock is set or another sequencer is back.

**Tests.** `TestTheLogKeepsItsTimeWhenANeededClockIsSetBackWhileItsSequencerIsDown` and `TestTheLogKeepsItsPaceWhenANeededSequencerBootsWithASlowClock`.
Against the opposite mistake: `TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost` and `TestFastClocksShortOfAQuorumDoNotMoveALogThatHasStood`.

This fix [let a lost lead come back](peers-restore-a-lost-lead.md).
