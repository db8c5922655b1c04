# Timeouts, skipping and pace in Simplex

**Problem.** Slots come every 10 ms, and a dead leader's turn comes every 70 ms. The longest gap must stay under
250 ms with two dead, links may have 80 ms round trips, and a busy disk must not look like a dead leader.

**What we built.**
- A proposal is not signed, so it leaves before any fsync. The wait for a leader then has no disk in it.
- That wait is 36 ms ([at first 50](sequencer-cpu.md)) plus twice the median length of the last 15 views.
  We chose the median over a mean with a
  variance term because two slow leaders in seven can push a mean up without limit (reasoned, not measured).
- A member with no vote for three views and one timeout is skipped at once, and is taken back with its next vote.
  One that votes but proposes late or never is skipped for 0.5 s, doubling to 16 s. At most f are skipped.
- A block that is under half an interval late keeps the time at which it was due, so the round's latency does not
  add up: the simulator counts 200 +/- 1 slots in 2 s.
- Decisions are fetched when missed. Broadcasting them, as Commonware does, would add 84 messages to a view's 90.

**Figures.** Real processes, `leader-changes-small.toml`, on a machine with a load average of 160: the longest slot
gap was 88 ms. Simulator, two adjacent leaders killed at once: under 150 ms, and under 20 ms afterwards.

**Wrong guess.** The wait for a notarization first ran from the moment that the node's own vote was on disk. With
disks of up to 120 ms that gave a false timeout, since one node's disk can be quick while the others are slow. It now
runs from the last vote that arrived, and the same test sees none.

**Left open.** On an idle network, a gateway that sends a certificate to all but the leader makes that leader time
out. It costs one view. Relaying certificates would close that.

**A second false timeout.** The test of busy disks passed with its one seed, and failed with 4 of 40 others. A node timed
out while its own check of the proposal was still running, or before the median had followed the disks. It now waits for
its check, and longer after a view in which votes were slow: 0 of 60 seeds fail. [regions.md](regions.md) has the timing
for long links.
