# A thief's exit outlasted the replacement of all keys

**Found by** a test of the port's fixes, on real processes.

**How it showed.** A thief with a wallet's key gave himself a session for `set_exit`, and removed the wallet in the same change. His session named his exit. The recovery key then replaced all keys, and a closed contract still paid him a later deposit.

**Cause.** The exit was reset only when an owner left, but a session could name it too. Two more gaps were of that kind. An exit from version 6 of the rules outlasted a change of keys under that version. And a wallet that was removed and added again left the timelock as the exit.

**Fix.** From version 7 only an owner names an exit, so whoever named it is an owner until some owner leaves. Such exits are in a table of their own. One from version 6 is kept if the account has never had another key. Otherwise the next change of keys removes it, and so does `review_exit`. Wardens call that after the switch for each account whose keys changed after its exit was named. A wallet that comes back is the exit again, unless another is named.

**Options that lost.** The first design stored the key that named an exit, and reset it when that key lost power. But a session ends with no call, and `_keys` then hides it, so a user would see nothing to remove. A session could also send all holdings anywhere, past its cap. Resetting on `remove_all` alone misses `remove`.

**Cost.** A session can no longer name an exit. The state does not say who named one under version 6, so an account whose keys have ever changed must name its exit again. Until it does, anyone's review can reset it, to the wallet that owns the account or to the timelock.

**Tests.** `TestASessionCannotNameAnExit`, `TestExitsOfVersionSixAreCheckedAfterTheSwitch` and `TestAWalletThatComesBackIsTheExitAgain` in `evm/port`. The wardens' review after the switch was checked only by an upgrade of real processes.
