# `supply` passes a chain that it has not checked

**Found by** a check of the manual's caveats, and a reading of package `books`.

**How it showed.** A chain from before version 4 could make or lose any amount of the banks' unit, and the command exited with 0. Beside any chain without a bank it also skipped, in silence, the comparison of what chains had sent and received.

**Cause.** Such chains do not store their first value. And a chain without a bank counted as one that might hold any difference.

**Fix.** The command fetches such a chain's genesis data, holds it to the registry, and adds it up. `--first` states the sum where an author's program gave out more. More received than sent is a fault even beside chains without a bank. The report lists what it could not compare.

**What lost.** Storing the present sum at the switch to version 5 would bless whatever was made before. Running the genesis needs the chain's program.

**Cost.** One download of the genesis data for each old chain. An author's old chain that granted more in its genesis now fails until `--first` is given. Go's `Audit` cannot reach that data, and lists the chain as unchecked.

**Test.** `TestEveryReleasesFoldersOpenWhole` has the command compare each chain of every release. In `client/books`, `TestAChainThatDoesNotKnowItsFirstValueIsNotCalledSound` and `TestAChainWithoutABankHidesNoValueThatNobodySent`.
