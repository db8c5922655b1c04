# A test of the transport read its counter too early

**Found by** CI, which failed in `TestAPeerThatDoesNotReadCostsMessagesButBlocksNobody` on a commit that had passed twice. Run alone on a
busy machine, it failed 7 of 220 times.

**Cause.** The test sends 160 MiB to a peer that does not read, and then at once expects the count of dropped bytes to be positive. But
`Do` returns when its event has run, which is before the turn writes, and frames wait while another goroutine has their connection. If the
forty sends outran that goroutine, nothing had been dropped yet. The transport was right.

**Fix.** The test waits for the count, as its neighbours do. It sends nothing more meanwhile, so it is as strict: the same 160 MiB must
overflow the queue, and no send may block.

**Lesson.** Two passes of CI say little about a test that fails once in thirty. Tests that use real time are now repeated on their own.
