# The explorer called a deciding leg late that never had to run

**Found by** a test of the explorer in a browser.

**How it showed.** After another leg's no, its track said "no verdict was logged in time".

**Cause.** That was the text for any leg without a verdict.

**Fix.** It is kept for timeouts. A deciding leg that is not the culprit "never had to run".

**Test.** The browser test "calls no deciding leg late that never had to run".
