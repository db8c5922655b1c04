# A forgotten flag made a drill real

**Found by** a review of what the journal had left open.

**How it showed.** A copy that is restored without `--drill`, and then recovered, begins a real era. Clients and empty nodes that meet it leave the running network.

**Cause.** `restore` takes the absence of a flag for the real thing. A site that is cut off for a drill looks just like one after a disaster, so only the operator knows.

**Fix, in part.** Before it writes anything, a real restore asks at the address of each node that it would put back. If one proves the same key there, it refuses.
A plan also says in its first line whether it is of the real network.

**Options that lost.** A flag for real restores was built. It breaks every operator's script, and is forgotten as easily once it stands in one. Making such a copy a drill
unasked would leave a network half real, if only some of its old machines still ran.

**Cost.** A restore waits up to 3 s for machines that are gone. The recovery case `drill-reaches-the-real-network` now has to restore in its place apart.

**Left.** A site that reaches nothing of the real network has no sign to go by.

**Tests.** `TestOnlyADrillIsRestoredBesideTheRunningNodes` in `internal/backup`. `TestAForgottenFlagDoesNotMakeADrillReal` shows what is left.
