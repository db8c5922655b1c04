# One kind of spare, and gateways that stutter

**Problem.** An attempt that takes long cannot tell whether its gateway is slow, or the client's own line. Go had three answers: [brief calls](bugs/long-reads-on-a-slow-line.md)
for reads of many queries, a resend for other reads, and a doubling patience for the log. The resends shared a thin line with the first answer, and all timed out.

**Now the attempt stays open, and another gateway gets a spare,** in both clients. The spare is a call, so it can be broken off. It goes on only if it gets three times the bytes of the first attempt,
or that gets none. The first verified answer wins. Two tests that were expected to fail now pass.

**A gateway that stutters is left.** One that paused for 100 ms in every 500 doubled the p99, since clients waited 120 ms before they judged it. A stream with 32 open requests now
has a heartbeat every 10 ms. A busy Go client moves its requests after 30 ms of silence, in their senders' order as for any failed gateway, and stays away for 5 s.

| bundle p99 in `short-pauses`, cut to these two phases | calm | a gateway pauses |
|---|---|---|
| without it, on a quiet machine | 77, 88 | 175, 179 |
| with it, on one that had other work | 76, 70, 67 | 74, 81, 68 |

No call was `overtaken`. In one more run with it, the other work disturbed both phases: 162 and 117.

Sending each submission to two gateways lost, by estimate: it costs as much while machines are calm, and one copy could pass its sender's earlier call. Clients leave one gateway
in four at most, and none during an overload, so that they do not herd.

**Left open.** The clients do not yet try again in one way. Go still has its own rules for moving submissions, for probes and for slow lines, and TypeScript does not leave a gateway that stutters.
An answer that takes over a minute to arrive is too old to verify.
