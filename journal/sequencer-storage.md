# What a sequencer stores, and how it starts

**Problem.** At peak about half of a block would be signatures (estimated: 6 certificates of 9 and 20 reports of 2,
6 KB a slot), seven nodes store it, and start-up must not grow with the log.

**Choices.** None of the rejected options was built.
- The body leaves out receipts and report signatures. They travel in the proposal only, and the notarizing quorum
  vouches for them afterwards. Catching up then checks 5 signatures a slot instead of about 100. The receipts'
  signers stay, at a byte each, because a storage node needs them to notice an old disk.
- Two logs. The journal takes one record for each vote, with the blocks and decisions behind it, so a vote costs one
  fsync. Slots go to a second log 64 at a time, off the path of consensus, and the journal is cut behind them. In one
  log, votes would have stayed for ever, or needed compaction.
- Each page of 64 slots starts with the ledger's state, and slices and proofs are derived again on reading. Stored
  slices would repeat each verdict for every chain that it names.
- The index is a flat file of 8 bytes a page. Pebble would have cost memory and goroutines for one integer key.

**The start rule** needs no record of its own of where signing may resume. Nothing is signed at or below the highest
finalized view, and once the nonce's block is final that view is past every earlier vote. Whether the disk is trusted
is in every journal record; otherwise a wiped node would pass for a sound one after a second restart.

**What failed.** Slots fetched from peers first went only to the store's open page, which is in memory. Seed 782 of
the random schedules wiped a block's voters in turn and then cut all power, and the final block was gone everywhere.
Fetched slots that are not yet stored now go to the journal when catching up ends, and only then is the node ready.

**Checks.** The random schedules have twins, wiped and old disks, power cuts, one-way partitions and loss. Of five
planted bugs, the tests caught four: a vote sent before its fsync, finalize after nullify, no start rule, and votes
not restored. They missed a vote for a block that skips a notarized parent, which now has a test of its own.
