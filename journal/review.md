# Reviews of safety

## The protocol changes that were made side by side

Each change was read against the promises and the fault model, and against the others, by looking for a schedule that
breaks it. Three flaws were found. The rest of this is argument, not test.

### Voting ahead let two liars stop the log

Two liars withhold their votes, and one shows a valid block to four of the five others. The four vote for it, and for a
term's worth of descendants. None gets a fifth vote, so all those views are nullified, and the next fresh view can be
the liar's again. Penalties do not help, since a leader whose proposal is there already is not skipped. The random
storms never did this; `TestBaitedVotesAheadCannotStopTheLog` does, and saw no slot in 60 simulated seconds. It
concerns only sequencers that are further apart than a slot interval.

- Voting ahead only after a notarized view fails: the second liar supplies one that is never finalized.
- Voting ahead only after a finalization fails too: the log then moves, but by the liars' blocks alone.
- A pause for those who were fooled fails, since one victim at a time is enough and the liars can take them in turn.
- Chosen: nobody votes ahead while more than f+1 of the last n terms' views were nullified. All see those decisions, and
  one crash of f nodes stays within the allowance. The test then has a slot after 12 views. Liars can still hold a wide
  network to one slot a round trip.

### A replay under changed code could rewrite final outcomes

Replicas compare roots only with each other, and a transaction leaves no verdict in the log. So three replicas that
restarted under changed code agreed on another past, and signed it.

A report now carries 8 bytes of the resolution digest, which now also covers every write and the first state's root.
The state root itself would have made reports wait for the tree. That alone leaves a gap between running a slot and
reading its report, so after a start a slot is sealed only once its report has matched, or the log has been read to
its end. Results, reads, signed roots and checkpoints all wait for sealing, so one rule covers them, and the right
program finds a sound disk.

Not covered: calls that ran after the chain's last admitted report, and some 20,000 calls between two reports, at which
the sealer's backlog forces it on. A query that changes its meaning is not detected either.

### Anyone could stop a chain with a query that loops

Small rounds of queries ran among the events, and larger ones kept the state still until they ended. All now run in
Works, behind a lock through which a watchdog cuts one off from the state. Its goroutine cannot be ended, so queries of
that name are refused while it runs. Ending the process instead would have let any reader keep a chain restarting.
The cost is one Work for each small round; it was not measured.

### What held

- **Voting ahead, safety.** Call a block supported if n-2f honest nodes voted for it. A view has at most one, and a
  supported block's parent is supported, or notarized with the views between nullified.
- **With a lost disk.** The view that finalizes the nonce was undecided at the start, so an earlier life's votes past it
  are for blocks that cannot be notarized. How long a node abstains depends on the distance that it measures now, so
  it may sign a second such vote. That is harmless, but is no proof of lying.
- **Hand-overs and the read barrier.** A nonce cannot become final in an epoch that an earlier life had left. A round of
  the barrier counts only within the epoch of the newest slot, and a filler's view is past that of the hand-over.
- **MACs.** A pair's secret has no direction, but no role checks a kind of digest that it also makes. Leaders and
  gateways check signatures, and a slice that is handed to a client or teaches the registry is checked by them too.
- **Shared checks.** A section's root fixes its length and its data shards, so its bytes under any coding.
- **Groups on a key.** Every prefix of every order is tried, and a failed `Take` fails its call, so a rerun cannot take
  a path that the trial did not.
- **Inferred aborts.** A commit needs every chain's yes, in slices that the inquest reads without a gap.

## Running ahead, disks, links and proofs

Read: the executor (`ahead`, `run`, `ingest`, `standby`, `query`, `recovery`, `checkpoint`, `history`), `follower`, the
pool, the ledger, the fork in `resolve`, `disklog`, `durable`, `host`, `socket`, `transport`, `stripe`, the stream's
socket, `proof` and its TypeScript twin, the switch of the rules, outcomes that are signed ahead, and how open amounts
are counted. Not read: consensus, the storage node, and the rest of `resolve`. What is said of the kernel and of
`crypto/tls` below comes from knowing their documented behaviour, and was not tried unless a test is named.

