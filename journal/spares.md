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

## One way to try again

Go had three ways to find a gateway that talks and gets nothing done: its last progress against the others', a record of which chains it hears, and probes that fed that
record. It also kept one earlier attempt, by a rule of which was the most promising. TypeScript keeps all attempts open, and avoids a gateway that is outrun.

Go now does the same, with one addition: an outrun gateway has 120 ms more to answer. A Go client moves all its requests from a gateway that it avoids, and two gateways that wait for
the same chain end within moments of each other. All tests of the three old ways pass unchanged. TypeScript now leaves a gateway that stutters.

**Not merged.** A review wanted the rules for slow lines to go too. They stay, in both clients: without them an overdue upload or download gets a copy on the same line.
Making long reads calls from the start would not do, since a read of one query can have a long answer too.

**A spare waited too long in two ways.** A read's spare waited for the patience of a request that crosses the network, which grew to 8 s once a light client had measured a far gateway:
24 reads took 11 s, where the release took under 9. And a call's spare waited eight round trips of the congested gateway itself, so a proof from the log took 32 s in place of 2, in
9 of 150 runs. Both now wait a second, and eight round trips to the nearest gateway.

**An answer that takes over a minute to arrive** was too old to believe. Judging it by the time of the request would have let a gateway hide a replaced key for 150 s in place of 60.
So the client fetches a new final header, as followers already did, and only the age of the state that was read counts from the request.
