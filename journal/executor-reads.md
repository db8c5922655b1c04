# Queries run in rounds between slots

**Problem.** Queries first ran among the events, and an exact-slot view searched each later slot's undo list from end to
end. With 50,000 orders and 10,000 reads a second on one exchange, a profile showed reads taking 7.2 s of the event
loop's 10.8 s. Worse, the further the chain fell behind, the more each read cost.

**Choice.** Each slot's undo list gets a hash index. Reads that are due run as a round of up to six Works while the state
stands still, so nothing needs a lock; slots go first between rounds. A few reads on a quiet chain still run in place.

**Figures** (`one-exchange.toml` cut to 12-15 s, one replica killed for 3 s; one run each, on a machine with a load
average near 100, so only the direction is certain):

| | final a second | refused as lagging |
|---|---|---|
| before | 13,700 | 45% |
| after | 44,200 | 12% |

**Wrong guesses.** That reads are cheap: a book's query costs several times an order. And that running a call costs the
8 µs seen in the simulator: with 2 million users and a busy machine it was about 13.

**Later.** Running calls and read rounds excluded each other, which [showed on a slow machine](executor-cpu.md). Most
rounds now [run beside the slots](one-chain.md).

## Budgets

**Problem.** A round was 144 queries whatever they cost. One read of 1,024 `audit` queries stalled a chain for 2 s, and four
callers got half of its submissions refused (measured on 0.1.0, and not again). Three limits in the gateway followed the
load of submissions, and none knew what a query costs or who had asked.

**Choice.** A round is one Work, and ends at a cost of 1 ms by fuel and bytes. It also ends after 3 ms by the clock, since
a query can be slow without fuel. The gateway names each read's caller, and the executor serves first those that have
used least. Callers in debt share half of the time. One bound a chain, of which a caller gets at most half, replaces the
gateway's limits. A limit on one read's fuel was left out: a heavy read is only slow, and fails only if it outlasts the 1,024 slots that
executors keep.

On running processes, four callers with 1,024 `audit` queries each over 20,000 accounts took the p99 of 300 payments a second
from 25 to 49 ms, and none was refused (one run).

The price is that a chain's queries get half a core of each replica, where they could take six.

**What failed.** Heavy readers still made others wait 84 ms in place of 22, in the simulator. An executor that made a
heavy caller wait looked dead to the gateway, which sent everyone's reads to the standby. Now only one that was outvoted,
or has served nothing at all meanwhile, is asked last. And those four readers were told after 5 s that too few executors
answer, so a question is no longer given up while others of its read are being answered.

**On a full executor the 3 ms starved reads.** They ran from when a round was handed to a thread. If the thread came late, the round ran one query, and its caller was charged for the whole wait.
An earlier study measured reads with a p99 of 12.3 and 2.5 s, where writes had 2.2 and 0.5 s. It lifted the limit for rounds that hold up no slot, which left the charge, and would let queries that are slow
without fuel hold up other callers. Now a round's time begins when its queries do, for rounds of every kind. With three shared executors on one core, reads had a p99 of 184 ms and writes 190 at 3,000 submissions a
second. At 4,800, which that core could not carry, 760 reads waited at one executor, against 7,572 before (one run each, on a busy machine).

**Watchers** cost the gateway's processor, by showing outcomes as JSON. They share a third of its cores, and callers take
turns. On a gateway with one core and 300 payments a second, one run each:

| | payments' p99 |
|---|---|
| no watchers | 26 ms |
| 100 that resume, in 0.1.0 (not measured again) | 9.7 s, and most were refused |
| with the budget, which could be saved up for 100 ms | 122 ms |
| with 5 ms, and spans of 16 KiB while it is in use | 40 ms |
