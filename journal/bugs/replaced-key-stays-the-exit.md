# A replaced key stayed an account's exit

**Found by** a test of the port, on real processes.

**How it showed.** In three ways. A wallet that was replaced while its account was empty got the money that came later, after a halt. Strangers filled the state, so `review_exit` failed and the stolen wallet stayed. And an address that a thief had named outlasted any change of keys.

**Cause.** A change of keys had no event. Wardens inferred it once a statement, by reading the keys of each present holder, and then made a call that needed room. Those reads also held up deposits.

**Fix.** From version 7 of the rules the change itself resets the exit, through `AfterKeysChanged`, and needs no room. For inherited keys and older slots, wardens review just the wallets whose keys the history or the genesis shows to have changed, at once and in a task of their own. That call may now use the state's reserve.

**Options that lost.** Having the books read changes of keys from outcomes needs no new rules, but wardens of two releases would then sign different statements.

**Cost.** Whoever removes an owner must name the exit again. The port cannot tell the user's own `set_exit` from a thief's with the same key.

**Tests.** `TestTheRemovalOfAnOwnerReachesTheExitAtOnce` and `TestAFullStateKeepsNoExitInPlace` in `evm/port`, and `TestWardensReviewAWalletThatInheritedOtherKeys` in `evm/cmd/harborline-port`.
