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

**A crowd slowed the peak** at first: bundle p99 was 359 to 421 ms, against 110. [Its cost](cost-of-a-crowd.md) has the cause, and what has replaced the figures for an idle client above.
[A start that does not grow with the registry](light-start.md) came later too.
