# A test of unread refusals failed on a busy machine

**Found by** a run of CI beside other load.

**How it showed.** `TestUnreadRefusalsAreBounded` took 95 s under the race detector, and its connections were never closed.

**Cause.** It took each open connection for 1,000 kept replies. But the first replies had run out of time before the last were made, so the bound was never reached and nothing had to be closed. That is reasoned from the timeout, and from the test's length.

**Fix.** The test counts the replies that are neither reset nor cut off. The bound and the wait are the same.

**Cost.** None.

**Test.** The same test, which still fails without the bound.
