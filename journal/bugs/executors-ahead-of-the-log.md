# Executors went on from a state that was not of a restored log

**Found by** a test of deployments, which restored all sequencers and storage nodes from a backup and left the executors
their newer disks. That is past the fault bound, but it is what a recovery from a disaster looks like.

**How it showed.** Once the log had passed their slot, the executors were ready. A verified read showed a payment that
the log lacked, and new payments were confirmed on that state. Then the chain lagged for good, with no warning.

**Cause.** A checkpoint names its slot but not its block, and the follower goes on after that slot in whatever log it is given.

**Fix.** `run.Lineage`. A chain's state has always held the time of its last slice, and a log that goes on from a backup gives its slots
other times. Until the state is checked the executor runs nothing, is not ready, and tells gateways and peers nothing of it.

- At a start it asks all sequencers for its checkpoint's slot. That is the last slice, or names it. The times must match.
- The first delivery names that slice's slot too, and needs no archive. If it is not past the state's last confirmed report, the log
  lacks what the executor ran. A restored log of a quiet chain shows in this way.
- If the slot fits and no sequencer gives the slice within a second, the executor goes on, and asks again every 10 s. It fits if it is
  the checkpoint's own, or lies between the checkpoint and the last report of a state with no work open.
- A peer's snapshot replaces the state, and ends the check.
- A slot that is dated after a later slot shows a restored log that is still behind. The clock's probes bring those.

It stops with `ErrOtherLog`, and only on a final slot's proof.

**The first attempt was undone.** It always waited for the slice itself, so a quiet chain's restart waited for archives that were down.
It asked only after the first delivery, which may never come while the log stands, and comes late when most sequencers are down.
`internal/testing/fixture` asks for roots with one sequencer running, and failed 4 times in 10 (not measured again). The answer also reached the clock as a
probe's, so an executor that was behind could count as ready. Each of the three has a test.

| rejected | why |
|---|---|
| a block's hash in each checkpoint | it says nothing of released folders, and is not covered by the root of a peer's snapshot |
| the chain's last basis, from the sequencers' newest state | it is a block's hash, which no checkpoint has. It moves on with the next call, and no header proves it |
| rebuilding unasked | it would erase the last copy of the lost outcomes, also when the sequencers were merely started on the wrong disks |

**Cost.** A start takes up to two more round trips, or a second if the last slice is in archives that are down. An executor that starts while no
sequencer answers serves no lookups, roots or snapshots until one does.
**What it does not see.** If the restored log has a slice in the few slots that fit, and no sequencer can give it, the executor answers until
one can. Running executors, storage nodes and gateways are [checked by their followers](nodes-ahead-of-a-restored-log.md), and so is the registry.

**Two regressions,** found by a test of this fix.

- A suspended chain's executor waited for the archive. The log admits none of its reports, so its timers never end and it never fitted. A state now also
  fits if the slice is within a deadline of its last work or report. A slice before its last work stops it, which the last report alone did not show.
- A restarted executor answers no lookups while no sequencer is up. That stays. It cannot tell sequencers that are down from restored ones that only
  the gateways reach, and a restore is when executors start with newer disks. A gateway's word does not help: one that has followed the log since before
  the checkpoint may have been left running, and be cut off too. The questions wait, and are answered within 0.3 s of the first sequencer's return.

**Tests.** `internal/executor/restored_log_test.go`.
The stand-in sequencers of `TestSafetyAnHonestExecutorNeverSignsTheAbsenceOfACommittedID` finalized
one slot with several times, which the check took for two logs. They give each slot one time, and answer with the slot that is asked for.
