# Stolen wardens' keys kept the guardian busy, and a false statement paid out

**Found by** a test of the port, on real processes.

**How it showed.** Five keys reported 128 vetoes that never were, in one submission. Beside 192,000 holders the guardian then neither vetoed nor logged, and the thief took 400,000 tokens.

**Cause.** Each veto calls for a statement. The follower computed and wrote all of them under the lock that the guardian needed to look at the history. The guardian's step also tidied files.

**Fix.** The follower publishes a value that never changes, and roles load it without a lock. What the guardian does not find there by half of the delay, it vetoes. Its vetoes have a task of their own, which waits only for Ethereum.
A statement is computed only once the Ethereum node has the port's entries, with the same running hash. The contract would refuse any other, so false entries cost no time, memory or disk, and every watcher reports them. Each further statement costs a thief a transaction on Ethereum.
Wardens' signatures are now checked by the relay that uses them, and not by each follower as they come.

**Options that lost.** Taking a busy lock for an unknown statement leaves the thief free to fill the guardian's memory and disk. A tree that changes only where a holding does would give other roots than wardens of 0.6.0 compute, since leaves are in order and move up with each new holder.

**Cost.** A watcher's history waits while its Ethereum node is behind. A statement still takes time for every holder: 7.6 s of one core for 2 million (`BenchmarkAStatementForTwoMillionHolders`, on a busy machine), where the test that found this saw 14 s for 960,000. Falling behind now costs a veto, and no money.

**Tests.** `TestStolenKeysCannotKeepTheGuardianBusy` in `evm/cmd/harborline-port`. `TestALeafIsHashedAsTheContractEncodesIt` holds the faster hash.
