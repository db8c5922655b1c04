# On a busy machine one caller's long requests made a gateway unavailable (partly open)

**Found by** a review of [the checks that had been loosened](../loosened-checks.md): we counted how often the isolation tests' bystanders resend on `unavailable`.

**How it showed.** On two cores beside six busy loops, a neighbour kept 16 or 64 reads of 1,024 queries open, in JSON. Bystanders then committed nothing in their first 4 s, and their median wait was 9 to 50 s. They were told that
storage or the sequencers did not answer, or that the gateway had not caught up. The tests passed all the same, but for one run in which it outlasted their minute.

**Cause.** A profile showed the gateway with 13% of a core, of which 73% went on decoding requests and 8% on its core. The budget for heavy calls allows a third of the machine's cores, in estimated
time. That was five times what the process got, so it held nothing back. All the open requests were decoded side by side, and the core had its turn as one among them.

**Fix.** A caller's requests that cost over 0.25 ms are counted and decoded one at a time. That needs no knowledge of how much time the process gets.

| neighbour, on two cores beside six busy loops | resends in each run, before | after | a bystander's median wait, before | after |
|---|---|---|---|---|
| 16 open reads with large answers | 298; 1,621 | 0; 0 | 14 to 25 s | 1 to 7 s |
| 64 open reads of descriptions | 58; 703; 7,804 | 0; 13 | 9 to 50 s | 1 to 4 s |
| 32 open reads with 2 MB of arguments | 0; 828 | 0; 0 | 5 to 7 s | under 1 s |

The rest of the machine was busy too, and unevenly so.

**A wrong guess.** We first made only the second step wait, in which the items are made. Requests that are refused for their many items never reach it, and still caused 2,294 resends.

**What lost.** One at a time for the whole gateway. That worked too, but a caller's long requests would wait behind all of another's. Charging the budget with measured time, which we did not try: it would also count every pause of the machine.

**Cost.** One caller's long requests get one core for decoding, as those over 1 ms had already. Submissions in a binary stream are decoded as they arrive, as before.

**Left.** Many callers still get a turn each, and so do short requests. Answers and spans have only their budgets, with the same flaw. Beside a hundred watchers of old slots,
bystanders resent 526 times in one run under that load. In four more runs they resent 208 to 1,002 times. The gateway had 12% of a core, of which 82% went on watchers, mostly to encode spans as JSON.
A watcher gives its caller's turn back before it encodes, so the spans are encoded side by side. A fix must hold a turn while a span is encoded, but not while it is written, or a slow reader would stop its caller's other watchers.
`TestOneCallersWatchersLeaveAStarvedGatewayItsTurns` is expected to fail. It has a simulated processor, and measures the wait for a turn, not the refusals.

**Test.** `TestACallersLongRequestsAreDecodedOneAtATime`, in `internal/process/api`, which fails if the wait is taken out.
