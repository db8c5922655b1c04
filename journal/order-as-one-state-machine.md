# A sender's order as one state machine

**The problem.** [Signed positions](senders-order.md) make a late call abort, but only if the client gives each call the right one. The Go client tracked that in four tables
(`lines`, `aside`, `unproven`, `strays`), a table of series for the whole process, and eleven booleans on each request. Every fix had added one. In 0.5.0 plain use still met three wrong answers:
[`Final` came twice](bugs/final-is-called-twice.md), [a saved call ended as "not sent"](bugs/saved-call-ends-out-of-order.md), and [an early signature ran late](bugs/early-signed-call-runs-late.md).
The first two came from one line, which cleared a request's history when it left a table. And [an honest decline locked a signer out](bugs/honest-decline-stops-a-signer.md) for 2 to 11 minutes.

**The missing fact.** The lock-outs all had one cause: the client let calls leave that no later position could keep out together. They were in two lanes, or had no position.

**The decision.** `internal/protocol/order` has one list for each signer and chain, one state for each call, and one function, `Next`. It has no clock, lock or goroutine, and holds two invariants:

1. A call leaves only if it keeps out all open calls that left before it. Calls whose callers still wait for them are excepted, since they have no order with it.
2. All open calls with a position are in one lane. So a key or a device can always follow them, and a wallet can with one new signature.

Only a call that has not left is ever signed again or refused, so `out_of_order` is true by construction. `clients/order.json` holds both clients to the same verdicts.

## What lost

An earlier study built a prototype in which 855 lines went and 140 came. It promised only that a call follows what was sent before it was *signed*. We took its shared number for early signatures, and not that promise:
prompts that were all signed first could be swapped without a word. The rest of these were reasoned through, and not built.

| option | why it lost |
|---|---|
| A leg names its predecessor, or numbers have no gaps | A declined call never arrives, so the lock-out becomes the rule |
| A fresh lane for each early signature, and no table in the process | It is the simplest, and kept bytes are never overtaken. But by the second invariant, `Submit` calls that run at once would go one for each slot |
| The shared number rises whenever a call is on its way | Bytes that a program keeps would be overtaken on a healthy network. It now rises only if none is outstanding, and otherwise a new lane costs one wait |
| A key's `Bytes` never have a position | Parsed copies, as in an outbox, would have no order |
| A key's `Bytes` always follow a given-up call | The key's next calls would overtake them. They follow only one that was itself signed early, which is what an outbox needs |
| One lane for each signer, across chains | A stopped chain would hold up the signer's other chains. Positions are for each leg instead, and a wallet signs twice in the rare bundle that follows two lanes |
| Keys ask the book before they sign | It takes the dispatcher's lock twice for each call. They sign at the next number, and again if that was wrong |

## Signatures without a position

No rule can give these all three of an order, a free signer and a healthy network's behaviour. Once a gateway has them, nothing keeps them out.

| option | what it costs |
|---|---|
| Refuse the signer's later calls until they expire, as 0.5.0 did | An honest decline locks out keys |
| Refuse such bytes unless they are marked `ForOthers` | It breaks every program that sends a bare signature, a file from `--out` or a wallet's signature of a salted draft, with no fault anywhere |
| Give salted drafts a position when their bytes are taken | The same draft would no longer give the same bytes |
| **Send them, and say so if they are given up** | Such a call can run after calls that the program makes once it has that error |

So a key signs such bytes again with a position as it sends them, and `SignWith` takes one even for a salted draft. For the rest, later calls wait for the proof. If the call is given up, its error says that it can still
run late, and those that were waiting end unsent. This is weaker than 0.5.0 for a program that ignores that error, and we chose it knowingly.

