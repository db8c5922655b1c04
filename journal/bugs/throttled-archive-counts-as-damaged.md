# A throttled archive had sound files reported as damaged

**Found by** a review of storage, whose bucket refused 60% of all reads at random. A reading of the storage node's sweep added the second part.

**How it showed.** Within two minutes, up to half of the nodes reported damage and were not ready (that review's runs).

**Cause.** A file was bad after three failures, each followed by one answer for another file. Chance does that about once in 70 tries.
And only the patrol's own reads counted, so a file that failed for the sweep held it up until the patrol came by, which can take days.

**Fix.** Any read that fails is put on trial. It is repeated 8 times, shuffled with 8 reads of the same length from another file. A round counts
only if the one fails every time and the other never, which a blind refusal brings about at most once in 65,536 rounds. It takes three such
rounds, and a single answer ends the trial. A failed probe is repeated after a second, so that a throttled archive is not taken for a silent one.
The sweep goes on with the other files meanwhile.

**What lost.** Going by the error, such as 503 against 500: a network file system gives EIO for both. Never giving a file up: its records would stay one copy short.

**Cost.** Up to 16 reads in 5 s for each file whose reads fail. A bad file takes 15 s, and [many are tried at once](unreadable-files-count-as-held.md).

**Tests.** `TestAThrottledArchiveIsNoDamage` and `TestAFileThatFailsItsReaderIsSoonReported` in `internal/core/disklog`, and
`TestAnUnreadableFileDoesNotHoldUpASweep` in `internal/storage`.
