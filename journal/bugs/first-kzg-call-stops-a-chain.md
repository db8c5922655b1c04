# The first KZG call stopped a chain for seconds

**Found by** a test of EVM chains.

**How it showed.** Another account's payment waited 2.9 s behind one transaction of 100,000 gas.

**Cause.** go-ethereum loads the trusted setup inside its first use.

**Fix.** A check of one point needs one element of the setup. The machine has that as a constant, and calls gnark-crypto's check with it. Nothing is loaded, in executors, observers or servers.

**Rejected.** Loading it before the start makes every restart seconds longer, also on chains that never use KZG. The first fix loaded it beside the start, and a call in those seconds still waited.

**Cost.** None. No result changes.

**Tests.** `TestANewMachineLoadsNothingInACheckOfKZG`, and `TestACheckOfKZGEndsAsGoEthereums`, which compares answers and errors for about 1,000 inputs.
