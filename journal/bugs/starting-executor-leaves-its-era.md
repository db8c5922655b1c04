# A starting executor entered an era that it had refused

**Found by** a test of restores, on real processes.

**How it showed.** An executor had slots that no admin had agreed to lose. It heard of the new era while it loaded its state, and dropped them.

**Cause.** Until its disk was read, it said that it had no slots. A survey of lost batches got the same answer.

**Fix.** A core that is `Loading` tells nothing of its log, and `node.Teach` puts an era off for it. A shared executor loads while any of its seats does.
That ends as soon as a store is found empty, or else a genesis that never ends would keep all of a shared executor's chains in the old era.

**A wrong guess.** The first fix asked only the seats that ran. A test of shared executors showed one that was slow to start, or had failed to, losing its slots.
A seat with a checkpoint now holds the era up until it has loaded once, and one that has stopped counts with the time that it had reached.

**An option that lost.** Only giving no answer: `Teach` takes that for consent, which is right for roles without slots.

**Cost.** Such an executor enters the era when it is next told, some seconds later. A shared executor's other chains wait while one with data cannot start.

**Test.** `TestAnExecutorThatIsReadingItsDiskAgreesToNoEra` and `TestASeatThatDoesNotRunCountsForANewEra`.