| finding | fix | test |
|---|---|---|
| Both clients took any topic's slice for a fetch. A chain's slice lists only that chain's section. So a lying gateway could shorten a fetched batch, have saved data denied, and put an empty section in the cache that proofs of aborts read | only the overview counts | `TestAChainsSliceCannotHideTheRestOfABatch`, and a liar in the TypeScript tests |
| A connection that filled the read buffer got a further event in each turn. One peer's share of a turn grew without bound: 7 MB in a short test, where 1 was meant | one read a turn | `TestAPeerThatFloodsGetsOneReadInATurn` |
| TLS answers a request for a new key by itself, and those answers passed by the bound on a link's queue | the link is dropped | `TestWhatTLSWritesByItselfIsBounded`, which sends no real request |
| A lying sequencer could make each follower that runs ahead keep 64 hints of 32 MiB | a hint has at most 1 MiB | `TestAProposedSliceThatIsTooLargeIsNotKept` |
| An idle executor took 3 s to notice that its source had died or restarted, unless a push came. With two such replicas a report missed the log: 2 seeds in some 3,000 | sequencers hurry a chain whose report is a quarter of its age late | `TestAnIdleExecutorThatIsCalledOnFindsTheLogAtOnce`, `TestOnlyAChainThatOwesAnOldReportIsHurried` |
| A new source that brought only old slices left an idle executor unready | a slice that comes late makes it expect a newer one | `TestANewSourceThatBringsOnlyOldSlicesLeavesAnExecutorReady` |
| The simulator's audit opened checkpoints on the live disk, which synced the folder and deleted files | it reads what a power cut would leave | |
| The checker excused a late answer for any stall of its process, even one in which the client library computed | its own CPU time counts | `starvation.test.ts` |

For the lost source, a gateway's poll was the only call there was. It comes after a second for a chain that lags, and
says nothing of a copy. A notice from a restarted sequencer would not cover one that stays down. The late slice is
judged by the executor's corrected clock and not in the follower, where a clock that is ahead would ask for every slot.

### What the sweeps found

Executors adopted almost no snapshot in the simulator, and now adopt one in about every fifth seed. Rare failures of
progress were sought with a patience of 12 or 14 s in place of 20, and with builds that draw more liars or clock jumps.

| seed | what went wrong | test |
|---|---|---|
| 7,400,905 | A migration before a chain's first slice changed its root while it had no time. History takes that for a chain that has run nothing, so after a snapshot it listed wrong roots | `TestAMigrationBeforeAnySliceGivesTheChainATime` |
| 7,400,892 | Only a prompt commit raised a gateway's pace of holds from one, so bundles that failed by themselves drained in single file | `TestBundlesThatFailByThemselvesDoNotStayInSingleFile` |
| 7,502,052 | The log's time leapt by over a lifetime, and gateways then tried no proof of expiry. The bound is now on the slices read | `TestTheLogProvesAnExpiryThatIsLongAgoButFewSlicesBack` |
| 9,100,975 | Sequencers that had built on a dropped block dated hours ahead kept that time, and lost their views | `TestADroppedBlockFromTheFutureDoesNotKeepTheClockThere` |
| 33, with signatures | A gateway panicked: it cleared the leg of a transaction that had ended, while an abandoned batch was still being coded from it | `TestCodingKeepsTheLegsThatTheirOwnerClears` |
| 9,001,965 | The lying executor panicked on a snapshot's empty marker | |

Three checks were wrong, and allow more than before in just these cases:

- `progress_returns` counted from the storm's end, while sequencers rightly doubt a clock's step back for up to a minute
  (7,501,307 and 9,101,437). It now counts from when they agree and are not behind, and never waits past that minute.
- It also failed a queue for a hot key that was long but moving (7,501,542). A refused bundle's time now runs from when
  another last left that queue.
- `log_rules` did not add a new skew to a jump that a sequencer still doubted (9,200,239).

### What held

- **The basis is as strong as a running digest.** A follower takes only hints that link by hash to a final header, and
  whose slices are in their headers. So one block's hash fixes every slice, time and flag before it. The ledger refutes
  a timer's report if a later slice or an amendment was hidden, since the last block or the count then differs. A fork
  ends when the node learns of an amendment, when a final slice was not shown to it, and when the replica is replaced.
- **Outcomes signed ahead** need the final header of their own block, in the gateway and in both clients.
- **The two cursors.** The fork only reads the replica. It is lent copies of the entries, and calls get copies of messages.
- **A dropped block.** Shares are kept by slot and basis, and the final basis has room of its own.
- **Direct writes.** A group is one `RWF_DSYNC` write over synced, prepared blocks. A short or refused write is made
  again by a thread, any other error fails the log, and the host waits for the kernel before the log is closed.
- **Checkpoints and history.** Records are synced before the checkpoint that passes them, a loaded state must give its
  root, and all that is lost becomes a gap in which no id is denied.
- **Epoll.** A short read ends a turn's reading only while no end of the stream was announced, as epoll(7) allows.
- **The checker's discount** never excused an answer that waited for the dead chain: it must still come before that is back.

### Left open

- The catalog of archived segments adds an entry to a block that has earlier ones. A power cut that ruins this block
  makes the node fetch up to 256 segments' records from its peers.
