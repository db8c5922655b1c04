# Executors went on from a state that was not of a restored log (open)

**Found by** a test of deployments, which restored all sequencers and storage nodes from a backup and left the executors
their newer disks. That is past the fault bound, but it is what a recovery from a disaster looks like.

**How it showed.** Once the log had passed their slot, the executors were ready. A verified read showed a payment that
the log lacked, and new payments were confirmed on that state. Then the chain lagged for good, with no warning.

**Cause.** A checkpoint names its slot but not its block, and the follower goes on after that slot in whatever log it is given.

**The attempt, which was undone.** It is the commit "Stop an executor whose state is not of the log", with `run.Lineage`. A chain's state has always held the time of the last slot with a slice for it, and a log that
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

**Why it was undone.** A test of it, on processes, restarted a quiet chain's executors while all the sequencers' archives were
down. They stayed unready and silent until an archive was back, and without the change were ready at once. It also read, and did
not stage, that the answer to the check reaches the clock as a probe's, so that an executor which is behind might count as ready. So
it broke a promise under an ordinary fault, to mend a case past the fault bound. The first judgement was to keep it, since a wait
is better than a wrong answer. That weighed the two as if they were equally within the promises.

**What to try next.** A proof that needs no archive, such as the chain's last basis, which each sequencer's newest state has.

**Tests.** `TestExecutorsThatAreAheadOfARestoredLogAreNotReady` is expected to fail. `TestAQuietChainRestartsWhileItsLastSliceCannotBeHad`
holds the next attempt to the promise that this one broke.
