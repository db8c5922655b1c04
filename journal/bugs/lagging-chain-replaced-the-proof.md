# A lagging chain's notes replaced the proof of a later slot

**Symptom.** Sequencers and storage nodes started on old disks, and waited, since shared executors proved a later slot. After one more restart of everything, a second log began, and a confirmed call was lost.

**How it was found.** By reading. Restarts alone did not show it. It took a chain of those executors that ran enough old slots again for two notes, as one with emptied data does.

**Cause.** Each table of notes was stored with the newest finalization of the present process. That was one of the old log, and two writes replace both files.

**Fix.** A process begins with the finalization that it has read. It leaves out one that the present sequencers have not signed, unless that is of an earlier epoch: a lost log's could outrank the new era's for good.
The test is `TestALaggingChainsNotesKeepALaterFinalization`.
