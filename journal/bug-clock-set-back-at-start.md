# An executor whose clock was set back at its start served no final reads

**Found by** a test of the core, which put executors' clocks right just after their start.

**Cause.** An executor counts as replaying until it has run a slot that came about after its start. It kept that moment by the local
clock. Once the clock had been set back, every new slot seemed older than the start, for as long as the clock had been ahead.

**Fix.** The start is never later than the present. A slot that comes about after the correction is certainly after the start.

**What lost.** Keeping the start in the log's time, which is not known until a probe has been answered.

**Cost.** None.

**Test.** `TestAClockThatIsSetBackDoesNotMakeNewSlotsOlderThanTheStart` in `internal/executor/run`.
