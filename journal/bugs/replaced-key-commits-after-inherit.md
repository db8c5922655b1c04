# A key's call committed after `chain inherit` had removed that key

**Found by** a test of keys on real processes, with one chain's executor paused.

**How it showed.** A first key had a bundle open. `chain inherit` replaced the key, a final read showed only the new one, and the bundle then committed.

**Cause.** Only `_set_keys` told the chain which keys it revokes. `_inherit` removes keys too, but of another account than its signer's, and the indexes knew only the signer's.

**Fix.** From version 7 a bequest's leg notes the account whose entry it writes, and the keys that lose their role. It then waits for their open calls, and their new ones are refused, by the same code as for `_set_keys`. An open chain takes one account in a call, as the command already sent them. A snapshot has that account behind a mark, which earlier rules never write.

**Cost.** The leg runs before the older chain answers. So a chain's owner who sends a false claim has an account's keys refused until that bundle aborts. It takes nothing by that. Version 6 keeps the fault until the switch.

**Test.** `TestABequestWaitsForTheOpenCallsOfTheKeysThatItRemoves` in `resolve`.
