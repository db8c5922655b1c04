# A release with a newer client format would have refused its own log

**Found by** `scripts/later-rules`, once new networks had a switch in their first block.

**How it showed.** After the upgrade to a made-up release of client format 2, no gateway caught up with the log.

**Cause.** `SwitchTo` gave the program's own `ClientFormat` for every version since 4, and `AllowsSwitch` held stored switches to that.
Any network that had ever been upgraded would have met this at the first change of format.

**Fix.** Each version keeps the format that it was made with.

**Wrong guesses.** The failure was first put down to a short supply of cores, and then to the genesis staying at version 4. A genesis of version 5 would only have hidden it.

**Cost.** None.

**Test.** `scripts/later-rules`, which failed 3 of 3 runs before.
