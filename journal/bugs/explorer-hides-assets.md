# An account's page showed no assets

**Found by** a test of the explorer in a browser.

**How it showed.** An account that had been paid in an asset showed a balance of 0 on every chain.

**Cause.** The page asked only the queries that take just an account.

**Fix.** It reads `asset_balance` for the assets that the account's newest 100 outcomes on a chain name, and says that older ones are left out.
A complete list would need an index in every chain's state. The cost is one more page of history for each chain.

**Test.** The browser test "shows an account's assets, and their payments beside those of cash".
