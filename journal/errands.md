# Errands: programs as parties

**Problem.** Only a person's key could start a bundle. A lending market over four chains needed a funded keeper for its liquidations, and a program could not pay out on another chain.

**Decision.** A call records the bundle that it wants, and anybody may submit it. The home's yes is the proof that the errand is real, so ordering and resolution gain no rule and no signed byte.
They only tell a run its bundle's chains and deciding leg. [The manual](../docs/build/errands.md) has the rules.

An earlier study weighed these, and built a spike of the winner:

| design | why it lost |
|---|---|
| an outbox with proofs | every chain would verify other chains' signatures, and delivery would not be atomic with the sender's books |
| bundles inside reports | they would pass by storage's certificates, quotas and passes |
| ordered stages | each stage but the last would hold a hot key for a further round |

That spike measured a median of about twice a signed bundle's. It also found that half an errand commits if an ordinary call can receive the home's message.

## What building it changed

| choice | why |
|---|---|
| `SendReserved` refuses the home's message too | the spike guarded only `Send`, and any application can call the other |
| the counter's key is too long for an application, and the lapse's name is the hash of nothing known | a call that lets users choose keys or names could otherwise revive an errand, or take its lapse back |
| `_lapse` writes the author's appointment without looking at it | a version that had dropped that call would fail the lapse, and the errand would have no end |
| a flag marks a dry run | the spike took a run without chains for one, and a transaction has none either. The home's leg could then be sent alone |
| the errand's JSON is the leg's arguments | people and tools can read it. Only the events have it in parts, since one event has 1 KiB |
| the home's events name one fixed account | a filter by events is unproven, or else takes the whole chain. An account's history is proven and indexed, and also gives a restarted courier its list |
| a new key for each attempt | the legs of one signer wait in one line |
| attempts are bounded for each list of chains | with one bound, the errands of a dead chain would take all places |
| the courier of `up` is a standby, and watches the local folder | `chain run` has one too, and a network without authors' chains gets no further request |

These were settled by argument, and the alternatives were not built.

## Checks

The simulator's couriers race, come late, and tell eight kinds of lie. Each planted bug was caught within 30 seeds: any shape, a counter that is not taken, a forged message and a swallowed one.
Errands were first drawn also in the seeds that only drop blocks. Those allow no conflict, which racing couriers cause, so they are left out.

One run had a local network, a courier and the load on four cores of a machine that was far overloaded. Each errand had two legs, and each rate ran for 6 s. Only the ratios mean much.

| errands a second | committed | median, from sending the placing call | a signed bundle with its dry run | ratio |
|---|---|---|---|---|
| 10 | 60 of 60 | 61 ms | 29 ms | 2.1 |
| 200 | 1,200 of 1,200 | 143 ms | 64 ms | 2.2 |
| 1,000 | 6,000 of 6,000 | 769 ms | 149 ms | 5.2 |

## The courier's speed

The goal is a median of at most 2.2 times a signed bundle's, at 1,000 errands a second. `scripts/errands` measures it. The guess was that the courier lacked processor time, for its new key and its dry run. A profile showed it
at an eighth of a core. These were the causes. Each figure is from one to three runs at 1,000 a second, with the whole network and the load on four cores of an overloaded machine, where a signed bundle took 93 to 105 ms.

| step | errands' median | ratio |
|---|---|---|
| a dry run starts from the home's words, or from the last attempt's messages, and so takes one read in place of two or more. This was not timed by itself | 2,160 ms | 21 |
| the courier acts on a gateway's word. It had proved each span by the board's history, at 100 outcomes a read, while 2,000 came each second | 685 to 838 ms | 6.9 to 8.5 |
| a standby leaves errands to a courier that is only behind. It had sent copies of 3,283 of 4,000 | 286 and 335 ms | 3.0 and 3.5 |

Every errand paid exactly once in each run. Sending an errand with no dry run would save one more read, but failures would then reach the log, so it was not built.

## On EVM chains

| choice | why |
|---|---|
| the system contract's new functions go by the network's rules, and not by a new version of the application | every chain gains them with no act of its owner. A server's replay takes the rules from the block's slot |
| `placeErrand` checks all that placing could refuse, and numbers each party's errands | a bundle's acts are carried out after the EVM's run. A transaction that failed then would have used its gas, and paid nothing |
| its end is whole seconds from `block.timestamp` | the id then follows from a record alone, so a server traces and estimates it |
| a contract's account shows its address | with a hash, a payment to the party on its own home would have reached an address that nobody can act for. A flow's default payee is the signer, so that would have been the usual case |
| a leg's limit of gas is the largest of the errand's | a call is decoded before its chain is known. Gateways count the same, where they had counted 21,000 |
| no call at a lapse | it would be a scheduled call on gas, for which nobody has signed. A contract can tell a lapse by the time |

Acting from the caller's own address has a price. A contract that forwards calls, and guards itself by a list of forbidden targets, now has one more target to forbid. A `DELEGATECALL` would have proved full control, but go-ethereum does not
tell a precompile who makes one. A derived address at home would be safe, but a Safe would have to move its tokens there first, and fetch them back after a lapse. The manual states the hazard.

## Across the switch of the rules

A tester made an errand commit that nobody had placed. Its bundle was ordered under version 5, in which an ordinary call of the home sent the word. Its deciding leg first ran under version 6. So a leg now refuses an errand, and an answer, if its bundle
was ordered before the switch. `TestABundleFromBeforeTheSwitchCarriesNoErrandAndNoAnswer` holds that. The same would be needed if a chain could run version 5 beside one with version 6.

[A query's answer as a message](answers.md) has its own entry.
