# An account's page left out assets

**Found by** two tests of the explorer in a browser.

**How it showed.** An account that had been paid in an asset showed a balance of 0 on every chain. After the first fix, the asset's row vanished once the
account had 100 later outcomes, or 16 later assets.

**Cause.** No chain lists an account's assets. The page first asked only the queries that take just an account, and then looked at one page of history.

**Fix.** The gateway searches the account's whole history, which executors index by account, and keeps two cursors so that it reads each outcome once. A refresh
reads at most 8 listings each way, and the page warns until the search has ended. An index in each chain's state was rejected: it would add a write to
payments, and would lack all holdings from before it. On a local network, 2,660 outcomes took 4 refreshes, of at most 220 ms each.

**Test.** `TestAnAssetIsFoundHoweverLongTheHistory`, and the browser test "shows every asset of an account with many, and with a long history".
