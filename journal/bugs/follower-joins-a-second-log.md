# A follower joined a second log to the first

**Found by** a test of old and empty disks, past the bound on faults: all sequencers began again on empty disks.

**Cause.** A follower checked each header's proof, but never that it followed the one before.

**Fix.** It stops its node at a proven header of its last slot that differs, or of the next slot with another parent. Sequencers no longer begin a second log, so this is a
second guard, and only a partial one: a follower that has just started, or that skips empty slots, has nothing to compare.

**Cost.** One hash for a repeated slice.

**Test.** `TestAFollowerStopsAtASecondLog` in `internal/core/follower`.
