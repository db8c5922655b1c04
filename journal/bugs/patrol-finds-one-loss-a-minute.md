# A lost archive was noticed at one segment a minute

**Found by** a test of storage.

**How it showed.** With its archive replaced by an empty folder, a node found one missing segment each minute, and
counted as holding the rest.

**Cause.** The patrol read one segment a minute whatever it found, and passed over an archive that did not answer.

**Fix.** It probes the last byte of one segment every 5 s, and of 64 after a start. A new loss starts a sweep of all.
`Archiver.Vouches` is false until the owner has been told of all that the sweep finds, and after 20 s without an answer.
Each loss raises the alarm once in a run.

**What lost.** A full sweep at every start would cost a request for each segment of all history. A sweep by listing is
cheaper for a bucket, but needs a second mechanism where listing is refused.

**Cost.** About 17,000 small requests a day for each node.

**Test.** `TestALostArchiveIsReportedWholeAndSoon`, `TestASilentArchiveIsNotVouchedFor`.
