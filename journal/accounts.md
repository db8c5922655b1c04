# Accounts apart from their keys

A customer who lost his passkey lost his money on `payments`, since an application's own recovery stops at its chain. Every chain needed a table
of further keys, with no code from its author, and at most 2% more cost for ordinary calls.

## Where authority is judged

| option | result |
|---|---|
| Inside the call, as a read of the table | The first plan, given up before it was built. Every leg would hold a key that is no counter, so a contended chain would refuse it, and no call would be known to touch only counters. A removal would wait for the holds of the key that it removes, which a thief can renew |
| Once, when the leg takes its place | Simple. But a thief's parked leg could spend what arrives after the removal |
| At its place and after each wait, on final state, without a hold | The first to be built. A leg that had said yes then committed after its key's removal, which no serial run gives |
| The same, and a removal waits for its keys' yeses while it refuses their other calls | Chosen. The thief cannot renew what it waits for, and ordinary calls still hold nothing |

A removal learns its keys from its first run or rehearsal, and looks once a slot whether their calls have ended. The index of those calls is made only in
such a slot. A removal in a bundle can time out if a thief's leg stays open until its own deadline, while one in a transaction cannot, since its deadline is no earlier.

A cap is part of the run: it is a counter, and open legs reserve it as they
do a balance. `_set_keys` judges its signer once more under a hold, or two owners could remove each other.

## What a thief could otherwise do

- Fill the account's line, so that the removal is `busy`. Changes of keys stand in a line of their own key.
  So a key's waiting payment aborts if that key then replaces itself. That stays: a thief can have the same key, and his waiting calls must not hold up its removal.
- Hold his allowance, so that its deletion waits. A removal leaves the counter, and the account's next grant deletes it.
- Claim an account to fill its line or history. A leg gets its account only once it is judged, and lanes always go by the key.
- Hold his own entry on a contended chain, with a transaction behind it, to make the chain drain. Waits for these keys do not count for that.

A thief with an owner's key can still delay a recovery, by holding the entry in bundles that never commit. He can also take all the money at once, so
this was left. Against 300 such changes in flight, a recovery on two chains took 0.3 to 0.6 s in place of 27 ms, and two of nine needed a second try. On one chain
it took at most 130 ms and one try. A bundle with a chain that is down could hold the entry until its deadline, which was not measured.

## What a cap counts

The first rule was every take from a counter with the account in its key. On real processes it was wrong both ways.

- A session with a cap of 0 sold 999 of its owner's lots to an accomplice at 19 under the mark. That moved 18,981 out of the position's equity, which is no counter.
- A session with a cap of 100,000 could not close one lot in market 18, since the exchange keeps a bit for each market in a counter. A turn at cards
  counted twice, and a session that had used its cap could not cash out.

Refusing sessions all tables would rule out every game. Counting only a leg's net change of each counter would let it send on the margin that it releases. Counting only
the bank's balances would leave an author's own counters open by default. So the rule stays the default, and `CountSpending` and `TakeUncapped` state the exceptions.

## Changing keys on all chains

The command first sent one bundle for every eight chains, and skipped suspended ones. A replacement then exited with 0, and the stolen key spent on a chain once
that was resumed. And any one chain that was down, had sponsors, or was newer than the recovery key stopped a removal on all the others. Now each chain has a dry run of
its own, the change goes to those that would take it, and the command fails with a list of the rest.

## The cost of an ordinary call

A first key may be retired, so every call needs an answer. A lookup for each would be a read of the disk on a large chain. So the state has counters of
retirements, for the whole chain and for each of 65,536 buckets of accounts, and an executor remembers which are zero.

Decoding and running 397 steps of `BenchmarkTraffic/peak` took 565.2 million instructions before (e6b3e5ff) and 568.1 million after (4c392ee1), or
0.5% more. Callgrind counted them once, with the collector off. That is the resolver alone. A whole network's time and throughput are unmeasured.

This is the CPU time of one submission in µs, on `harborline up` with 200 in flight. Each figure is of one run of 200 to 10,000 submissions on four shared cores, so
differences under a fifth are noise. The nodes' times are of the Go runs.

| the leg | Go client | Node client | gateway | one executor |
|---|---|---|---|---|
| plain | 84 | 334 | 76 | 42 |
| by the account's only session; by the last of 31 | 92; 89 | 281; 291 | 77; 79 | 45; 50 |
| with a pass; with one out of a draft's 100 | 88; 250 | 325; 783 | 81; 107 | 44; 44 |
| with a memo of 100 KB; and a pass | 450; 651 | 1,073; 1,407 | 2,050; 2,150 | 600; 600 |
| 2 calls; 64 calls | 96; 517 | 312; 1,206 | 75; 415 | 50; 315 |

Legs of 64 payments had to be paced. At full speed some aborted as `busy`, since the limit on heavy writes allows about 930 of them a second.

The table's keys are over 256 bytes long, which no application can name. A reserved prefix would be shorter, but an old chain that lets users choose
raw keys might already hold a planted entry.

## Several calls

A leg of several calls reaches the program as one call, under a name that is too long for a real one. So the queues, limits and snapshots needed one flag.
The bank's `MaxClaim` was counted for each call, and 32 calls could have claimed 32 times as much. It is now counted for the leg.

## Payments of 0

A refusal would have broken every program that sells something for nothing. Such a payment now commits without an event, so it is only in its
signer's history. A payment of 1, or the gift of a card, still reaches anyone's history, and sponsors are the guard against that.

## The deciding leg

Of 200 bids at once, 174 aborted unless the author named the deciding leg. Choosing any leg that holds a key would cost a slot also where the key is the
signer's own. So a dry run says whether a leg has written a key without its account in it, and `Prepare` picks the first such leg. All 200 then commit in
`apptest`. A draft with a salt and an expiry keeps its old choice, since its id must not change.

## A revocation whose bundle times out

A revocation waits for its key's open legs. If one of those has the same slot and a silent chain, both bundles end at one deadline. `harborline account` then sends each chain a
transaction, which need not report. Twelve tries to stage that on real processes, with a thief's bundles and a paused chain, all let the first bundle through, since a lead of a few slots is enough.
So the test pauses one of the revocation's own chains instead.
