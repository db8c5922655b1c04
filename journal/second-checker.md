# A second checker, written from the manual

The benchmark's checker and the simulator's share types, and an author's assumptions, with the nodes. So
[a second one](../checker/README.md) was written from the manual, the API's schema and the TypeScript client's types.

## Choices

- **Plain Connect JSON, not the client library**, whose retries and failover would hide a gateway's wrong answer. The
  library builds submissions and verifies a sample of proofs, each from one gateway. Its signing took 0.8 ms a leg on a
  busy machine, so Node's own is used instead. One checker still offers only hundreds of submissions a second, and makes
  up for that with contention: five accounts that move half of what they have, six cards a chain, four markets.
- **The order comes from `Watch`.** The manual promises that a chain is a serial run in that order, so the model replays
  it, and no search for an order is needed. Whatever a client was told is then held against that history.
- **Rounds, not minutes.** A run of a fixed length could miss a kind of fault, and a promise without a case fails.

## What it found

| finding | what was done |
|---|---|
| A submission whose expiry passed between its admission and its slot was told "saved" and then "expired", and never ran: 46 of 7,934 saved in the first run, in which 3% expire within 150 ms | fixed in 9993b02 |
| The manual did not say enough to compute an exchange's balances | experiments settled it, and the page now has the rules |
| Straight after a gateway's replacement, `member list` once still showed its old key | the checker asks again. Nothing promises a fresh list |

## Wrong guesses

The first model compared only balance plus equity, with fixed marks. The exact one first topped every taker up to 10%,
where an order that only closes is topped up to 5%, and rounded a liquidator's half down. It also put `wrong_turn`
before `no_chips`. Each showed as a violation within one run, and the manual had been silent on each.

One rule was later added to the model by the author of the same change to the application: the operator's cover of a
deficit.

## On separate machines

Two runs of 2f17f66 with `--genesis`, on 10 virtual machines of 1 to 4 cores, at the default rate. Faults came from
outside. A power cut killed a machine's processes and dropped what they had not synced. One machine, which also ran the
checker, had no faults: it held a gateway, and in the first run an executor of each chain.

| seed | seconds | faults | saved | bundles | met a dead chain or timed out | violations |
|---|---|---|---|---|---|---|
| 3c35888a5a49 | 200 | 5 power cuts, one of all sequencers and storage nodes within a second; 4 partitions, 3 of them one-way; 2 pauses, one of two executors of every chain for 20 s; 10% of packets lost, with reordering and duplicates; clocks 5 s ahead and behind | 44,066 | 20,713 | 140 | 0 |
| b9c7d6d0a22c | 180 | 6 power cuts, 4 of all sequencers and storage nodes at once (one on slow disks, one 3 s after a restart, one with all executors); a sequencer and 3 storage nodes wiped; 2 one-way partitions; a pause; 5 and 20% of packets lost; clocks 60 s ahead | 40,048 | 19,089 | 2,099 | 0 |

Each of the 34 checks that can be made from outside had cases in both runs, and held.

## A failure that no final state explains

With seed 0eeb6b2db540, one of 8,267 failed bundles broke `failed_bundles_have_a_failing_leg`. The nodes were right. A
user's deciding leg took 130 million of 394, and her next one failed for lack of 420. A payment to her was ordered four
slots after both, commuted with the first, and became final before it. So no final state had the low balance that the
second leg saw.

Making the nodes fit the check means keeping a failed leg's keys until its report lands, so that such a payment waits.
That would delay transactions on a hot counter for calls that have no effect. Instead the check, when no final state
explains a failure, also tries the provisional ones: a final state with the deciding legs and transactions that were
ordered by then and committed later, but before the bundle's end. The same record then passes. With that leg's amount
lowered to one that every state covers, it fails again.

As first written, that also let any waiting transaction explain a failure, and a deciding leg in the slot of its own
place, where it cannot have run. Both are out now, as are the states after the bundle's own outcome, which had always
been allowed. A test has a record for the case above, and for four that look like it and must fail.

## Under overload

One checker offers about a thousand submissions a second at most, so it never met `overloaded`. More senders on its own
chains would all have to be recorded and replayed. Instead `--crowd` runs the benchmark on four more chains, which
fills the gateways, storage and CPU that all chains share. Its chains come first in the genesis: the benchmark refuses
any other numbering. Two new faults make the checker's own chains lag and pass their quota. A quarter of its attempts
now use `Stream`, as the Go client does, which it had left out altogether.

A fresh list of the promises gave eight more checks. One of them failed at first, wrongly: it took a retired node's
key for erased only if the file was gone, and the node overwrites it with a note. It now looks for the key itself in
each file beside it.

These ran on 12 cores of a busy machine, and broke no promise:

| seed | flags | `overloaded` | `chain_lagging` | `over_quota` | outcomes |
|---|---|---|---|---|---|
| 351e9eda390f | `--rounds 2 --rate 500 --crowd 5000` | 6,051 | 14,030 | 5,681 | 35,076 |
| dd2175048800 | `--rounds 2 --rate 1200` | 0 | 16,105 | 5,267 | 55,718 |
| 7abd891d19bc | `--rounds 1 --crowd 10000` | 919 | 4,272 | 2,472 | 16,775 |
| b256e157fdee | `--rounds 3 --crowd 3000`, at a95e55d | 1,864 | 15,316 | 8,581 | 59,372 |

Seed 28898bc92e0c ran a95e55d on 10 virtual machines of 2 to 4 cores, for 230 s with `--rate 400 --crowd 6000`. It had 7
power cuts: 4 of every node at once (one on slow disks, one 5 s after a restart), and one that also wiped a machine. It
also had 4 partitions, 2 of them one-way; a pause; 5% of packets lost; and clocks 3 s ahead and behind. Its users were
told `overloaded` 13,740 times, and 65,091 submissions were saved. All 39 checks that can be made from outside held.

## A starved checker

At a load average over 100, `dead_chain_delays_no_answer` failed for 4 of 53 bundles. The checker's own process was the
late one: its attempts started in bunches a second apart, and plain commits seemed to take the same 1.7 s through all three
gateways. Its users hung up and resent twice within the 150 slots that the check allows. The allowance is unchanged, but
slots that pass while the checker is stalled no longer count towards it, and the chain stays dead for that much longer.
That first excused any stall, also one in which the client library itself computed. Now the process's own CPU time counts.

It failed once more on overloaded cores, and that record was not kept. The same seed then held for some 345 bundles in 22 outages on three cores, four of them beside the simulator's tests.
The slowest answer came 33 slots after its timeout, and no resend of a saved bundle was refused in the run that was searched for that. So the cause is unknown.
