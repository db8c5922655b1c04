# Beside two slow clocks, each pause of a right sequencer sets the log back (open)

**Found by** a test of [the fix for a lost lead](bug-peers-restore-a-lost-lead.md), which caused it, on real processes.

**How it shows.** Two clocks of four were 10 s slow, and the log had the right time. After nine pauses of a right sequencer, of 3 s each, the log stayed 3.5 s behind,
and gateways were not ready, though a transaction committed (that test's figures).

**Cause.** During a pause, the rest of a slow node's quorum has the other slow one. So it takes the log to be ahead, lowers its ceiling, and takes none from its peers until it boots.

**Why it is not fixed.** Two slow clocks beside a right one that comes back see the same messages as two right clocks beside a fast one that comes back. Only the true time
differs, so no rule gets both right. We keep the one under which clocks short of a quorum cannot move the log forward, since that expires what was signed.

| tried | why it lost |
|---|---|
| refuse peers' ceilings only once a whole quorum has shown the log to be ahead | the log recovered, to 0.2 s behind. But a lost lead came back, from 11.8 to 19.7 s in simulated time, and `TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost` failed. We committed that, with the test as an expected failure, and undid it. A busy log also still lost 11 ms with each pause |
| undo all of the earlier fix | the lead also comes back with three right clocks of four, and the same test fails |
| after a loss, count a peer's ceiling only up to its clock | a busy log still sank by 1.2 s in three pauses |

**Wrong guess.** We had held that a ceiling lasts for 128 slots at most. Nodes that take their peers' and ask at different moments hand it to each other for as long as they ask.

**Test.** `TestTheLogRegainsItsTimeBesideTwoSlowClocksWhenARightOneIsBack` is expected to fail.
