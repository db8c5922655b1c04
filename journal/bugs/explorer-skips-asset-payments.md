# The explorer left out payments of assets

**Found by** a test of the explorer in a browser.

**How it showed.** A leg with a `transfer` and an `asset_transfer` listed one payment. An asset's payment across chains read as two.

**Cause.** Only the events and arguments of cash were taken for payments.

**Fix.** Those of assets are too, and a send pairs only with a receive of the same asset.

**Test.** The browser test "shows an account's assets, and their payments beside those of cash".
