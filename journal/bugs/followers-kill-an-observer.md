# Followers of one large slot ended an observer

**Found by** a test of observers, on real processes.

**How it showed.** With 200 followers of changes and slots that wrote 8 MB each, an observer with 2 GiB ran out of memory.

**Cause.** Each follower read a slot's whole record into memory of its own, and kept it until the last message was taken. Only messages counted for its caller.

**Fix.** A follower checks a record's sum in passing, and then reads it in parts of 128 KiB, or of one larger change. Only as many followers as there are cores make a message at once.

**What lost,** by reasoning. Sharing records bounds nothing for followers at different slots. Charging whole records would refuse followers that keep up, or let slow ones hold up the rest.

**Cost.** A record is read twice, as a rule from the kernel's cache. A follower whose file is dropped in the middle of a record takes the whole state one record sooner.

**Test.** `TestAReaderHoldsLittleOfALargeRecord`.
