# The return from a crash

**Problem.** When every node crashed for 2 s under load, service suffered for 5 to 19 s more. An earlier study blamed the replay: checkpoints are up to 12 s old, and all three replicas fetch those
sections from storage and run them again.

**How we looked.** Nodes logged each stage of their start, and a script read their metrics every 0.4 s. The runs are `crash-at-twice-peak` on 32 cores and `crash-under-load` on 6, with the crash after 5 to 12 s.
Each figure is one run unless it says otherwise, and the host took processor time from most runs on 32 cores.

**Wrong guess: that the replay is most of it.** With `recovery_ms` at 8.8 s, the log stood until 3.2 s after the restart, and the first submission was saved at 4.0 s. The exchange's primary had its state
after 5.2 s, and had replayed by 6.8 s.

## The replay

| option | `recovery_ms` at twice the peak; on 6 cores | cost |
|---|---|---|
| as it was | 8,782; 5,461 | |
| a checkpoint every 0.5 s; every second | 5,992; 4,266 | on 6 cores, the slowest bundle of a calm second went from about 250 ms to about 550 |
| a tail | 5,471; 4,720 | one write and one sync for each step |

A checkpoint makes two files, syncs four times, merges its changes and indexes its outcomes, whatever it holds. A step of the tail only copies what is already encoded, and overwrites blocks that the file has.

Not built: a journal of sections, which saves the fetch and the signatures but still runs every call, and writes each submission three more times. A step for each slot would take the chain's unresolved work
80 times a second. A tail without syncs is lost in a power cut, which is how all nodes crash together.

**A start turns the tail into a checkpoint.** It could have gone on from memory. But then recoveries, give-ups and snapshots would each have had to know of a third place for slots, and an executor beside
a stopped log would have had unsaved work for good. This way a crash is a clean stop that came a moment earlier, and only two things are new: going back deletes the tail, and a tail that does not give its root is ignored.

## Clients waited for their own failed dials

A gateway ends the streams that began before it had a slot, since their clients could not check their clocks. Clients counted that as one more failure after those of the outage, and waited 0.5 to 0.75 s.
A greeting now ends the count. On a small network, the first submission after a gateway had joined the log came 0.57 and 0.69 s later before, and within 0.1 s now.

## The tree was built on one processor

A node gets processors as it shows use of them, and `parallel.For` takes as many as there are when it begins. A loader now asks for one for each 65,536 keys. From the exchange's last key to its root took
0.8 s without that, and 0.0 to 0.6 s with it (three replicas in each of one and two runs).

## Some nodes cleared 512 MiB before they began

In most runs a few processes reached their first line 1.3 to 3.1 s after they were forked, where the others took 0.3 s. A stopped log waits for every executor and gateway, so one such node held up all.

| left out | the latest first line, s |
|---|---|
| collapsing the program's pages, which was our guess | 2.9; 3.1 on 6 cores |
| that, and the long turns of a node that is not ready | 2.1; 1.5 on 6 cores |
| those, and the advice for the heap | 0.6 |

[That advice](huge-pages.md) allocates 512 MiB and means to touch none of it. But Go clears a whole allocation if any of its pages was used before, which depends on a collection during the program's
initialization. The range now comes from a `strings.Builder`, which clears nothing.

A small program that frees 16 MiB and then makes the allocation had over 500 MiB resident in 20 of 20 runs, and at most 20 with the `Builder`. Our first test passed without the fix, since it met no used page.

## What is left

With three shared executors on one core at 2,000 submissions a second, a chain fetched at most 57 sections after a crash, and 357 submissions failed where 4,000 were due in the outage. The earlier study had
3,400 to 5,900 sections for one executor's twelve chains at 3,000 a second, and we had 233.

**The target of 3 s is not met at twice the peak.** Before the last fix above, runs took 4.7 to 6.8 s, or did not recover before the load ended when the host took much time. On 6 cores they took 3.7 to 5.2 s.

- **Loading.** The exchange has 939,000 keys. Running its genesis takes 0.8 s on one thread, and 2 s beside 119 other executors that are starting. A short run's checkpoints all lie on the genesis.
- **The slow tail after a clean stop** appears to be the clients' retries. What was sent in the last 3 s of an outage arrives in its first second after, and only spare capacity works that off. In the traces,
  executors were within a few slots of the log while thousands of submissions queued at the gateway. Serving new work first would shorten the tail, but would have to keep each sender's order. We did not try it.
- **A stopped log waits** for every executor and gateway to answer. That took 0.3 to 1.4 s, while executors shared their processors with their own loading.

## A second look, with trains

One run at twice the peak on a calm host had a `recovery_ms` of 4,557, and the log went on 1.6 s after the restart. Another, on a busy host, had 7,289 and this course:

| seconds after the first executor began | the other 117 executors: median, last | the exchange: median |
|---|---|---|
| the process has begun | 0.3, 1.1 | 0.4 |
| its keys are loaded | 0.8, 2.4 | 2.3 |
| its tree is built | 1.1, 2.8 | 2.8 |
| its tail is saved | 1.2, 2.9 | 2.9 |
| it has caught up | 1.9, 3.0 | 3.3 |

The log went on at 1.9 s. Every core was busy for the first second, with 12 million keys in all. On an idle core the exchange's genesis takes 0.45 s, and its tree 1.2 s of processor time (`BenchmarkGenesis`).
In a fresh process on a virtual machine, two fifths of the load went to the kernel's first touch of memory, and a third of that memory was garbage from the genesis.
The next things to try are to save a large first state once, so that no start runs the genesis again, and to let standbys load last. Neither is built.

**A wrong guess:** that gateways take submissions while the log still stands, which then hold up new work. A test of that passed without its fix, since no sequencer lets a gateway join before the log goes on.
On a small network the clients' budget also held what waited to 12,000 submissions. Why service takes 2 s and more after the last chain has caught up is not traced.

**Shared executors** began their seats one by one, each in a turn of its own, behind the seats that were loading. On a crowded machine the last began after 2 s, and the log waits for it. They now begin in one turn.
Before that, `crash-under-load` on 6 cores had a `recovery_ms` of 3,992, 4,223 and 3,759, of which clients saw no slot for about 2.2 s. What the change gains is not measured.

## Handing over at a stop

A gateway already answered what it had taken. A primary that was told to stop ran no further slot, but went on vouching for sections while it saved, so its standby could go back to rest. It now calls the standby
first, and vouches no more. A sequencer [has since done so too](tails-of-faults.md#a-sequencer-that-is-told-to-stop).
