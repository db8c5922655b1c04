# `supply` accused sound books, beside a new chain

**Found by** a test of the port, on real processes.

**How it showed.** A chain was registered and sent some of an asset while `supply` read the histories. It said "The books do not balance", and exited with 1.

**Cause.** The audit listed the chains at its start, and counted at a later slot, after its first pass.

**Fix.** Each pass lists the chains that are in force in its own slot.

**Test.** `TestSupplyCountsAChainThatIsRegisteredWhileItReads` in `cli`.
