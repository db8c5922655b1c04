# A steady slow subscriber was dropped

**Found by** a test of EVM chains.

**How it showed.** A subscriber that took a log every 50 ms lost its socket after 5,250 of 40,001.

**Cause.** Each write had 30 s, and Linux wakes a writer only when a third of its buffer of megabytes is free.

**Fix.** A write that waits tries again each second, and so uses any room.

**Rejected.** No deadline at all would let dead subscribers keep old blocks in memory. `TCP_NOTSENT_LOWAT` needs the bare connection, which
the limit on connections wraps.

**Cost.** None. A reader so slow that its kernel opens no window in 30 s still looks dead.

**Tests.** `TestAWriteFailsOnlyIfItsReaderMakesNoRoom`.
