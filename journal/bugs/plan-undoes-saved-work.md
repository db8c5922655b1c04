# A plan undid work that another chain had saved

**Found by** a restore on real processes, in an earlier study. Its plan ended before one chain's lost batch, and undid 40 payments that all three executors of another had saved.

**Cause.** The planner chose between two losses by thresholds: 200 slots of another chain's work, or a lifetime of the waiting chain's own. The first was meant for slots in which earlier
bundles are only decided, but [work had come to mean batches alone](timer-spoils-a-restore.md), so it only hid real work. Each way of finding an end also set its own flag for "undoes work".
Where two found the same slot, the flags were merged with "and", which dropped the doubt of one. Work in the blocks past the last final one was not counted at all.

**Fix.** Finding ends and judging them are apart. `costs.of` gives every end two lists: the chains that have run a batch after it, and those that would wait. A plan takes the last end whose lists are empty.
If there is none, the command prints each end with its lists, and suggests none.

**Options that lost.**

- Dropping only the margin passed the script, but kept the lifetime and the flags.
- Not counting a waiting chain's own batches where they are lost in any case would leave fewer choices to the admins. But that chain's executors still have the effects, and a forfeit can keep those. The survey also lists only the first lost batches, so the answer would depend on that bound.

**Cost.** The admins choose more often: whenever a chain that has run a lost batch must go back past it, and whenever busy chains stop at different slots. One guessed end, before the last run of lost batches, is no longer offered, since it rested on a threshold too.

**Tests.** `cost_test.go` in `internal/tools/recovery`.
