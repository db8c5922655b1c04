# A give-up stopped a chain whose executors stood apart

**Found by** the simulator.

**How it showed.** After `loss give-up`, two executors stayed unready until the owner named a checkpoint. In other runs one stayed unready for 50 s.

**Cause.** A chain keeps the lost batches that a quorum has run. The give-up voids the state of one that ran further, and that can be one of the quorum.
The rest were then too few to sign a snapshot. As for the 50 s: a give-up restarts all executors, a restarted one forgets its offer, and its silence
passed for a slow link.

**Fix.**

- An executor that has lacked a batch for 8 s, plus what a snapshot would cost, takes a snapshot past it. It begins only once a quorum has signed
  the root, leaves the log its link, and drops the download if the batch comes.
- It saves that snapshot before it runs on. On real processes the first version lost it at the give-up, since the save waited for replayed slots that never became final.
- Executors sign old roots for each other from their history, since the one that ran on may have restarted.
- `loss give-up` and `loss submit` are refused until a quorum has a state that will stand, if the executors that answer can get there.
- A peer answers with an empty part for a snapshot that it no longer offers. Offers from inside a redo are passed over.

**Options that lost.** Signing old roots only after the give-up does not do: by then the one executor with the state has run on, and nobody can
sign its newer root. It would have to keep and serve a second state. The 50 s were first blamed on idle chains whose checkpoint lies inside the redo.
Having the root of the first slot after the redo signed was built, and changed nothing.

**Cost.** A give-up can wait some 15 s and a download. While storage is down, an executor may fetch a snapshot that it would not have needed.

**Left open.** If the executor that is behind is named as gone, or half of an even number ran further, the owner must still name a checkpoint, and the command says so.
`TestAChainGoesOnAfterAGiveUpThoughItsReplicasStoodApart` shows that, and is expected to fail. Of 220 seeds, four still miss `progress_returns`, each for a bundle
with a lying chain. In one more, the simulator compares a void checkpoint with its twin before that executor has heard of the give-up.

One more way was thought through, and not built. The keeper would save nothing after the give-up until a quorum has its root, and so go on offering the old state. But peers pass over roots from inside a redo,
so after an ordinary give-up an idle chain would never save, nor shelve its `own-` file. The voided executor would also have to vouch to itself, from a history that no state of its own confirms.

**Test.** `TestAReplicaPassesALostBatchBeforeItIsGivenUp` and `TestASnapshotWhosePeerHasRestartedIsNotWaitedFor` in `internal/executor`,
and `TestAFindingSaysWhoKeepsTheEffects` in `internal/audit`. `TestLostBatchesAreGivenUp` no longer tolerates a miss of `progress_returns`.
