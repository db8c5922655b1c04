# How fast one chain can go

**Problem.** A single exchange should take 150,000 orders a second. On a calm machine it was full at 90,600, with each
executor's loop busy all the time and most reads refused. An order cost 7.6 µs in `Chain.Step`, 1.2 in `State.Apply` and
2.4 in queries, which all excluded each other, and 7.5 in the root, on one goroutine. Signatures took 22, in parallel. (I did
not measure this paragraph's figures.)

**Roofline.** At 150,000 a second each serial stage has 6.7 µs, or about 5.5 with room for queues. Eight cores give 53 µs an
order for everything, of which signatures take a third or more. So parallel work must not cost much more CPU time.

## The steps

`BenchmarkPath/orders` in `internal/executor/resolve` runs 400,000 orders of two million users, 2,000 a slot. Its last root was the
same throughout. The versions of a row ran at the same time on a busy machine; medians of three. Compare only within a row.

| step | µs an order, before and after |
|---|---|
| The root's four subtrees in parallel, from 1,024 writes on. Prefetching moved down to groups of 48 leaves | the tree, by the clock: 5.5, 1.9. CPU time is the same. The two were not measured apart |
| A key's common fields in two cache lines of its cell, where they were in five | calls and hashing: 6.0, 5.8 |
| Prefetching the table of used ids | 5.8, 5.8; two pairs of three gained 0.2 |
| An order reads its market onto the stack | 5.8, 5.6, and 230 bytes fewer |
| Prefetching a large slot's writes | `Apply`: 1.08, 0.65 |
| A slot's hashing (`Seal`, 0.86) beside its `Apply` (0.66) | 0.66 off the serial path, by these two figures |
| Prefetching an old view's undo lists | a `Get` of 64 slots ago (`BenchmarkOldView`): 3.5, 2.1 |
| Recent copies answered from decoded outcomes, behind a weak pointer | lookups went from 3.0% to 2.2% of a replica, in two overloaded runs. That is near the noise |
| **Failed:** four times the buckets for a slot's cells | 6.0, 6.1. Removed |

In all, the serial path went from 6.6 µs to 5.6, and the root with its record from 6.0 to 2.5. That is less than the rows add
up to, since the calls got slower once the benchmark's goroutine changed cores for the parallel tree. CPU time for a call
is unchanged within the noise, also for slots of 3 and of 100 calls.

## Large slots beside the loop, and reads beside slots

The loop also reads links, starts checks and roots, and answers. That was over a quarter of its time, and none of it happened
during a slot of 10 ms or more.

- **A slot of 320 entries or more runs in a Work.** Few things need the replica meanwhile. They read a summary or wait for
  one turn that is left free after each such slot, and `Runner.Replica` panics if anything else tries. Smaller slots run in
  place as before. The simulator and the executor's tests lower the threshold.
- **A view is a slot's number, and takes a read lock for each `Get`.** The undo lists already were the versioned table that
  [I thought this needed](executor-reads.md). A query waits only during `Apply`, and slots do not wait for such a round.
- **Provisional reads use a view too, while nothing is unresolved.** Otherwise they still run between slots, in rounds of their own.

These were measured only together with the steps above. One run each of `one-exchange.toml` at 60,000 a second for 10 s, on
18 cores of a machine with a load average near 100:

| | orders, p50; p99 (ms) | reads | executors' busiest loop | executors' cores |
|---|---|---|---|---|
| before | 80; 282 | 121; 864 | 0.79 | 6.96 |
| after | 46; 110 | 38; 88 | 0.26 | 6.49 |

At 80,000 and 90,000 that machine ran out of cores: about 50,000 were final, and a slot took 16 µs an order by the clock for
10 of CPU time. So it says nothing about 150,000.

At peak, in two pairs of 8 s runs on that machine, executors took 6.90 and 7.11 cores before, and 6.61 and 6.92 after. The
p99 was worse in one pair and better in the other, as was that of saving, in which executors have no part.

## Calls in parallel: not built

This is reasoned from the profile. Orders in different markets seldom conflict, so lanes by market could run on overlays, with a
serial pass that checks what they read. But that pass must still look up each key's cell, remember the id and record
the outcome, which is about half of the calls' 4.7 µs. It would gain some 2 µs of serial time and add about as much CPU time,
on machines whose eight cores are nearly all taken at this rate. It becomes worth trying with more cores.

## What is left

- **The calls mostly wait for memory:** for cells, for positions and makers' balances that cannot be guessed, and for pages.
- **A cancel reads every page of its price, oldest first.** That is 7% of the calls' time in the benchmark. After an overload
  it was over a quarter, probably since orders whose cancels were refused stay in the book. An index by id would cost every order a write.
- **An old view costs a probe for each later slot,** so reads that have fallen behind get dearer, and fall further.

**Wrong guess.** That the cells' hash chains were too long. The misses were on the cells themselves.