- A seed once broke `true_answers` on a branch, and its cause is still unknown. Reading found no way to a false belief.
  The check would fail wrongly if a gateway answered in the first moments of the calm with a header over a minute old.

## Outcomes signed ahead, open amounts, migrations and history

Read: attestations from the fork to both clients, the follower's hints, open amounts in `wire`, `app`, `resolve`, `bank` and
both examples, migrations, the key agent, the pace of holds, listings from the index to both clients, storage groups in the
registry and the pool, the sequencers' and clients' clocks, and the transport's handover. Not read: the storage node's side
of an added group, the index's merges, `apptest` and the explorer. No flaw was found that breaks a final outcome or loses value.

| finding | fix | test |
|---|---|---|
| Callers of one hot key had the gateway refuse other callers' bundles on that chain | a pace for each caller | `TestCallersThatOverfillAHotKeyDoNotSlowAnothersBundles` |
| A few callers could fill the queue for holds to its hard bound, which then refused everyone | the bound is only for those that wait | `TestOthersFullQueuesRefuseNoBundleThatNeedNotWait` |
| A link whose striping had just ended could be lent twice. If it closed meanwhile, so did its descriptor twice, which another file may have taken | a lent connection is passed over | `TestAConnectionIsLentOnlyOnce` |
| `keys lock` said "Locked." and left running the agents of keys that were deleted, or in another folder | it goes by the sockets | `TestAnUnlockedKeySignsWithoutItsPassphrase` |

### One pace for all callers let a hot key slow its neighbours

A chain had one limit on bundles in flight. Each late commit took a half from it, and each prompt one added one. Callers took
turns, so three on a hot key outvoted one that used only a counter. In simulated time, 1,000 bundles a second went to the hot
key, and as many came from the neighbour.

| callers on the hot key | the neighbour's 2,000, with one pace | with a pace each | the hot key's 3,000, with a pace each |
|---|---|---|---|
| 1 | all commit | all commit within 42 ms | 603 refused, none aborts |
| 3 | 1,354 refused | the same | 715 refused, none aborts |
| 8 | 1,768 refused | the same | 650 refused, none aborts |
| 32 | 1,945 refused | the same | 608 refused, none aborts |
| 200 | not run | the same | 1,105 abort as `busy` |

A gateway cannot tell a bundle's keys, so any shared limit has this fault. A pace for each caller needs no turns either. Its
price is the last row: more callers than a key's queue has places abort there, as they did with no pace. Those do share a key.
The shared pace is in the commit "Have bundles that may hold a hot key wait before they are saved".

### What held

This is argument, not test.

- **Signed ahead.** A hint is taken only with the registry that the executor knows, and linked by hash to a final header. So
  what an honest executor signs for a block is true if that block is final. Gateway and clients compare the final header's slot
  and hash, check it by that slot's sequencers, and count only current executors. Nothing is delivered, or taken for saved, before.
- **Open amounts.** Every chain takes a setter's first verdict, and judges it by the signed header, as both clients' proofs from
  the log do. A counter's true path lies between the two extremes that were reserved, since `Scale` is monotonic even where it
  saturates. A first run that could have seen the value has failed, so the run at the commit takes the same path. Neither a
  setter nor such a leg gets into a group. The values are in snapshots and the digest.
- **Migrations** start their steps only when nothing that has run can commit, and no call starts until they end. The list of
  keys can be rebuilt, since adding to it fails alike on a restored replica. A fork that would need the list ends.
- **Listings** are bound to the question, to a recent final header and to the newest slot that the client knew. Only a page in the
  cursor's own slot is passed at no cost, and a cursor's slot is clamped before it becomes a key.
- **Storage groups.** A batch's coding must be its gateway's before anything is looked up by its group.
- **A log that is ahead.** A sequencer's reading is never below its own clock, so nothing that has expired runs. Clients take a
  later time only from a proven header.
- **The handover.** The loop neither reads, writes nor closes a lent connection, and its descriptor stays open until it is back.

### Left open

- An outcome that was signed ahead rests on its slot's sequencers too, as a proof from the log does. Five keys of one epoch, even
  retired ones, could pass a dropped block for final.
- The note of what was signed ahead has one entry a slot. A lying source can have it overwritten by another block's. That matters
  only if the executor then dies, and restarts under changed code, before it has run the slot.
- A leg that sends a whole balance reads it, so anyone's open payment to that account can make it wait, or abort.
- `lend` cannot cap a loan's upper bound, so a false appraisal holds that much of its cash for a round, as a plain one would.
- A migration lists its table on the loop, for about a second at 5 million keys (not measured here).
