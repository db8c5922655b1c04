# New results stopped a chain that had asked for the time

**Found by** a test of the ways back from a disaster. A lost batch had placed an errand that nobody carried. After `--new-results` all executors exited, though the chain had never had a bundle.

**Cause.** A chain with an appointment sends a report to learn the time. The replay had no appointment and made no such report, and the log's had no match. The reverse failed too: if the lost call had taken an appointment back, the replay made a report that the log lacks.
Either also shifts the `Prev` of the next report.

**Fix.** In those slots, a report that does not match is compared by its verdicts alone. Reports without any are passed over on both sides, and the next unconfirmed one is built on the admitted one. A replica without this stops at just those points, so it needs no version of the rules.

**Rejected.** Making no such reports in the replay. One that had missed the log had rolled the chain back, and the replay must do so in the same slot.

**Cost.** None.

**Tests.** `TestNewResultsMayAskForTheTimeInOtherSlots`, with a bundle in each of 60 slots around the alarm, and `TestNewResultsMustStillReachEachVerdict`.
