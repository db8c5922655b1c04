# More load than the network can carry

**Problem.** Past its capacity the network should keep finalizing at that capacity, and be quick again once the flood
ends. All runs here were on a shared 32-core machine whose speed varied severalfold, so only neighbouring runs compare.

**A window at the gateway.** Once every save for 400 ms has been a target slower than the best seen, unsaved
submissions are limited to the rate of saving times that delay. With a target of 100 ms a queue model kept all its
goodput. Real processes did not: as the offered rate rose in steps, they finalized 76,000 small submissions a second at
90,000 offered, and 57,000 at 110,000. `overload.toml` got 41,000.

The wrong guess was that all added delay is a queue. On a saturated machine each hop also waits for a core, and no
refusal shortens that. The window then narrows to its floor, and small batches cost more for each submission. So the
target is now 400 ms (`1bb9129`). The open window, which was 64,000 at each gateway and let seconds of work in before
it narrowed, now follows the rate. Reads are shed with submissions, and one chain may fill only three quarters of it.

**A throttle in the client.** Refusing costs a gateway about 4 µs and the client about 5 (estimated from profiles),
against some 300 for serving, but a flood has many. In `4503e18` a client sent an overloaded gateway only 1.5 requests for
each answer, and refused the rest itself. It gained nothing, and was taken back.

The table is of 8 chains with the nodes pinned to 10 cores and the generator to 10 others. They finalized 22,000 to
26,000 a second when offered little more than that. The flood was 128,000 a second for 10 s, between stretches of 8,000.

| | final a second in the flood | backlog 9 s after it (some 700 before) |
|---|---|---|
| 100 ms target | 17,300 | 6,700 |
| 400 ms target (kept) | 19,800 | 530 |
| the same, with the throttle | 18,000 | 1,500 |

That is about 85% of what can be sustained, short of the aim of 90%. Most of an accepted bundle's wait lay outside the
gateway's own stages, where the window cannot see it. Our guess was that each message waited its turn for the gateway's
core, so since `420493b` submissions that are all refused do not enter it. On the whole `overload.toml`, one run each,
both with the throttle:

| | final a second in the flood | backlog in the flood | p50 and p99 of transactions: first phase | last phase |
|---|---|---|---|---|
| every refusal through the core | 52,000 | 370,000 to 760,000 | 75, 206 ms | 133 ms, never |
| refusals beside it (kept) | 47,000 | 200,000 to 300,000 | 86, 201 ms | 91, 544 ms |

No node died, and all nodes' memory rose from 12 to 18 GB and then fell. The generator was short of CPU, and left a
third of the first flood and half of the second unsent, which also lowers the backlog.

**Reads kept the flood going.** The last phase's tail stayed at three times the first's. The clue was its reads, with a
p99 of 7 s: the gateways still held tens of thousands of questions for the exchange, asked all three replicas again
every 400 ms, and the replicas answered the old copies in turn, between slots. A chain that owes 256 overdue answers now
gets no new reads. One run each, on a machine with other work:

| | final a second in the flood | transactions' p99: first phase, last | reads' p99: first, last |
|---|---|---|---|
| before | 53,000 | 106, 341 ms | 47, 7,363 ms |
| with the limit (kept) | 61,500 | 99, 145 ms | 45, 61 ms |

**Left open.** The last phase was still slower than the first there. Lag is counted in slots,
which stretch on a saturated machine, so a chain is shed later than it should be.

**Growth with time.** Heap profiles of each role at 2, 5 and 7 minutes of 2,000 submissions a second on 3 chains showed
nothing that grew but the state and the buffers of links, which keep their size after a stall. Remembered ids stayed at
a minute's worth. The exchange's state was still growing, ever more slowly, probably as more users traded in more markets.
