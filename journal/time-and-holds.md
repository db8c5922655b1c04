# Time and versions must not go back for a call

**Problem.** A prepared leg commits with the time and version of its yes, and in 0.1.0 later calls could become final
ahead of it in two ways: by joining its group, or by reading or setting a counter that it held. A review showed three
harms. A faucet saw the times 1, 103, 2, 106, and paid 206 for 105 intervals. A raffle was settled ahead of an open bet,
which was then stranded. A migration passed a deposit of the old version, which landed in the old table. Random
schedules had missed all three, since their serial replay took each call's own time and version.

## Options

The others were reasoned, and not built.

| option | why not |
|---|---|
| run a group's leg again with the time of its commit | its trial tried only the time of its yes, so it could fail after saying yes |
| let nothing pass or join a holder of an earlier slot | groups across slots are what lets a hot book take legs, and the exchange never reads the time |
| hold the time like a key | every call that reads it would wait for every such leg, whatever their keys |
| **note whether a leg read the time** | chosen: it costs a flag, and only applications that read the time wait |

A holder is **outdated** if it read an earlier time, or ran in another version or under other rules. Nothing passes or
joins it. The later call need not read the time itself, since it may carry on what one that did has stored. Reads still
share a key with reads, and `Add` and `Take` with each other, since their order changes nothing.

A leg may read the time in some orders of its group only. So the flag covers every run of its trials, and a trial fails
as soon as a leg of an earlier time reads it.

**What it costs.** In an application whose legs read the time, a group takes in only legs that run in one slot, and a
transaction that reads a held counter waits for a round. Other calls pay for the flag alone: in four alternating runs
of `BenchmarkTraffic/peak` on a busy host, a call took 6.6 to 7.9 µs before and 7.4 to 7.7 after.

## Stored form

A leg of a group runs again at its commit, so the rules of its yes are stored with it. Snapshots of version 2 add the
rules and the flag. An item's hash has them only under the new rules, so no digest changes at the switch, and a replica
that steps an empty slot agrees with one that skips it. `TestLegacyRulesKeepTheirDigests` pins a sum of the digests of
18 random schedules, which 0.1.0's source gave too.

## Checks

`TestSafetyRichSchedules` now takes a leg's time, version and rules from the slot of its yes, and not from its result,
and fails if any goes back between two calls that conflict on a key. Half of its schedules switch rules. 4,000 passed.
Its usual 240, which take 8 s on two cores, caught each of eight edits:

| edit | of 4 workers, those that failed |
|---|---|
| pass an outdated holder | 4 |
| ignore the time; the rules; the version | 4; 4; 3 |
| keep an outdated leg in a trial; do not note what a trial's runs read | 1; 3 |
| commit under today's rules; do not store the flag | 4; 4 |
