# An EVM chain's first balances could withdraw others' deposits

**Found by** a review of the known issues.

**How it showed.** Genesis data with both `coin` and balances was registered, with only a caveat in the manual.

**Cause.** Nothing compared the two.

**Fix.** `chain register` and `chain run` refuse it. `harborline-evm up`, which works only on a local network, keeps its funded test
accounts.

**Rejected.** Refusing it in the application would stop chains that exist from replaying their first slot.

**Cost.** A chain that is registered already keeps such balances.

**Tests.** `TestUnbackedCoinsAreRefused`.
