# An executor whose clock was set back at its start served no final reads

**Found by** a test of the core, which put executors' clocks right just after their start.

**Cause.** An executor counts as replaying until it has run a slot that came about after its start. It kept that moment by the local
clock. Once the clock had been set back, every new slot seemed older than the start, for as long as the clock had been ahead.

**Fix.** The start is counted back from the present, by the monotonic clock, and is never later than the present.

**What lost.** Only holding the start to the present. That passed the test and failed on processes: Go compares two local times by their monotonic
readings, which no correction moves. Keeping the start in the log's time, which is not known until a probe has been answered.

**Cost.** None.

**Test.** `TestAClockThatIsSetBackDoesNotMakeNewSlotsOlderThanTheStart` in `internal/executor/run`. A test cannot make a time whose two readings
differ, so that half was checked on processes only.
