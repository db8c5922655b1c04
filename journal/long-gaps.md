# A gap of over an hour between slots

## The problem

Four sequencers booted a year ahead for five seconds (`scripts/recovery/run boot-ahead-lasts-for-years`). One slot took that time. A slot's
time never falls and the log loses an hour in eight, so applications would have seen a wrong time for eight years. The sequencers'
own clocks cannot tell this from a year's outage.

## Options

| option | judgement |
|---|---|
| Take the time back afterwards | Chains have forgotten expired ids, which could then run twice |
| Always ask the operators, like ntpd's panic threshold | A laptop's network, and every outage of over an hour, would need a person |
| Date the block at most an hour after its parent | The next block goes a further hour, so a year takes 8,760 slots, or about two minutes |
| Date the block by storage's clocks | Slots would go on, but it adds a third source of time to code that has bred many bugs |
| **Hold the vote until a quorum of storage agrees, or the operator has confirmed the time** | Chosen. Nothing can be saved without that quorum, so a real outage costs one more round trip |

Only the last was built. The others are reasoned.

Storage's answer to `AskHead` carries its clock. The operators' word is a time, `confirmed_time`, and not a switch: a switch that is left on would
disable the guard for good, while an old time confirms nothing. It is for storage whose clocks are behind, and in other operators' hands.

If every node's clock is wrong, as on one machine, nothing in the network can notice. A wrong clock now counts as a faulty sequencer, so the three known issues
on clocks, which each have more faults than the committee bears, are limits. Their tests keep the bounds that do hold (`wrongclocks_test.go`).

## What went wrong

The first version asked for clocks afresh before the log's first slot, though the founding had just heard from storage. That delayed the first vote, which moved
the journal's records, and `TestRottenJournalCountsAsAnOldDisk` then damaged a byte of padding. The founding's answers now count.

## The systemd unit

`After=time-sync.target` waits for nothing unless a service holds that target back. The unit now wants `systemd-time-wait-sync` and `chrony-wait`. This was checked
against those units and the manual in Debian 12's packages, and not on a booting machine.
