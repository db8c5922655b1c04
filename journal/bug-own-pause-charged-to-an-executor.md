# A node charges its own pause to an executor (open)

**Found by** reading the transport. It was not seen on real processes.

**Cause.** An executor whose message is slow to handle is not read for eight times as long. That time is taken from the clock, so it
includes any pause of the node itself. A pause of 125 ms in the middle of a message holds that executor back for 609 ms more, which is
about the most. Nothing is lost.

**Not fixed.** The thread's processor time is the right measure. It needs the loop to stay on one thread, and a system call for each read
from an executor, whose cost at peak load could not be measured in time. Without the charge, an executor could take a share of every turn.

**Test.** `TestANodesOwnPauseIsNotChargedToAnExecutor` is expected to fail.
