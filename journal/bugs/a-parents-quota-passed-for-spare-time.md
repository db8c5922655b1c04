# A quota on a parent control group passed for spare time

**Found by** a review of what nodes assume of the kernel, by reading.

**How it showed.** Under a systemd slice with a limit on processor time, an executor would take the machine for idle, and spend time on shorter waits that it did not have.

**Cause.** It read `nr_throttled` of its own group, which counts only the pauses for that group's quota.

**Fix.** It adds those of all the groups above, which the limit on memory already walked. Both now use `system.ControlGroups`. That costs one more read for each level, a few times a second.

**Test.** `TestTheQuotaOfAParentGroupCounts`, on made-up files. It needs the new function, so it was not seen to fail before. No real slice was tried.
