# Withdrawing from a bundle whose chain is dead

**Problem.** A bundle with a dead chain held its keys on the healthy ones until its deadline, and its parked deciding leg held up its signer until its last turn.
In `dead-chain-hurts-bystanders`, an earlier study saw 20 unrelated bundles abort as `conflict`. Three runs here saw 32, 28 and 29, and transactions waited up to 3.6 s.
One claim without funds beside a silent chain held a whole escrow in the same way.

Any cure has to pass two tests.

- **Installed clients** count each chain's first verdict in a slice, and nothing else (`keepFirstVotes`, and `readBack` in TypeScript). One chain's signed commit and all yeses in the log
  prove a commit to them. So the first verdicts alone must say what the chains did.
- **A deciding leg's yes must stand.** Its chain runs later calls on top of it, and their verdicts are on their way before the log has it.

## The forms

`internal/protocol/wire/withdrawal_model_test.go` tries every log of up to four entries for a bundle of three legs, with any deciding leg and any one liar. The chosen form also passed with five, in 4 s.
The others are its planted faults.

| form | the shortest log that breaks it |
|---|---|
| chains heed a second verdict | yes, withdrawal, and the other yeses. The chains abort. A client cannot prove that, and believes a liar's commit |
| the ledger remembers the withdrawal, and shows every later yes as a no | the withdrawal lands after the deciding leg has run, and undoes its yes. It takes no liar |
| the same, but a yes that says it decides is spared | a liar says so falsely. The chains abort, and clients see all yeses |
| the same, but the withdrawal names the deciding leg | a liar names another, with the same result |
| the ledger casts a no for each chain but the one that the withdrawal names as deciding | a liar names none, and a deciding yes is undone |
| **the same, but the withdrawal carries the bundle's header** | none |

The ledger sees no entries, so it cannot tell which of two chains lies about the deciding leg. That was the missing fact, and the header states it: its hash is the id.

Two more lost by argument. Remembering each yes, so as to hold a withdrawal to it, puts every open bundle into the ledger's state. A shorter deadline for bundles that hold keys changes a parameter that clients
have from the genesis. Remembering withdrawals with their headers would probably be safe, but casting needs no memory of bundles, and leaves the counting in chains and clients as it was.

## Why casting is safe

Slices leave the withdrawal out. They end with a report of slot 0 in the name of each overdue chain, which has its noes.

1. All the bundle's chains and all clients see the same verdicts in the same order, and count them by the one rule that they had. So they agree.
2. A cast no for a chain that has voted is its second verdict, and is ignored. So a withdrawal counts only while a yes is missing, and never undoes a commit.
3. The ledger never casts one for the deciding leg. A header that names another has another id, which no chain or client looks for. A no that counts stands for a missing yes, so the deciding leg has not run.
4. The overdue chain may have said yes, and hold keys. It takes the cast no like any other chain's, and its own yes then finds no open leg.
5. Only a chain of the bundle can withdraw, and it could have said no. It gains only the choice of doing so after its yes, while the bundle is still open for another chain's fault.
6. The withdrawing chain frees nothing until the log answers. So a withdrawal that is lost or comes too late changes nothing, and any open leg may make one: a holder, one in a queue, or a parked deciding leg.

`clients/withdrawal-vectors.json` has the race in each order, with a liar who signs both endings. Its Go and TypeScript tests also pass when copied into release 0.5.0. Those clients refuse the commit after yes, withdrawal and last yes,
and prove a `timeout` that is due to the overdue chain. One case shows the plain form failing: they accept the commit. Such a client hears of the abort only at the deadline, as before, unless the overdue chain comes back.

Withdrawals have a credit of their own, two for each entry. Doubling the verdicts' credit would have doubled a liar's floods of those.

## When

A healthy leg may wait 30 slots for a key while its bundle holds others. Withdrawing by age alone would abort such bundles in a rush, and waiting for longer than that comes too late for the bystanders, whose patience is 20.
The ledger knows the difference: a chain that runs has reported on the bundle's slot. So a chain that has not is overdue after 16 slots, and any after 50. The second turn is for a chain that dies later, lies, or never got its leg.

**A wrong guess:** both turns first followed the patience alone, at four fifths of it and twice it. In 3 of 400 seeds, with a patience of 4 or 8 and regions 40 ms apart, bundles of working chains then timed out (`drops_abort_nothing`).
The turns now include the margin that the rules already left a report. The check was not changed.

**Another:** each slot first looked at all overdue legs. `BenchmarkSlot/one_call_with_a_backlog` went from about 15 µs to 490 to 770. With an index of the legs that calls wait for, it is back at 14 to 18.

**The price.** A chain that is silent for 16 slots now loses those bundles for which others wait, though it might have come back in time. A leg keeps its header, in one allocation of about 150 bytes.
In `BenchmarkSlot` on a busy machine that took between 8% less and 16% more time, which says little.

## Measured

These runs had four cores of an overloaded machine, which the workload nearly fills. Calm seconds had bundles of 200 to 700 ms, so only the counts mean much.

| `dead-chain-hurts-bystanders` | unrelated bundles that aborted | worst 5 s, in ms |
|---|---|---|
| before | 32, 28, 29 | never served |
| with the second turn at 40 slots | 0, 0, 0, 0 | 405, 627, 454, 3,050 |
| with it at 50 | 0, 0, 0 | 639, 512, 483 |

In the run with 3,050 the generator itself was up to 0.7 s late, and sent less. The index came after all these runs.

With trains, on 12 idle cores and cut to 22 s, no unrelated bundle aborted in three runs. The worst 5 s were 92, 136 and 124 ms, and the slowest single bystander took 640.

A client of release 0.5.0 then raced the withdrawal on real processes: 60 changes of keys on three chains, each with a later call behind it, while one chain was paused for 220 to 452 ms, and once for 9 s.
It verified 14 commits and 46 aborts. A second such client's lookups and final reads of all three chains agreed with every one. The call behind took about 290 ms, however long the pause.

## Fitting it to trains

Trains let slots come 4 ms apart, and the turns count slots. Leaders already repay that time once a bundle has been open for six slots, but they knew of a bundle only from its first verdict.
One whose only other leg decides has none while its voter is late, so its turn came after about 80 ms, which a hiccup can take. Leaders now also go by the chains that a batch names as voting (`Bundles.Expect`).

A busy chain can be 16 slots behind, and it lost bundles like a dead one. The ledger now remembers when it last admitted a report of each chain, and the first turn spares one that it has heard within a heartbeat.
A rule in time was the other choice. But a chain's timers count slots, so it would have had to guess when to withdraw, and to repeat itself.

## What it does not cure

- A bundle whose deciding chain is dead still holds its keys until the deadline. No safe form was found for that.
- Floods of claims without funds still abort others. Each lasts one round and lacks only its deciding leg, whose yes must stand, so no withdrawal can count. Their three expected failures remain in `rivals_test.go` and `wait_test.go`.
  One such claim beside a silent chain is cured.
- No special case was deleted. By argument, each still has a cause that withdrawals do not reach: the ranking in `rivalsOf` and `wakeAfter` is for floods, the patience on a contended chain's counters is for a dead deciding chain,
  and `OverdueLegs` is for bundles that nobody waits for.
- Leaders follow open bundles from blocks, which show no cast noes. That only keeps slots at their full interval for longer.
- If chains get versions of their own, a chain may keep headers only for entries that the log ordered under version 6, since only those earn the credit.
