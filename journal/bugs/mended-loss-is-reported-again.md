# A loss in the archive was reported again at every start

**Found by** a test of the operator's tools.

**How it showed.** A storage node, a sequencer and an executor each got an empty archive and mended it. Every later start logged the damage again, and raised
the counter behind `DataDamaged`, whose runbook says to change the disk if it comes again.

**Cause.** A lost segment stays in the catalog, and the patrol knew only in memory that it had reported it.

**Fix.** `archived-reported.v1` lists the segments that have raised the alarm. The owner is still told to suspect them at each start, so no data rests on that file.

**A wrong guess.** At first a segment left the list only when it was read whole, which comes to one a minute. A test of the fix started a node once with its archive away, and
later lost five files with no alarm. A probe that finds a lost file now takes it off.

| rejected | why |
|---|---|
| drop the segment from the catalog once it is mended | each of three owners would have to say when nothing points into it, and a mistake there loses data |
| raise the alarm only if the owner lacks records | three ways again, and a lost file is a fault of the archive even then |

That left [two more](files-put-back-raise-no-second-alarm.md).

**Cost.** A start still probes those files, and takes a second census. A node that is killed before the alarm is scraped does not raise it again; its log has it.

**Tests.** `TestALostFileRaisesOneAlarmHoweverOftenTheNodeStarts`, `TestFilesThatWereAwayForOneStartRaiseTheAlarmWhenTheyAreLost`. `TestAFileThatCameBackRaisesTheAlarmWhenItIsLostAgain` guards the fix, and passed before it.
