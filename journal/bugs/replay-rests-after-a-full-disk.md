# A replay that found no room left its gap for ten minutes

**Found by** a test of execution, once.

**How it showed.** The disk was full for a moment as three executors began to replay their history. Five minutes later
each still had its gap.

**Cause.** Every failed replay was followed by the rest that suits a wrong program.

**Fix.** After a lack of room or descriptors the rest is 10 s.

**Test.** `TestAReplayThatFoundNoRoomIsSoonTriedAgain`.