**A second look** found no fix in the client alone. An honest decline and a liar's look alike, and a chain takes such bytes until their id is placed or they expire. So a later call either waits for that, or can be passed.
Looking the id up helps only if it is in the log already. Having the client bring it there would run a payment that the program has cancelled, and would still lock the signer out behind an honest `no_pass`.
What would keep the promise whole is a signed fact: a later leg names the ids that it passes, and the chain then aborts those as `overtaken`. That changes a leg's format and the rules, and was not built.
Version 7 [has a form of it](bugs/call-without-a-position-runs-late.md) that needs no new format.

A wallet's second prompt has no fix either. Two prompts that may be sent in either order have equal numbers, so a gateway that has both can swap them.

## How it is checked

The rule alone runs against the chains' own table of lanes, with gateways that order what they have at any time: 50,000 seeds take 7 s. The whole Go client runs in simulated time against gateways that swallow, decline and falsely claim calls, with ten ways to sign. Its checks
use only when the program called, what it was told, and the log. The first version of the rebuild passed every older test that still applied, and these two then found three bugs in it:

| found by | the bug |
|---|---|
| the client's storms, seed 3 | A call without a position was given up after a false "saved". When the log denied that, a call that had been made after its error was refused |
| the client's storms, 2 of 400 seeds | A device whose number had been passed moved into a lane that was only busy, and overtook kept bytes there |
| the rule's simulation, seed 496 | Offers took lane 0 for a lane once a call without a position had been noted |

Nine planted bugs (`order.toml`) are each caught.

Two records of runs under faults had been unexplained. In one, an early signature committed two slots after a later call whose bytes had also been posted over plain HTTP. That is what happens if both were signed before the first was sent: the client
holds the second back, but the other route does not. `TestBytesThatGoToTheLogByAnotherRouteKeepOutOnlyWhatWasSentBeforeTheyWereSigned` shows it. The other was an early `conflict` whose signer had no later call. A chain decides that from the log alone, and
the record's detail was not kept, so we could not reproduce it.

## What it cost

We expected the code to shrink by 600 to 900 lines, and were wrong. It grew from 1,988 lines to about 2,700, with signing and the queues counted in both. The study's saving came from the narrower promise. What is gained is that the rule is one function of 35 lines, which can be simulated.

The client's cost did not change measurably. All runs were alternated, on four cores of a machine that was heavily loaded by other work.

| | before | after |
|---|---|---|
| `scripts/client-speed`, 256 callers of one key: CPU for a transfer, three runs | 62, 62, 63 µs | 60, 62, 59 µs |
| the same, for a bundle | 80, 75, 79 µs | 79, 79, 78 µs |
| `BenchmarkDispatcher`: bytes for a submission, in three allocations | 865 | 916 |
| `smoke.toml` at 2,500 a second, 14 runs each: the generator's cores | 0.30 to 0.35 | 0.29 to 0.35 |
| the same: a bundle's p99 | 105 to 483 ms | 170 to 848 ms |

The last row says little, since runs of one program differed by a factor of four. The new client had the worse p99 in 10 of the 14 pairs, so it should be measured again on a quiet machine. The first version took 1,280 bytes for a submission; reusing empty lines and leaving out the room for a second leg brought that down.

## Bundles that wait in their client

This is older than the rebuild, and was [eased later](one-gateway-for-a-signer.md). A bundle whose signer has unsaved calls on two of its chains, at two gateways, waits until one of them is saved, or it could overtake that one. In the workload above we counted the calls that waited for over 1 ms before their first attempt.
We then tried, in a scratch copy, sending a signer's next call to the gateway that has its last unsaved one, on any chain.

| | bundles that waited, of 1,451 | transactions, of about 23,500 |
|---|---|---|
| as built, three runs | 129, 94, 112 | 234, 178, 176 |
| a signer stays with one gateway, two runs | 20, 15 | 55, 33 |

So about 8% of the bundles wait for one more saving, which is well inside their p99. The change was [timed later](slow-gateways.md#keeping-a-signer-at-one-gateway), and not taken. It takes busy signers' calls away from their chains' usual gateways, so batches get more sections, and four chains on a loaded machine can show neither that cost nor the gain in latency.
