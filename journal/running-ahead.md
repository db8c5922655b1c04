# Running ahead: the executor's side

**Problem.** A chain ran a slot only once it was final, so a bundle with a deciding leg waited for consensus three times
in a row: 14 hops, and a p99 of 700 ms across [four regions](regions.md). If executors run a block when it is proposed and
report at once, it waits once. But a proposed block can be dropped or forged, and a chain changed its state in place.
[basis.md](basis.md) has the log's side.

## Undo

| design | cost in every slot | cost of an undo | what a proposal can reach |
|---|---|---|---|
| one chain, with a copy of its unresolved work for each slot and before-images of the state | the copy | restore the copy and the before-images | everything: reads, lookups, checkpoints and roots all need a second view, as of the final slot |
| **a fork** that only makes reports, while the replica runs each slot again when it is final | the calls, a second time | a new fork, and the slots that still stand | reports, and later outcomes that name their block |

We built the fork first, since it leaves the final path as it was, and then measured the parts of both. `BenchmarkFork` runs
payments, with legs that stay open for ten slots. One run on a busy machine, in ms:

| calls and legs in a slot | the slot again, with decoding | a copy of the unresolved work | a new fork |
|---|---|---|---|
| 5, 1 | 0.06 | 0.01 | 0.05 |
| 120, 15 | 0.48 | 0.77 | 2.9 |
| 1,200, 160 | 9.6 | 7.4 | 16 |

Across regions a busy chain's unresolved work is ten slots deep, so copying it in every slot costs about what the calls do.
The first design could copy less often and replay, or journal each change to an item, a key and an id. It would still need
the chain as of the final slot for every checkpoint and lookup. So it was not built. The fork does cost more where calls
are heavy and few are legs. A chain whose loop is full gives up running ahead, since final slots go first, and then has the
latency of before.

What keeps the fork cheap:

- Signatures, the larger cost, are checked once. A proposed slice borrows the checked push, which stays for its final slot.
- It lives on while proposals come true. In 8 s at peak the exchange's primaries made 13 and 15 forks for 468 slots.
- It reads the replica's state under a map of its own writes, and looks up older ids in the replica's set. Neither is copied.

## A proposal is only a hint

| in a proposal | what happens |
|---|---|
| a forged report of the chain itself, or anything else that makes a step fail or panic | the fork ends, and none is made until that slot is final or dropped |
| a false time | only the fork sees it |
| an amendment | the follower shows no such block, and a fork ends when the node learns of one |
| a section that was not pushed | the fork waits, and the replica overtakes it. Nothing is fetched for a hint |
| many slow calls | the slot is given up between two calls, after 0.25 s |
| one block after another, all dropped | they get a quarter of the time at most, and the follower leaves that source |
| a call that never returns, or ends the process | a watchdog exits after 4 s. A mark on the disk keeps the next process to final blocks |

The watchdog first covered a whole slot. A valid slot of heavy calls would then have restarted all three replicas, so the
fork now gives up between calls, and only a single call can trip it.

The fork first outlived amendments. Forged empty hints could then carry it past one, and its next timer's report would
have named a basis that counts an amendment which it had not applied. We found that by reading, and no test had.

**Left open.** An application's own `UnmarshalJSON` runs when a push is checked, where the watchdog does not look. That was
so for large pushes before.

## When

`peak.toml` cut to 8 s on one machine, one run each, beside other work that made every p99 meaningless:

| `run_ahead` | cores: all, executors, sequencers | executors' wakeups a submission | bundles' p50 (ms) |
|---|---|---|---|
| never | 13.5, 7.1, 1.6 | 0.62 | 64 |
| always | 16.2, 9.2, 1.9 | 0.90 | 65 |

With slots of 16 ms a round fits in one slot either way, so it gained nothing for a fifth more CPU time. The default is
therefore to run ahead only while a quorum of the sequencers is more than a slot interval away.

## Releasing outcomes

In the simulator (`TestHopsOfABundleAcrossRegions` and the same for a transaction; median and slowest in ms):

| design | transaction | plain bundle | with a deciding leg |
|---|---|---|---|
| not running ahead ([earlier figures](regions.md)) | | 435, 465 | 610, 640 |
| running ahead, outcomes once final | 262, 299 | 357, 396 | 448, 485 |
| and outcomes signed ahead ("Prototype outcomes that are signed ahead, to measure them") | 218, 258 | 314, 356 | 408, 444 |

On real processes (`scripts/regions network 0 3000 8`: one busy machine, 8 chains, 3,000 a second, no loss), one run
each, in turn; p50 and p99 in ms:

| design | transactions | bundles | those on the hot chain |
|---|---|---|---|
| `run_ahead = "never"` | 281, 447 | 455, 660 | 626, 680 |
| running ahead, outcomes once final | 277, 374 | 380, 503 | 467, 531 |
| and outcomes signed ahead | 236, 333 | 340, 464 | 426, 487 |

An earlier run of the second, while the machine was busier, had a p99 of 622 for bundles. In it, each of the six executors
that we looked at made one fork, and undid nothing.

Signing ahead saves its hop, 40 ms. The prototype was not safe, since nobody checked the basis that it named, and was removed.
The hot chain's limit of 530 ms had no margin without it, so the safe form was built next.

| how a client learns that the block is final | why, or why not |
|---|---|
| the gateway withholds the signatures until then | gateways may lie |
| each reply lists the headers back to its oldest outcome | smaller, but the calls, lookups and both streams would each need it |
| **the signed attestation ends with its block's final header** | about 550 bytes for each chain and slot. Whatever passes attestations on is unchanged, and a client checks each header's signatures once |

- The attestation names the block of its own slot, so a timer's outcomes are not signed ahead. It has no state root.
- Executors still send the final form, since a peer may not have run ahead. A gateway drops that unchecked if the first has been delivered.
- The restart witness covered only final slots. An executor that died after signing ahead could have come back with changed code,
  and contradicted a believed outcome. We found that by reading the witness's test. It now notes the digest of each block that it signs.
- The simulator's swindler shows clients the outcomes of dropped blocks. Four planted bugs were caught within 83 seeds.

It gave the prototype's figures in the simulator (219, 314 and 408 ms at the median), and 343, 474 and 489 at the p99 with
`scripts/regions network 0 3000 12`. On [separate machines](regions.md#the-last-runs) the p99 fell by about 30 ms.

The root is not computed ahead. The tree would need an undo of its own, to save the calls, the root and one
signature after finality: under a millisecond on a quiet chain and a few on the busiest, by the runner's cost estimates.

Two ways to save the hop without a new proof were only thought through:

- **A far executor leaves its signature with a near one**, which releases it on finality. One liar then has a quorum for a
  dropped block.
- **It splits its signature among the sequencers**, who each release a share with their vote to finalize. Five shares
  imply that the block will be final. But that is seven messages for each result, and cryptography of our own.
