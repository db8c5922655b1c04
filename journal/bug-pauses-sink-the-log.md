# Beside two slow clocks, each pause of a right sequencer set the log back for good (partly open)

**Found by** a review of [the fix for a lost lead](bug-peers-restore-a-lost-lead.md), which caused it, on real processes.

**How it showed.** Two clocks of four were 10 s slow, and the log had the right time. After nine pauses of a right sequencer, of 3 s each, the log stayed 3.5 s behind,
and gateways were not ready (that review's figures).

**Cause.** During a pause, the rest of a slow node's quorum has the other slow one. So it took the log to be ahead, lowered its ceiling, and took none from its peers until it booted.

**Fix.** It still lowers its ceiling. But it refuses its peers' only once a whole quorum of clocks has sided with its own. The same run now ends 0.2 s behind, with gateways ready.

**Cost.** This undoes a part of the earlier fix. Two slow clocks beside a right one that comes back see the same messages as two right clocks beside a fast one that comes back: only the
true time differs. So no rule gets both right. We chose the one under which work resumes: a log may regain a lead, but never more than it had. Two of the three cases of
`TestPeersCeilingsDoNotRestoreALeadThatAnIdleLogHasLost` are therefore expected failures now, in `TestAFastClockThatComesBackDoesNotRestoreALeadThatTheLogHasLost`.
So is `TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost`, the same case in a busy log, which fails alike with all of the earlier fix undone. Its nodes asked at the same moments, which
hid most of the bug: 0.17 s came back, against 1.6 s with 70 ms between them, as it is now staged.

| rejected | why |
|---|---|
| undo all of the earlier fix (tried) | the lead also comes back with three right clocks of four, which is the case that was found |
| after a loss, count a peer's ceiling only up to its clock (tried) | a busy log still sank by 1.2 s in three pauses |
| trust only the peers that had agreed with the log before (reasoned) | it tells the two stagings apart only by the order of their boots |

**Wrong guess.** We had held that a ceiling lasts for 128 slots at most. Nodes that ask at different moments hand it to each other for as long as they ask, and that is what lets a busy log recover.

**Left.** A busy log still loses about 11 ms with each such pause, in simulated time, and did before either fix: 0.5 s after 40 pauses. The likely cause is that a ceiling loses a message's
delay each time it is handed on. No fix was tried. And clocks that were slow together with a whole quorum refuse their peers' ceilings until they boot.

**Tests.** `TestTheLogRegainsItsTimeBesideTwoSlowClocksWhenARightOneIsBack`. `TestPausesBesideTwoSlowClocksDoNotAddUp` is expected to fail.
