# Signed acts end the stalls that were for good

## The problem

At da203992, five accidents had no way back, though the log still ran. Each was shown on real processes, and is now a case of `scripts/recovery/run`.

| case | what stood still | the act |
|---|---|---|
| `lost-batch-stops-a-chain` | a chain that had not run a batch which storage had lost | the admins sign a **loss** |
| `lost-archive-freezes-storage` | no storage node got ready, or could be replaced | the same |
| `map-order-ends-a-chain` | a chain with an admitted result that no program gave again | its owner signs a **checkpoint** |
| `all-executors-gone` | a chain without executors or its owner's key | the admins sign an **appointment** |
| `mistyped-admin-locks-the-network` | every change of the registry | new admins countersign |

Each act is a change of the registry. So it is ordered, proven to clients and shown by `audit` with the means that were there. The options below
were reasoned, and not built. The acts are off the main path, and their cost was not timed.

## A loss

The hard question is whether a chain has run the batch. If it has, other chains may have committed on its word.

| option | why it lost |
|---|---|
| every chain takes the batch as empty | it undoes one half of a committed bundle |
| each executor skips what it cannot fetch | an executor that was pushed the section runs it, and its peers do not |
| a loss is part of an era's record | a running network would have to stop for one old batch |
| gateways say what is lost | one lying gateway could have the admins give up a whole batch |

So the loss names the chains that take it as empty, and the log refuses that for a chain whose report covers the slot. A suspended chain has no reports,
so the command also asks its executors. It asks storage nodes at their own ports, and a silent node counts as having its shards. A batch that turns up again
stays empty. Both clients skip such a section when they prove an abort from the log, since a copy in it uses up no id.

The first version let the admins give a batch up at once. On real processes, with both chains of a bundle down, the log proved its abort to the client. The batch
was then lost and given up, both chains forgot the id, and the same bytes committed. So the commands now wait until every copy has expired and passed its deadline, as an era
does. A network of one chain has no bundles, and needs no wait.

At first only the commands waited, so admins who used the library could still cause that. The ledger keeps no old slots' times, and these were the ways to give it the fact.

| option | judgement |
|---|---|
| the admins state the time | a wrong statement is the very mistake |
| the ledger keeps a few marks of slot and time | its stored state changes, and gateways could not tell a client that a change is early |
| every loss waits | storage nodes that owe a recent batch would not sign for 11 minutes, though every chain has run it |
| **the change carries two final headers** | chosen. They stand beside the approvals, so admins can sign early, and the registry and clients' formats stay as they were |

A checkpoint with new results also empties given-up batches, and had no wait at all. It needs the same proof.

A chain that has run a lost batch cannot be replayed any more. Each of its executors therefore exports a checkpoint to a folder outside `data`, which the
runbooks tell operators to empty.

## A checkpoint

| option | why it lost |
|---|---|
| a quorum of executors signs it | after a split, only one may still have the state |
| the owner alone signs it | a mistyped root would name a state that nobody has |
| executors believe the state, and skip the later slots | a wrong one could contradict a bundle that has committed elsewhere |

The owner and one executor sign the slot, the root and the file's hash. Executors run the later slots again, and stop unless they reach the admitted
reports. With `--new-results` only the verdicts bind them. A state that a checkpoint makes void is kept, so a wrong checkpoint can be undone by another.

An owner and one executor can thus put any state in place. An owner could already do that, by an upgrade with a migration.

## A forfeit

A chain that had voted on a bundle in a lost batch, and had no state after it, could never repeat its reports. The only way on was to restore the whole network.

| option | judgement |
|---|---|
| excuse only the verdicts on lost batches | a later leg that needs the lost one's effect still says no, and the chain stops there |
| take all slots since the checkpoint as empty | it throws away every call that could still run |
| run as usual, and mend the state at each report that differs | holds, groups and the stack would each need a way to be overruled |
| **give no verdicts, and run a leg when the log commits it** | chosen. The order of commits is the serial order that the chain had promised, and no hold is needed |

Transactions then wait for no holds, so one may spend what a leg had reserved, and that leg is forfeited too. The mode lasts until a deadline past the chain's last report, so that no leg
without holds can commit among legs that have them. It can break a bundle that other chains hold whole, which is why the owner cannot do it alone.

## An appointment

Admins who could replace an owner at once could take any chain. So the appointed account waits seven days, and any change that the old owner signs ends the
appointment. An owner who has used up the unaided changes can still object, or the admins could refuse to co-sign the objection.

## The registry's room

Its limits existed so that one message could carry it. Dropping old changes would have broken the proof from the genesis. So it travels in pages of about
16 MiB, each of which ends at a kept proof, and the admins have no limit. Owners keep theirs.

## A call that loops

A small slot runs among the executor's events, so a call that loops also stops every timer that could report it. The chain therefore notes the running
call, and a goroutine of the process looks once a second. It counts looks and not time, so a paused process logs nothing.

## What went wrong

- **A core was started again without being closed.** The host closed a stopped core only for a new era, so after a checkpoint the next run opened files that
  the last one's work could still be writing. All cases passed with that, and it was found by reading. The daemon now closes the core whenever it goes on.
- **Countersigning broke `TestMembersChangeUnderLoad`,** whose remaining admin had not signed. The rule stayed, since an admin who stays may never have shown a key.

## What is left

- If too many admins' keys are lost, nothing helps. The genesis's admins cannot countersign, so `init` only refuses accounts that no key can have.
- A forfeit does not reach into slots of versions 1 to 3, whose resolver gets no fixes.
- The simulator draws checkpoints only of the genesis, and 150 such seeds passed. It draws no losses, since its twin cannot run slots again. `internal/executor/redo_test.go` has the rest, with power cuts at 20 points.
