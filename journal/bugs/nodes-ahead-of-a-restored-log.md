# Storage nodes, gateways and running executors went on past a restored log

**Found by** a test of the operator's tools (storage nodes), and as what was left of [an earlier fix](executors-ahead-of-the-log.md).

**How it showed,** on real processes, after all sequencers were restored from a backup:

| what was newer | result |
|---|---|
| every storage node | payments that were confirmed afterwards could not be fetched, and the audit failed, while `status` was healthy |
| one storage node | it counted as complete, and lacked the batches of the slots that it skipped |
| gateways and executors, left running | verified final reads and lookups showed a lost payment |

**Cause.** A follower goes on after a slot's number, in whatever log it is given. It compared only a slot and its child. A storage node
signed for batches that were ordered in slots which it never read again, and dropped them as expired.

**Fix.** `follower/continuity.go`, for all three roles. A follower keeps a mark of its head: the slot, its time, and the topic's last slice.
A storage index keeps the mark too. A node stops at a proven slot that cannot be of the marked log.

- While the second log is behind, its slots are dated too late. A follower whose probe gets no answer asks for the newest.
- Once it has passed, its next slice names another one before it. That can agree by chance, so after a start or a silence the follower asks for
  the marked slot. Meanwhile an executor runs and tells nothing, and a storage node settles nothing.
- An executor also asks once more sequencers have started than may lie, so it is silent before the second log has a slot.
- A storage node may sign before it knows. It drops nothing until then, and a new index finds those batches. An index of a release has no mark,
  so that node signs only once the log is as far as it is.
- Executors that no sequencer reaches hear of nothing. So a gateway says when it joined, ahead of each question about the past, and an executor
  that has no slot as late waits for one. Without that, a new gateway took a lost outcome from them (on simulated links).
- A barrier passes only if some sequencer has voted as far as the gateway has read. Within the fault bound one always has.
- A slot that lacks a change of the registry that the node knows, and is dated after it, stops the node too.

| rejected | why |
|---|---|
| the first draft: a storage node waits until the log has passed it, and doubts only on hearing of starts | the wait is 15 days for a day of load. The node still skipped slots, and a node that missed the starts lost data as before |
| a new index unasked | it frees the last copies of the lost batches, also when the sequencers were merely started on the wrong disks |
| a lease on answers | no lookups while the log stands |
| doubt at any one start | one liar could hold every executor |

**Wrong guesses.** For a lost change of the registry we first said to remove the files outside `data`. On real processes the sequencers had stored it
inside too. An executor in doubt was not ready at first. The simulator showed that as a lapse after each restart of the sequencers.

**Cost.** A message of 9 bytes with each question about the past, and a round trip for a new gateway's first one to an idle chain. One round trip for an executor after f + 1 sequencers have started or it was cut off, or about a second if its slot is in archives that are down.
If the log stands and no sequencer that is up has its slot, it waits for one. In five runs of `blackout-small` on four cores, recovery took
1.25 to 1.54 s, and 1.28 to 1.44 s before. `rolling-restart-small` needs none, as before.

**Left.**

- A gateway and a chain's executors that were all left running, and that no sequencer reaches, tell lost outcomes until one does. No fix
  keeps lookups going while sequencers are down (see below). `TestAGatewayThatIsCutOffWithItsExecutorsTellsNoLostOutcome` is expected to fail.
- If the last slices agree by chance and no sequencer gives the marked slot within a second, a node goes on until one does.
- [A certificate whose shards were lost](restored-log-orders-lost-shards.md) has a file of its own.

**Why the cut-off nodes cannot know.** Take two runs that are the same until a gateway and a chain's executors lose all other nodes. In one the rest stay down, and in the other they are
restored. The cut-off nodes get the same messages at the same times in both, so they answer alike. In the first run the outcome is true and owed, which
`TestExecutorsThatAreCutOffAnswerAGatewayThatJoinedBefore` requires after a minute. So they tell it in the second.

| way out | why not |
|---|---|
| a lease, or a barrier for each answer | it gives up those answers in every outage of three sequencers, which is within the fault model, for a restore that is past it and skipped its first step. Any lease also outlasts a quicker restore |
| the restore waits for the nodes' leases | sequencers cannot tell a restore from a blackout, so every blackout would last as long |
| the word of restarted storage nodes | it helps only if they reach the gateway, and a blackout looks the same |

The signatures on a lost outcome stay valid in any case. Verifying clients have a lease of their own: they refuse a gateway whose newest header is over a minute old (`proof.MaxAge`).

**Tests.** `restored_test.go` in `storage` and `gateway`, and `executor/restored_log_test.go`. Each part of the fix was taken out in turn, and a test failed.
`TestAnExecutorThatRunsThroughARestoreTellsNothingMore` restored its stand-in sequencers without a start, which no real one can do. They announce it,
and it asks 100 times in three cases where it asked once in one.
