# One loop, in turns

The figures here come from a study of release 0.1.0 and of prototypes on it, on otherwise idle machines of 32 cores. They
were not measured again for this page.

**Problem.** At peak, moving messages and waking threads took 8.9 of 20.5 cores. A slot had 1,214 messages, 1,920 wakeups,
8,100 system calls and 480 hand-overs to other goroutines. Of the reads, 1,030 a slot found nothing. Each connection had
its goroutines, and each message was an event with a decision of its own.

**What a wakeup costs,** sender and sleeper together:

| | µs |
|---|---|
| C, futex | 34 |
| C, loopback TCP and epoll | 52 |
| Go, one loop | 64 |
| Go, a goroutine for each connection | 79 |
| a further message in the same wakeup | 18 |

So a loop alone gives 17%, and the gain is in not waking.

**Options,** in a skeleton of 143 processes that sends 716 messages a slot and does nothing with them:

| design | cores | taken |
|---|---|---|
| a goroutine for each connection, crypto/tls | 2.40 | |
| one loop, with AES-GCM records of its own | 2.00 | the loop. The records would be cryptography of our own |
| and pushes, results and reports wake nobody | 1.59; 1.40 in the series below | yes |
| and one connection for both directions | 1.26 | yes |
| UDP | 1.10 | no: it needs records and retransmission of our own |
| Unix sockets | 0.95 | no: one machine only, and in the product it took 9.66 cores against 8.94 |
| blocking in `epoll_wait`, against an epoll set inside Go's poller | 2.09 against 1.73 | the second. The first probably wakes Go's monitor thread |

In the product, a prototype of the loop with lazy links saved 1.1 to 2.4 cores. Lazy pushes were 0.9 of that, and took the
reads' p99 from 35 to 46 ms, so the sender chooses for each message whether it wakes its receiver.

## The design

- A turn takes all events that are ready, calls the core's `EndTurn` once, and writes once to each peer
  (`internal/process/host/turn.go`). The core returns its one deadline.
- The loop has no goroutine. Whoever posts to an idle loop runs the turn, which saves waking a thread.
- Small computations run on the loop, up to 1 ms a turn, since a hand-over costs two wakeups. They run in the next turn, so
  this turn's messages do not wait for them.
- After its handshake a socket leaves Go's poller. crypto/tls then reads and writes memory, and the loop makes the system
  calls: one write for all of a turn's records, and no read that only finds the socket empty.
- Two nodes have a prompt, a lazy and a bulk link. Lazy sockets are in an epoll set of their own, which wakes the loop
  only after a silence. While they are busy they are read at each turn, and at the latest after `node.LazyDelay`.
- The simulator draws the ends of turns and the delays of lazy messages, so no core can rely on either.

**By itself it gained nothing clear,** in one noisy pair of runs made before any role used `EndTurn`, `Compute` or lazy
sending. That fits the first table. The roles' pages have what each gained from it.
