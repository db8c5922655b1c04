# A test's timers crashed the race detector

**Found by** a run of CI.

**How it showed.** The client's tests ended with "ThreadSanitizer: CHECK failed" in about half of their runs, in `TestIdleFollowersReadLittleHistoryAndMissNothing`.

**Cause.** Its fake gateway made many timers that were due already. Go 1.26 runs such a timer on the goroutine that receives from it, but with one context of the race detector for the whole bubble (`maybeRunChan` and `unlockAndRun` in the runtime's time.go; Go's issue 78156 has the same symptom).

**Fix.** The fake makes no timer for a time that has come.

It came back once, in a later run of CI on a crowded machine. A build of package `time` that printed each such timer counted 1,074 in the client's tests.
The client itself made nearly all: at its start, for a call that goes to the next gateway at once, and for a frame whose pause is over. It now makes none of those. That these caused the crash is likely, but not proven.

**Cost.** None.

**Test.** The same test, under the race detector.
