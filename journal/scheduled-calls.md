# Scheduled calls

The marketplace closed its auctions with a server that polled every 250 ms. A chain should do that by itself, and at a time, since slots are 4 to 250 ms apart.

## How an idle chain learns the time

A chain sees only its own slices, and an empty one tells it nothing. All its executors must start a call in the same slot.

| option | result |
|---|---|
| Give every chain the time of every slot | Not built. Idle chains cost nothing only because they can leave slots out |
| Executors submit a call when their clocks say so | Not built. Each would need a client, a key and a pass |
| **The chain sends a report without verdicts, which comes back with the time** | Chosen. It needs no new message, and the sequencers know nothing of it |

The chain waits for as many slots as the time would take at the slowest pace, and then asks. At a faster pace it asks too early and waits again, so it is late only if the log
has stood still. It waits 480 slots at most, which bounds that to two minutes. An executor does not hurry the sequencers for this wait, or one appointment would keep a network at full pace.

## Where appointments are kept

One queue that calls write would be a hot key, and would make any leg that schedules wait for all others. So a call writes only a key for its own name, and the chain keeps an
index by time as those writes become final. The index is the tree of ordered tables. An appointment whose key is held is passed over, since the holder may be taking it back.

It leaves the state as its call starts. The other way, in which the call deletes it, would repeat a call that fails for ever. A call that aborts for a cause other than its own
refusal is put back for 2 s later.

## Taking turns

At first due calls started in the order of their times. A slot may have room for only one heavy call, so one account's backlog of 200 could delay any later call by 200 slots.

| option | result |
|---|---|
| Bound what an account may schedule | Not built. Keys are free, and a market's operator has good reason to schedule thousands |
| Accounts take turns | Not built. One account is harmless, but 100 keys would still delay a call by 100 slots |
| **Turns, and one in three goes to the account that came due last** | Chosen. Beside 100 accounts' heavy backlogs a call is made within 3 slots, and beside one account's 4,000 light ones within 1 |

Many keys can still delay a call by scheduling for both before and after it. That ends, since the line of the oldest has every third turn and nobody can join it ahead of a call that is due
(`TestOnlyAccountsThatWereDueEarlierDelayACall`). A chain does not know callers, so only sponsors bound how many are ahead.

Letting light calls pass once a slot's fuel is spent was weighed, and not built. Only a run shows that a call is heavy. Without a note of that, each slot tries the same ones. With the backlog as that note,
an honest heavy call loses its turn within 3 slots. And a crowd of light calls is no different from honest ones.

A scheduled call that schedules another must not escape its account's turn. So its signer carries 8 bytes of that account, and no field was added to a call. They are not the first 8, by
which history indexes accounts. The price of turns is that two accounts' calls which are due in one slot start in any order.

The simulator schedules calls in one seed of five, and caught both bugs that were planted for it in the second such seed. One round of the checker's faults judged 187 of them.

## What went wrong

- The seeded test with lost reports found an appointment that never rang. A slot without a slice had made it final. Starting due calls then updated the index, and so hid from the end of
  that slot that there was anything to set an alarm for.
- A slot starts 256 calls at most, and a backlog first went on at the idle pace: 4,000 took 4 s. A chain with a backlog now reports in every slot, which brings the next at once.
- Clients confirm an abort by finding its submission in the log, so the lookup of a scheduled call that had failed ended as `unverified`. Believing the batch's number would have let any
  chain deny any bundle. So the id is now a hash of the chain, the slot and a small number, which a client can try out.
- Appointments that were passed over counted toward a slot's 256, so one open bundle could delay everyone's calls until it ended. They now have a bound of their own.

## Times

This is how long after its time a watcher had a call's verified outcome. The network was that of `harborline up` and otherwise idle, on three cores of a shared AMD EPYC.

| | Go | TypeScript |
|---|---|---|
| one call, 0.5 to 7 s ahead | 21 to 209 ms, in 13 tries | 73 and 135 ms |
| 4,000 for one time | | the last after 214 ms |
| 20,000 for one time | the last after 732 ms. Scheduling them took 0.8 s | |

Writing the exchange's TypeScript types takes 25 to 34 ms. On the same network, 200 bids at once on one key, each from `Prepare`, all committed, in six runs of six.
