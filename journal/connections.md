# Room for many clients

**Problem.** Each client opened a stream to every gateway, and each stream counted as one of a gateway's 1,024 calls. So a whole network served
1,024 clients, however many gateways it had. Raising the limit only let clients take the descriptors that the node needed for its links.

**A gateway works out its room** from its descriptors and its memory, after setting aside what the node needs for the peers in the registry. A fixed
default lost: it is too low on a large machine, and unsafe under a low `ulimit`. A few descriptors are kept for telling further clients that the gateway is full.
Without that, a full gateway looks like a dead one, to `status` too.

**An idle stream has no writer.** One starts when there is something to send.

**A light client keeps one stream,** and a busy one keeps one to each gateway. One stream for all lost, since a busy client must spread its chains,
and needs a second gateway at once when one fails. The cost is that a light client hears of changed keys from one gateway, and pays a handshake when it moves.

**A planned stop drains** for up to 5 s. Closing idle connections at once cuts off a call that is just on its way, so callers are first told to close theirs.

**The registry is compressed.** A new client verifies every change since the genesis file. After 3,000 changes, that took 520 KB and 5.1 s on 1 Mbit/s
(an earlier test's figures). It now takes 44 KB, and the first payment commits after 0.43 s. Those were changes of a quota with one approval each.

| on a machine that was busy with other work | |
|---|---|
| live heap and stack for an idle client | 11.5 KB |
| with two watches | 17 KB, and 26 KB resident |
| room under a limit of 20,000 descriptors, with four chains | 18,281 |
| payments that committed under a limit of 500, beside 600 idle clients, while two storage nodes restarted | 700 of 700 |
| a planned stop under load | 1.0 s, and no call cut off |

**A wrong guess** was that a newcomer could take the place of any connection that was being turned away. Under a crowd, `status` lost its place before it had its answer.

**A crowd slows the peak,** [well past the goal](../docs/performance.md#a-crowd). The largest cost in a gateway's profile is garbage collection, a quarter to a third, since each one scans all clients. So a node with much to scan
now gets more headroom and four processors. The gateways took 8.5 cores with that and 9.0 without. But bundle p99 was 359 to 421 ms with it, and 266 and 320 without; in a third run without it, on a busy host, there was no p99. The runs
without it also lacked [the spare for stutters](spares.md), so either may have lengthened the tail. They were not measured apart.

With one of five gateways killed at peak, its 11,892 users were served again within 1.6 s, and missed nothing. The others refused 2.3% of that run's submissions as `overloaded`, and 271 were
`overtaken`. That is one run of 12 s on a busy machine. At 8,000 a second with 6,000 users, none was refused or overtaken.

**Left open.** A start still grows with the registry, since signatures do not compress. By estimate it passes a second at about 7,000 such changes, and sooner with more
approvals or new keys. For a constant start, the log's headers would have to commit to the registry, and a client would verify only the changes of sequencers.
