# One lying executor can hold up its chain's upgrade (open)

**Found by** reading, and shown in simulated time.

**How it shows.** One executor of three says that it lacks the new version. The gateway refuses the upgrade, and names it. Once the owner stops or
replaces that executor, the upgrade passes.

**Cause.** The check guards against a program that was not rebuilt, and takes each executor's word.

**Why it is not fixed.** The liar's answer is byte for byte that of an honest executor with the old program, so no rule can pass one and refuse the other.
Going by a quorum would let the common mistake through: that executor stops at the upgrade's slot, and the chain is left with no margin. If a liar is
in that quorum, it can then stop the chain, which is worse than holding up a change. An option to overrule the check would do only what stopping the executor does.

**Attempt.** A check that goes by a majority was built, in the commit "Try letting a majority of executors pass an upgrade", and taken out in the next.
The liar no longer held anything up. But an honest executor with the old program then stopped at the upgrade's slot, which left a liar among the other two able to stop the chain.

**Test.** `TestAnUpgradeStopsNoExecutorThatHasSaidItLacksTheVersion` fails under that attempt. `TestOneLyingExecutorCannotHoldUpAnUpgrade` is expected to fail.
