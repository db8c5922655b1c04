# A passing error deleted all of an executor's checkpoints

**Found by** a test of deployments.

**How it showed.** "Permission denied" and "too many open files" at a start were called damage, and the store was
cleared.

**Cause.** `load` threw the store away after any error.

**Fix.** An error of the system that says nothing of a file's content ends the start with its true cause. After any
other the store is moved to `chain-aside`. Each start takes it back if it loads and is the later one, and it goes once
the chain has been saved while caught up. A start also ends if the records of 0.1.0 cannot be moved for such a cause,
since the next checkpoint would delete them.

**What lost.** Stopping on EIO would keep a node with one bad sector down for good. Setting the store aside also covers
a newer format and a wrong program, with no list of their errors.

**Cost.** Room for two stores during a rebuild.

**Test.** `TestAPassingErrorCostsNoCheckpoint`.
