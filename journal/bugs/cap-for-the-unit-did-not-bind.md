# A session's cap for its chain's unit was shown, and did not bind

**Found by** a test of the manual as a newcomer follows it, on real processes.

**How it showed.** One grant for two chains had `--spend 100000 --spend-asset usd@2=30`. On the chain whose unit is `usd@2`, the key spent 5,000, and `account show` went on saying "30 of usd@2".

**Cause.** There the asset lives in the bank's balances, whose spending counts only against `spend`. Package `app` took the grant without knowing that the two caps were for one thing.

**Fix.** The bank names its unit with `NameUnit`. From version 7 of the rules, a grant keeps the lower of the two caps as its `spend`, or the asset's if it has no other. A cap that earlier rules have stored still binds nothing, and is no longer shown.

**Options that lost.** Counting each payment against both would also mend old sessions. But a call would have to read the account's entry to learn whether the second cap exists, and so hold it against a revocation. Refusing the grant would fail a bundle that grants one session on several chains.

**Tests.** `TestASessionsCapForAChainsUnitBinds` and `TestACapForAChainsUnitFromVersion6IsNotShown` in `apps`.
