# The gateway in parts, and overload in three rules

**Problem.** The gateway was one object of 4,200 lines in which thirteen types embedded their parent. Each submission had
two closures, a cancel function and a round of a lock for every update. Seven controllers in it answered to overload, four
of them to "this chain is slow", and they judged senders only by their keys, which are free.

Whole-network figures here are single runs on a machine that was also running builds and tests, at load averages of 60 and
more. They show causes, and are no measure of capacity.

## The way of a submission

A stream or call opens a session, hands in a list, and gets one list of updates for each turn. The form is checked and the
digests are computed on the stream's goroutine, in place. The bytes are copied once, into their section.

`BenchmarkSlot` takes small transactions from bytes to last update, without signatures or coding: 1.7 µs and one allocation
each, of which 0.7 µs is in the loop. At 40,000 a second that is 3% of the loop.

| at `peak.toml`, all four gateways | before | after |
|---|---|---|
| cores | 4.20 | 4.08 |
| of them: moving messages, API included | 2.15 | 2.08 |
| checking signatures | 0.98 | 0.97 |
| KB allocated for a submission | 19.1 | 15.3 |

Both runs had the old client and HTTP/2. So **the rebuild by itself saved next to no CPU**: the gateway's own logic was a
tenth of it before and after. What is left on this path is users' signatures (0.67 cores), nodes' signatures (0.34), coding
(0.15) and about 42 pushes for each batch.

**Signatures.** Groups were cut at 64, and the rest was checked at the seal. Now one check starts when it would just end by
the seal, and only what comes meanwhile is left for the last moment. One check of the whole slot would be a little cheaper,
and would add its 2 ms to every submission (reasoned, not measured).

**One allocation each, not one for each slot.** A submission for a dead chain stays as long as it is watched, and would keep
its whole slot's memory alive. So each has one object, with room inside for one leg and one watcher.

## The windows

These were [replaced](one-admission.md).

The gateway's window and each chain's are one type, and [limits.md](../docs/reference/limits.md#overload) has its rule. It replaces
the shed fraction from lag, the strained state with its three quarters, the senders' sketch with its allowance, and two
budgets of bytes. The tests in `admission` run it against a queue model, and those in `gateway` against whole simulated
networks.

**Sharing.** A caller may take what others leave, and always an equal share. That alone does not help senders behind one
caller, since every fresh key is under its share. So a sender may hold eight times its caller's free room, which is the
dynamic threshold of switch buffers: one flooder stops at 8/9, and needs no state but its count.

**Hanging up.** The old shedding read the log, so it could not be evaded. A window can, by cancelling once saved. So a
cancelled leg counts until a report covers its slot. Bundles' legs are released in the same way, which keeps a dead chain
from filling a healthy one's window.

**The delay without a queue is computed, not learnt.** A gateway that starts during an overload would learn the queue as
the norm, and take the chain from the others (reasoned). Three round trips and two slots serve instead.

What failed in the models:

| tried | what happened | now |
|---|---|---|
| limit from the measured rate alone | with four gateways at 20 times a chain's capacity, work left in clumps, each took the whole rate for its own, and waits swung up to 3.5 s | a late window is also cut to its limit divided by the delay |
| that cut in every sample | the first backlog's delay cut it again and again, from 349 to 9 | it is cut once for each turnover |
| one threshold of lateness, and steps in the limit | with slots of 48 ms the intended queue was itself late, and 62 of 1,300 neighbours were refused | a narrowed window allows for its target, and falls more slowly than work leaves |
| widening only when the delay is low | a delay of 240 ms that was no queue kept it narrow for good | it also widens after a second with no refusal |

**The price of absorbing bursts.** The old window narrowed at its first overflow, and a flood's first waits stayed under
450 ms in the model. It now stays open for about a second of work, and the model's bound is 1.2 s. In return 2 s at three
times the peak, against a capacity of 2.5 times, are not refused.

**Left open.** Gateways that all flood one chain drift to equal parts only slowly: at 400 a slot and 20 times that offered,
one had 16,000 where another had 143,000, before the cut above was added. The test now asks that none gets under half of an
equal part, at up to 100 a slot.

## Two wrong guesses, which only a real flood showed

We moved every decision into the loop, since one costs 0.1 µs, and let reads keep only their own budgets. In 7 s of 400,000
a second the network then finalized 2,000 to 10,000 a second.

- Reads took most of each turn, and turns grew past 100 ms. A refusal waited for its turn, so clients flooded on meanwhile.
  A caller that has no room is now refused before decoding, from counters that each turn sets.
- Receipts queued behind the signatures of thousands of readings: storing took 733 ms at the median. Readings now have a
  second queue, and few may be open while submissions queue.

| step | final a second in the flood | served, p50 and p99 (ms) |
|---|---|---|
| as first built | 2,000 to 10,000 | 6,700; 16,200 |
| refusing before the turn, and 256 open reads once the window has narrowed | 3,000 to 68,000 | 1,530; 5,000 |
| readings' signatures last, and 512 open reads from when the window is half full | 52,000 to 71,000, after a first second of 18,000 | 870; 2,200 |

The last run had 17.5 of the machine's 32 cores. Its waits are twice those of [the earlier rules](overload.md) on a free
machine, and have to be measured again on one.

`hot-chain-lags.toml`, cut to 20 s, refused 59,552 submissions, all for the exchange, and none of the other 418,000.
`wide.toml`, cut to 5 s, refused nothing.

**Not reached.** Of a burst of 62,500 a second at 2 KB for 2 s, 19% was refused. The busy machine finalized only 33,000 a
second in it, so the queue passed the open window. Most of the wait was before the certificate: 51 ms at the median until a
turn took a submission, 147 until its seal and 311 in storing. Whether the gateway lacked processors, or paid for the growth
of its heap, is not known.
