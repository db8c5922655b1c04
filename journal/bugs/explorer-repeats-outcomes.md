# The explorer showed outcomes on several pages

**Found by** a test of the explorer in a browser.

**How it showed.** Paging back through an account's history gave some outcomes on two to four pages.

**Cause.** Each page previewed the next outcome of every other chain as a row. A page could also end between a bundle's legs.

**Fix.** The preview is a link with a date. A page that would end inside a slot of several chains leaves that slot to the next page, unless it has no other.

**Test.** The browser test "shows what an account received, in pages", and `TestNoBundleIsOnTwoPages`.
