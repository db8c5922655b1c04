# Cores, and what it costs to run 143 of them on one machine

**The seam.** Every role is a state machine that acts through `node.Env`: send, a timer, work beside the events, a clock
and randomness. We chose callbacks over returning a list of effects, as etcd's Raft does, because gateways and executors
have dozens of kinds of effect, and a list would name each twice. The simulator implements the same interface.

**Problem.** The first full run at peak finalized only 16,700 to 19,800 a second, on 22 to 24 cores. A profile of the whole
machine put 5.4 cores in signatures, 3.8 in the Go runtime's wake-ups, 3.7 in sockets and TLS, and 2.1 in allocation and
collection. Resolving bundles took 1.2. A node mostly sleeps, wakes for a fraction of a millisecond, and finds its
caches cold. One message costs about 70 µs from end to end, and there are about 66,000 a second.

| tried | result | kept |
|---|---|---|
| `GOMAXPROCS=4 GOGC=400` for all | 16,800 to 23,200 a second | no: wrong for a hot chain, and for a large heap |
| a governor that fits both to the node's load | the full 25,000, together with the next two rows | yes |
| raw system calls on sockets, which never block | the runtime's monitor thread fell from 6% to 1.9% of the machine | yes |
| dialling every peer at the start | handshakes had taken 1.5 core-seconds of the load's first 0.6 s | yes |
| executors at `nice 10`, so that sequencers run first | bundle p99 rose from 129 to 167-191 ms | no |
| one timerfd for all of a node's timers | see below | yes |

**Timers.** The monitor thread still took 0.5 cores. Its source shows why: it sleeps until the process's next timer, so
each timeout wakes it, also one that was stopped. And an idle Go process waits in whole milliseconds, which made each
beat and proposal up to a millisecond late. The host now keeps its own heap of timers behind one timerfd.

In the executors its share fell from 0.29 to 0.10 cores.

**One processor.** Sequencers and storage nodes first had at least two, so that they could read while they synced. In one
run with half of each on one processor, those sequencers took a third less CPU and those storage nodes 13% less. Latency
was the same within the noise. They now start with one.

**Short turns.** When a slot is final all executors wake at once, and each hop of the next vote waited behind one. Linux
lets a thread ask for a shorter time slice, which gets it the processor sooner and no more of it. Bundle p99 in three
rounds of 8 s was 139, 155 and 104 ms without; 105, 112 and 162 with it for sequencers and storage nodes; and 107, 103 and
105 with gateways too, which we kept.

**The page cache.** The first run on a new virtual machine was always the worst, by a factor of five. Storage nodes took
160 MB of new memory a second for the cache, and the host has to find each page on first use. Logs now keep only their
last 4 MB cached. On untouched memory, bundle p99 was 364 and 399 ms against 950 and 558. The cost: a node that catches up
reads from disk, and recovery from `blackout.toml` took 3.4 s in place of 2.3 to 2.4 (one run against two). The heaps
still grow by 3 GB in the first seconds of load, which remain the slowest on such a machine.

**Wrong guess.** We expected a lower priority for executors to protect the critical path. Executors are on it, twice for
each bundle.

**Considered and left** (estimates from the profile). Skipping the read that ends in `EAGAIN` would save 0.12 cores, and
needs all decryption to run inside the poller's callback. An event loop of our own in place of Go's poller might save 1.5,
but it would block in a raw system call, lean on signals for garbage collection, and need a second version for other systems.
