# Archived files that were put back raised no second alarm, and a file of zeros raised one at each start

**Found by** a review of [the fix for repeated alarms](mended-loss-is-reported-again.md), which caused the first.

**How it showed.** A node started with its archive's files away, and they were put back while it ran. Five were then lost, with no alarm. And a file that was all zeros at
its full length alarmed at every start.

**Cause.** The list of reported segments said whether all of one was lost, and took a probe that passes for the end of that. But a probe shows only that a file is there.
A running node also did not probe the files that it knew to be lost, nor believe a probe of one.

**Fix.** The list says whether the file was away, and only that ends with a probe. A census probes such files once the archive's list names them again. The node then forgets
their damage, so the next loss is news for the owner too. The loss of a file that was all damage is a new alarm, since it may have been replaced unseen.

| rejected | why |
|---|---|
| a probe that checks the end mark (reasoned) | a segment can be archived with damage there, and would count as lost whole |
| probing every reported file in each census (reasoned) | a read for each of them every 5 s, for good |
| a new alarm for the loss of any damaged file | `TestTheLossOfAFileThatHadOneBadRecordIsReported` wants one alarm |

**Cost.** One probe for each file that returns, and one after a read that finds damage. A file with some bad records, or one that kept failing in this run, stays reported until it is read whole.

**Tests.** `TestFilesThatWerePutBackWhileTheNodeRanRaiseTheAlarmWhenTheyAreLost`, `TestAFileThatWasPutBackIsReportedAgainWithinOneRun` and
`TestADamagedFileRaisesOneAlarmHoweverOftenTheNodeStarts`. `TestAFileOfZerosThatWasReplacedRaisesTheAlarmWhenItIsLost` guards the fix, and passed before it.
