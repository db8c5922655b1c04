# The first KZG call stopped a chain for seconds

**Found by** a test of EVM chains.

**How it showed.** Another account's payment waited 2.9 s behind one transaction of 100,000 gas.

**Cause.** go-ethereum loads the trusted setup inside its first use.

**Fix.** An executor loads it beside its start.

**Rejected.** Loading it before the start makes every restart seconds longer, also on chains that never use KZG.

**Cost.** Some seconds of CPU time at each start. A KZG call within those seconds still waits for the rest.

**Tests.** `TestAWarmMachineLoadsNothingInACheckOfKZG`.
