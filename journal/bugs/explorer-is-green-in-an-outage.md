# An account's page was green during an outage

**Found by** a test of the explorer in a browser.

**How it showed.** With four storage nodes paused, it said "live".

**Cause.** A page without the overview's verdict counted as serving.

**Fix.** Every live page takes the verdict, at the cost of one more request, whose answer all pages share.

**Test.** The browser test "gives the verdict of status while storage lacks its quorum".
