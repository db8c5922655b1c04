# Trains: propose on a hint, vote on the proof

A bundle's p99 halves under a light load and falls by a third at half of the peak. At the peak it did not fall in the runs below. [A lead that lasts](lasting-leader.md) has the part across regions,
and [What remains](#what-remains) has what is not done.

## The problem

A bundle with a deciding leg took 20 messages and 8 syncs in a row. Each of its three slots waited for a fixed beat of 16 ms, and for two rounds of votes.
An earlier study counted these steps, from the client and back, and prototyped the design:

| messages; syncs | transaction | bundle | with a deciding leg |
|---|---|---|---|
| a fixed beat | 10; 4 | 15; 6 | 20; 8 |
| trains | 8; 3 | 10; 2 | 13; 2 |
| the floor, with two rounds of votes | 6; 3 | 8; 2 | 9; 2 |

It estimated the floor under a light load at 6 ms. At the peak, work sets the floor: executors use 140 ms of processor time in each beat.

## The design as built

docs/internals/architecture.md has the outline. The parts are:

| part | where | what it replaces |
|---|---|---|
| Blocks leave when the expected batches or verdicts have come, or after 3/8 of a beat | consensus/trains.go | the grace and its shares, `batch_slots` |
| Silent backing, and one vote that waits for the certificates | consensus/backing.go, pool/announced.go | a vote for each block |
| A doubt of 250 ms after a false hint, which doubles up to 64 s | consensus/doubts.go | |
| Sequencers own the beat, and send it to followers as `wire.Pace` | consensus/beat.go, follower/pace.go | the estimates in gateways, storage and executors, and the stretch |
| Gateways seal on a grid, by the leaders' clocks | batching/grid.go | aiming at a proposal |
| Executors say whether they have time to spare. If most have not, trains are **thrifty**: no hints, and nothing runs twice | cputime, consensus/beat.go | `run_ahead` |
| Once a bundle has been open for 6 slots, later slots are spaced to repay the time that trains have saved | ledger/bundles.go | |

The last keeps deadlines, which count slots, as long in time as before with an unchanged genesis. It is a leader's policy, and no rule of the log.
A train's slots also share one note on an executor's disk, and a block passes over a successor that is silent.

**A later block's body lists a hinted batch's signers** (ledger/signers.go, pool/signers.go). Installed clients decode every slice, but no body. The first build listed them nowhere, and a storage node with
an old disk then looked as if it had only missed batches. The choices were:

- **No rule demands a list, and the ledger's state keeps none.** A crash of all sequencers can take a certificate with it, and a demand would then stop the log. A list is true if its signatures hold, so voters need no state to check it.
- **Only a coming leader checks the signatures,** once the batch is final. A voter with the same certificate checks nothing. No block waits for a list.
- **Storage reads the blocks,** and only when it lacks a hinted batch that it may have signed for. A leaf of its own would have changed the tree's size under installed clients. A second level in the body's digest would have needed a new message.

The guard on replacements and the audit [read the lists too](bugs/audit-passes-unlisted-signers.md). The audit of 0.5.0 rejects a hinted batch.

## Why it is safe

1. **A vote spends its own view and every earlier one.** A key backs nothing new at or below the highest view that it has voted in. So whoever votes for a train's last block votes for no rival of the
   blocks that it backed on the way, just as if it had voted for each. The argument for voting ahead (consensus/ahead.go) then holds unchanged.
2. **That follows from the one vote alone.** It holds after a restart, and when a peer brings the vote back to a node that has lost its disk. What is only backed may be forgotten.
3. **Data is certified before its order is final.** Each honest member of a notarization's quorum holds a certificate for every batch and a quorum for every report of the blocks that it backed, and saw the parent of the first of them notarized.
4. **Only speed depends on hints.** Nothing in wire/message_trains.go is signed, and any of it may be false. A report from a block that was run ahead counts only on that block.
5. **A train that stalls comes apart.** A sequencer reveals its vote for an earlier block when a peer votes for that block, or on a timeout.
6. **One vote abandons the views that were spent on a failed block.** Its signer finalizes none of them, and its run begins no later than the signer's current view.

The prototype wrote the silent votes to disk with the one that was sent. That has a hole: a node that loses its disk gets back from its peers only what it sent, and could then vote for a rival in a silent view. Rule 1 closes it.

`scripts/model-trains` models rules 1 to 3 and 5. They held in 2,000 random schedules and in an exhaustive search of 1,090,126 states. Its three planted faults were caught in 319, 341 and 301 of 500 schedules.
A fourth, a run that skips a view, was never caught: rule 1 makes it safe. The model has no change of committee and no recovery.
A second model has rule 6 after a lost disk: all 21,055 cases hold, and some break if each view has a vote of its own.
The simulator has the check `votes_on_proofs`, checks that spent and abandoned views stay so, and a gateway, a sequencer and executors that give false hints. plant/trains.toml has a planted bug for each rule.
500 seeds missed the one in rule 1, which needs a restart after a train's vote and then a rival for a silent view. A test now stages just that. [A review](trains-review.md) covers rules 1 to 5.

### The double vote

`TestRandomSchedules/8` had once shown a double vote, and the test was then made to excuse a wiped node everywhere. That seed no longer shows it, at any commit that was tried. With the excuse as narrow as before,
1,500 seeds fail 5 times, and 2 times without trains. Four of the five were traced. In each, a node was wiped while too few signed, so it joined by the fallback, and its vote had reached no peer that still remembered it.
docs/reference/faults.md counts such a node as one of those who may lie, so no rule has a hole. The guess that it came from a node which stopped abstaining was wrong. The excuse is narrow again.

## Figures

These are bundles' median and p99 in ms, and busy cores, on 32 vCPUs. Each is one run of some seconds, in the same sandbox as a run of the parent. Hosts were often noisy. They are not the medians of three, and they predate the last small fixes.

| load | parent | trains | p99 ratio | wanted |
|---|---|---|---|---|
| `light` | 17, 31 on 3.6; 17, 28 | 10, 14 on 3.3 | about 0.5 | 0.6 |
| `half-peak` | 51, 76 on 10.2 | 34, 51 on 12.3; 35, 56 on 13.0 | 0.67; 0.74 | 0.7 |
| `peak`, thrifty, as it now runs | 53, 79 on 13.4; 53, 78 on 13.9; 53, 82 on 13.8 | 51, 80 on 14.1; 53, 83 on 14.2; 55, 87 on 14.9 | 1.0 to 1.1 | 0.8, on 1.05 times the cores |
| `peak`, whole trains | 14.7 cores | 44, 82 on 18.3 | about 1 | |
| `peak` on a busy host | 59, 104 on 15.4 | 60, 107 on 16.0 | 1.03 | 1 |

Transactions took 9, 14 against 9, 16 under a light load, and 34, 49 against 32, 49 at half of the peak. In one pair under heavy steal, which was unequal, bundles took 123, 260 against 87, 155.
`full-small` committed 0.928 of its load on 25.4 cores, against 0.992 on 23.4. That run had the opening block described below, and has not been repeated without it.

**What each step gains** was measured only under a light load, where the floor is about 6:

| | median, p99 |
|---|---|
| a fixed beat | 17, 28 to 31 |
| blocks follow events, with hints and a vote for each block | 11, 19 |
| and one vote for a train | 10, 14 |
| and links read every 200 µs in place of every 1 ms (not kept) | 9, 14 |

The earlier study measured 15, 24 for events without hints.

## What lost

- **Whole trains at the peak.** The median falls by 9 ms for 3.6 more cores, but the p99 stays, and transactions slow to 43, 71. Shards, votes and notes no longer take turns.
- **A thrifty train that opens with verdicts,** so that deciding legs run ahead while the next batches are stored. It gave 50, 76 on 15.7 cores and 55, 85 on 15.5, and transactions took 39, 62 against 34, 55.
  That is 0.6 to 1.6 cores for no steady gain. The commit "Drop the block of verdicts that opened a thrifty train" takes it out.
- **Signing outcomes ahead under load.** At half of the peak it gave 28, 56 to 32, 59 for one more core. It stays only under a light load.

## Wrong guesses

- That a shorter way would shorten the p99 at the peak. Part of that tail is spent in the client. Calls are routed by chain, so a bundle whose signer has unsaved calls at two gateways waits until those are saved
  (`lead` in client/line.go). The slowest 2% waited there about 10 ms on average. Whole trains make saving slower, and so give back in the client what they win.
- That voting ahead near was as safe as it seemed far. The tests of fast clocks failed at once, and showed [a bug that regions already had](bugs/votes-ahead-let-fast-clocks-move-the-log.md).
- That a gateway which stayed out of step after hiccups was being doubted. A trace showed no doubt. Its batches met only every other leader, and so only half of its clock readings were renewed. Leaders now tell the gateways of the last three blocks.
- That more slots cost only processor time. Everything that counts slots or pages shrinks in time: deadlines, and the speed at which a sequencer catches up. An answer with history now reads on past a page, near as well as far.

## What the fault tests found

| symptom | cause | fix |
|---|---|---|
| The log stood for 450 ms when a second sequencer was lost 0.9 s after one had returned | Impatient requests had halved the portion of history to 16 KB before the first answer came. And 256 views, after which a laggard is sent no proposals, had become under a second | A prompt answer undoes the halving. A laggard must also be 1.5 s behind |
| After a lost leader, a chain's reports waited 100 ms for their resend | An executor knew only who held its newest share, and trains have several in flight | Each share has its holder |
| After a lost leader, finality came 25 ms later than it could | The next train waited three times for verdicts that the lost leader had taken with it | A train ends after a failed view, and under a light load after a wait in vain |
| Two skipped neighbours cost two failed views in each round | A block could pass over only one | A block names its successor |
| A nullification that one member had seen was fetched only after 38 ms | Only votes to finalize counted as a sign that a peer had moved on | So do its later votes to nullify, and those for a block that passes over the view |
| Two twins across regions left 300 slots in 8 s, where 400 are wanted | Each spent view took a round trip to nullify, and terms gave liars their share of the lead | Rule 6, and a lead that lasts. Rule 6 alone gave 351 and 393 |
| 6 of 9 [stopped for good](bugs/silent-backers-never-give-up.md) | | |
| A chain with only transactions counted as lagging after 1.03 s, in place of 1.28 | Only open bundles were repaid | A late chain is repaid too |
| A storage node was not ready 20 s after a start (seed 80007235) | A stretched beat also slowed the empty blocks that it was rushing | A rush goes by the load alone |
| Followers stayed with a slow sequencer | They left a source whose turns made no slot, and blocks now pass over it | It tells them so itself |
| A follower sent certificates to a dead leader | While it had two sources, each one's word of the pace came when the other counted | It keeps the rival's word |

**Votes to nullify the spent views one by one, but ahead,** were built first. A node that has lost its disk may have cast them, so it had to finalize nothing for ten views after each start. In a rolling restart of four
sequencers that stopped finality, and a test of slow slots showed it. A single vote for the run needs no such abstention. An early form also took any member's vote as a reason to jump, after any failed view. A liar could then
have chosen every next leader, so only a spoilt view counts, and the pauses after those grow.

## What trains cost elsewhere

- At full load 10.7% of reads' answers need a signature of their own, where under a tenth did. Reads are no longer asked ahead, so a question races the executor's sync.
- A hot key is freed faster than the chain's pace of heavy calls lets them run. Of 200 large legs from 200 callers, about half are admitted and then abort as `busy`. With steady slots none does. [Tickets now heed that pace](rush-at-the-limit.md#heavy-legs-at-a-hot-key).
- A client that asks for provisional results often gets only the final ones, which overtake them.
- A batch's life counts slots, and is about 3 s under load in place of 8. Repaying it would let one gateway that never stores its batch slow every slot. A gateway batches its submissions again when it ends.

## What remains

- The peak: win back the processor time, and remove the client's wait for two gateways.
- `consensus` is not split into packages. The waits of 3/8, the thresholds for spare time and the doubt's times are first choices, and have not won paired runs.
- Of 500 new seeds, 91000180 broke `drops_abort_nothing`: with links of 40 ms and dropped blocks, a bundle was withdrawn as overdue. It is not traced.
- Seed 1000007123 once left a bundle without an answer for 20 s. A lying gateway had ordered it with a spoilt leg for a chain that lies and lags for good, so gateways shed each resend until its expiry.
  The simulator excuses that only if the leg is missing altogether. Trains only moved the schedule.
