# The explorer missed aborts

**Found by** a test of the explorer. An abort was not listed if 4,096 submissions ended before a page was opened.

**Cause.** The explorer copied aborts out of the gateway's ring only when it made a page.

**Fix.** The ring hands an abort that it overwrites to one of two small rings, and the copies are gone. That costs a comparison for each submission.

**Test.** `TestAnAbortedBundleOutlastsTheGatewaysMemory`, which now opens no page meanwhile.
