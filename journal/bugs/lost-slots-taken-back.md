# Taking back lost slots lost data

Three changes were tested on real processes, from the manual's steps: [lost slots](../lost-slots.md), [the wait of a storage node at each start](old-disk-passes-for-a-node-that-was-down.md),
and short stops of a chain. Only the first had faults. The networks had 4 sequencers and 4 storage nodes. Slots 193 to 1344 were deleted from every archive, except in the second row.

| fault | cause | fix |
|---|---|---|
| Two storage nodes were emptied while `lost_slots` was set. The slots turned up, the setting was removed, and `audit` and `status` were content. Emptying one more node then lost batches, in 2 of 2 runs | The backfill dropped that part of its gap for good | The index keeps the last setting, and a start makes a gap of what has left it. A fold writes no page for lost slots, since a later disk would adopt it |
| Three sequencers were emptied under a mistaken range. Once it was removed they were ready with no page copied, so emptying the fourth lost those slots. That took a log of 15,000 slots (1 run); with 2,000 the scrub was in time | Only the slow scrub looked for those pages | Passing over pages leaves a mark. Each start then checks the index before the node is ready |
| An emptied executor stayed unready, in 2 of 2 runs | It took a snapshot only if that saved effort, and so waited for a lost slot | Executors take the setting too, and then any snapshot that spares them lost slots |

The first two passed with their trigger left out, and all three with the fix.

**Left.** An observer has no such setting, so a new one of a small chain waits as the executor did. A command that needs a lost slot says that no gateway answers, which misleads.
A range that is too long is believed, so its slots are not copied to a new disk until it is corrected.

**What held,** in one run each:

- Seven mistyped settings were refused, and a repeated range was taken. The setting survived restarts, and a recovery that replaced two sequencers. `audit` never called the partial log sound.
- Seven storage nodes got old or empty disks ten times in turn, each once the last was ready, at 60 payments a second. The whole network was then killed, and got ready with two of them down.
  Emptied executors replayed all 4,200 payments from three storage nodes. Upgrades and given-up batches were not tried.
- At 200 submissions a second, pausing all executors of a chain for 0.5 to 1.1 s, or killing and restarting them, failed none of 4,000. With short expiries and paused gateways, no call passed an earlier one.
- At 1,000 a second, a chain was dead for 18 s, and later ran for 4% of the time. Another signer on a neighbour had no failure, and a p99 of 160 ms, against 74 ms at rest and a fifth of that load, on a busy machine.
  No gateway passed 114 MB. The signer of the bundles had a p99 of 19 s over all three chains, the dead one included.
