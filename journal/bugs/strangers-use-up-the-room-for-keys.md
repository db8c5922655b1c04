# Strangers use up a full chain's room for first changes of keys (a stated limit)

**Found by** a reading of the fix for [revocations in a full state](thief-stops-a-revocation.md).

**How it showed.** With the reserve used up, an account's first change of keys aborts as `state_full`.

**Cause.** A retirement is stored for ever, accounts are free, and the state is bounded. So any room that is open to all accounts can be used up.
An account that has named a recovery key is not affected, since it has its room already.

**Not fixed.** These were weighed, and none was built:

| design | why not |
|---|---|
| room only for accounts that hold something | a chain cannot tell what an application's keys mean. And one unit can move on from account to account without growing the state |
| further room at a fixed pace | strangers take that too, and the state has no bound |
| count room for an entry with each account's first key in the state | the chain would have to know its accounts, and a balance would count several times its size |
| forget the entries of empty accounts | their stolen first keys would own them again |

**Test.** `TestAFirstChangeOfKeysWaitsForRoomOnceTheReserveIsUsedUp` in `internal/executor/resolve` asserts the refusal, and that a higher limit ends it.
