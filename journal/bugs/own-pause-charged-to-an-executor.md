# A node charged its own pause to an executor

**Found by** reading the transport. It was not seen on real processes.

**Cause.** An executor whose message is slow to handle is not read for eight times as long. That time was taken from the clock, so it
included any pause of the node itself. A pause of 125 ms in the middle of a message held that executor back for 609 ms more, which is
about the most. Nothing was lost.

**Fix.** The charge is the lesser of the time on the clock and the processor time that the process used meanwhile. A paused process uses none.

**Options that lost.** The thread's own processor time is exact, but the loop would have to stay on one thread. With the process's, a thread
that is held up while the others compute can still charge an executor, as before. Dropping the charge would let an executor take a share of
every turn.

**Cost.** One `getrusage` for each turn in which a node of another role reads an executor. It was not timed alone.

**Test.** `TestANodesOwnPauseIsNotChargedToAnExecutor`, and `TestAnExecutorPaysForAMessageThatIsSlowToHandle` for the charge itself.
