# `plant` called a bug missed that the benchmark had caught

**Found by** [a sweep](../last-sweep-of-version-4.md), in 4 of 6 runs of `no-recoding-check`.

**How it showed.** The run failed, but not on `same_roots`.

**Cause.** The replicas did differ, as their logs showed. They noticed first and stopped, while the benchmark asks for roots only every 2 s. It listed them among its failures, which `plant` did not read.

**Fix.** An executor that stops because it differs from its peers counts as `same_roots`.

**What lost.** Earlier tries made the lie stronger, which only stops the replicas sooner.

**Cost.** None.

**Test.** `harborline-sim plant no-recoding-check`, which CI does not run. Its run on processes caught the bug 3 times of 3.
