# Executors went on from a state that was not of a restored log

**Found by** a test of deployments, which restored all sequencers and storage nodes from a backup and left the executors
their newer disks. That is past the fault bound, but it is what a recovery from a disaster looks like.

**How it showed.** Once the log had passed their slot, the executors were ready. A verified read showed a payment that
the log lacked, and new payments were confirmed on that state. Then the chain lagged for good, with no warning.

**Cause.** A checkpoint names its slot but not its block, and the follower goes on after that slot in whatever log it is given.

**Fix.** `run.Lineage`. A chain's state has always held the time of the last slot with a slice for it, and a log that
goes on from a backup gives its slots other times.

- After a start, the first delivery names the log's last slice up to the checkpoint. The executor asks all sequencers for
  that slot and compares the times. Until they match it runs nothing, is not ready, and tells gateways and peers nothing
  of its state. So it cannot outvote an emptied peer either, or give it a snapshot.
- Each later delivery must name the slice before it, which catches executors that ran through the restore.
- A slot that is dated after a later slot shows a restored log that is still behind. The clock's probes bring those.

It stops with `ErrOtherLog`, and only on a final slot's proof. Silence, old slots and forgeries make it wait.

**Options that lost.** A block's hash in each checkpoint changes the format, says nothing of released folders, and is not
covered by the root of a peer's snapshot. Rebuilding unasked would erase the last copy of the lost outcomes, also when
the sequencers were merely started on the wrong disks.

**Cost.** A start takes one more round trip to a sequencer. An executor that starts while no sequencer answers serves no
lookups, roots or snapshots until one does. If its chain has been idle for so long that every sequencer has archived its
last slice, it waits for one of their archives. It goes on by itself in both cases.

**What it does not see.** An executor that runs through the restore answers until a probe or a delivery shows it, and
misses it if neither does before the new log has passed its slot with a last slice in the same slot as the old one. A
lost change of the registry, with no slice of the chain after the backup, is not noticed. Storage nodes have no such check.

**Tests.** `TestExecutorsThatAreAheadOfARestoredLogStop` and `TestASoundExecutorWaitsForTheProofOfItsLastSlice`. The stand-in
sequencers of `TestSafetyAnHonestExecutorNeverSignsTheAbsenceOfACommittedID` finalized one slot with several times, which
the check took for two logs. They give each slot one time, and answer with the slot that is asked for.

**A new bug that this brings.** A test of the fix, on processes, restarted a quiet chain's executors while all the sequencers' archives
were down. They stayed unready until an archive was back, and without the fix were ready at once. The fix stays: the old bug is a wrong
answer, and this is a wait that ends by itself. Going on after a timeout lost, since the wrong answer would be back for as long.
`TestAQuietChainRestartsWhileItsLastSliceCannotBeHad` is expected to fail.
