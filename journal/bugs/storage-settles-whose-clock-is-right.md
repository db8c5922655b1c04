# A needed slow clock kept the log behind, and a boot gave it a lost lead back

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

**It is now a limit.** Two slow clocks of seven beside a stopped sequencer are three faults. The same messages reach them if they are right and the others are fast, so any rule is wrong in one of the two.
Any further witness only adds clocks that can be wrong. But a gateway may use one, since its mistake is a refusal, which ends by itself, and never a lead.

So a gateway refuses calls while slots arrive 3 s old, both by its own clock and by those of a quorum of its storage group.

| rejected (reasoned) | why |
|---|---|
| refuse whenever the gateway is not ready | its own fast clock would close it, and so would a log that only stands for 3 s, whose calls now wait and commit |
| believe f + 1 storage nodes | they may share the gateway's machine and its clock |

**Cost.** If all clocks jump ahead together, calls are refused for as long as the sequencers doubt the jump, which is 5 s to a minute. Until two such slots have come, calls are still taken.

**Tests.** Three in `internal/sequencer/wrongclocks_test.go` hold what the time does. `internal/gateway/ready_test.go` has the refusal, and the cases in which there must be none.
