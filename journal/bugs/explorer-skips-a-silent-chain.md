# "Older" skipped a silent chain's outcomes

**Found by** a test of the explorer in a browser. With one chain paused for one page, 155 of 240 outcomes appeared.

**Cause.** All chains shared one cursor, which moved on past a chain that had not answered.

**Fix.** The link keeps a cursor for each chain that is owed pages, until that has caught up. Holding all pages back for a silent chain was rejected, since
one dead chain would then hide all others.

**Test.** `TestPagesMakeUpForAChainThatWasSilent`, and the browser test "makes up for the pages that a silent chain was left out of".
