# A chain's program lost a SIGTERM at its start

**Found by** a review of [the restart in UTC](time-zone-splits-replicas.md), which let it in. No release has it.

**How it showed.** An executor that was told to stop some 20 ms into its start ran on. We sent SIGTERM to 160 starts, 0 to 64 ms in: 11 were lost.

**Cause.** The program caught signals, and then executed itself again. The new start knew nothing of one that had been caught.

**Fix.** `daemon.stopper` catches no signal while a folder is given its role, which is where the program starts again. One that came
earlier ends the run before that, and one that comes meanwhile ends the process, which has written nothing yet. Of the same 160, none was lost.

| rejected | why |
|---|---|
| stop `signal.NotifyContext` and look at its context | a signal can still be on its way to the context when the stop returns |
| catch signals only after the role is known | a node that waits for its seat would no longer exit with 0 |

**What is left.** Go ends a process from its own handler, so a signal that another thread has taken in the very instant of the `exec` can still be lost.
The same holds for any Go program that calls `exec`.

**Cost.** None.

**Tests.** `TestARoleThatStartsTheProgramAgainLosesNoSignal`, `TestANodeThatIsStoppedWhileItOpensItsFolderGetsNoRole`.
