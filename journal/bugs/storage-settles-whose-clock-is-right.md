# A needed slow clock kept the log behind, and a boot gave it a lost lead back (open)

**Found by** tests of the core. It is what three earlier fixes left open: for [a slow clock](slow-clock-stops-the-log.md), [two of them](pauses-sink-the-log.md) and [a lost lead](peers-restore-a-lost-lead.md).

**How it showed.** With two of seven clocks an hour slow and a third sequencer down, slots were dated an hour ago. A machine that booted beside fast clocks took the log from 18 s ahead back to 20.

**Cause.** A slow clock beside right ones gets the same messages from its peers as a right clock beside fast ones. We had concluded that no rule gets both right. That holds only
if a sequencer asks nobody else.

**The attempt (f5f937ec).** Whenever a sequencer asks its peers for their clocks, it asks storage too. It follows a time that a quorum of storage and f + 1 peers have all reached, and takes no peer's ceiling past what
a quorum of storage reads. Storage's word does not count while the node doubts a jump of its own clock. If storage is silent, the earlier rules hold.

Storage's word alone (not built) would mend every case, but its clocks could then move a log whose sequencers are all right.

**Its cost.** There is a new way to move the log ahead: fast clocks on 9 of 12 storage nodes and on 3 of 7 sequencers, where it took 5 sequencers. Before, one slow clock and two stopped
sequencers could make the time wrong. While clocks disagree, each sequencer asks each storage node four times a second.

**Why it was undone.** A test on real processes, with shifted clocks, found two new bugs. Beside three fast sequencers, a jump of storage's clocks for one second put the log a year ahead. And slow
clocks on storage voided the rule for one slow sequencer. A log that is behind recovers at once when the clocks are set, but a lead takes eight times as long to lose. So the old bug is the lesser one.
A further try would first need storage to doubt jumps of its own clocks.

**Tests.** Three in `internal/sequencer/wrongclocks_test.go` are expected to fail.
