# Many chains in one executor

**Problem.** Each chain cost three processes, 45 connections, and in every slot its own wakeups, signatures and syncs. An earlier study, which we did not repeat, measured
`many-chains` (400 chains) on one machine of 32 cores: a p99 of 1,270 ms and 64 GB at 25,000 a second, and only 35,000 served of 50,000. Its prototype put many executors' cores on one loop, and got 148 to 172 ms. But there the first chain's
key spoke for the whole link, the shared note was never read back, and one call that looped stopped all.

## Who a shared process is

| option | why not, or why |
|---|---|
| a key for each seat, all proven in the handshake | Needs no change of the registry. But a round still costs a signature and seven MACs from each sequencer for each chain, and a link has to be renegotiated whenever a chain moves |
| a key for each seat, which delegates to a key of the process | Every client would have to verify the delegation, and revoking one needs the registry anyway |
| **one key that many chains list** | Chosen. `TreeSignature` already signs any statements together, and each statement names its chain, so no client changed. A move is the existing replacement of an executor |

Links now join keys, and each message to or from an executor ends with its chain, which costs four bytes by default too. The receiver looks the key up in that chain's entry. We
always send the chain, since two nodes may disagree for a moment about whether a key is shared. Listing a key needs an owner who has it already, or anyone could put a
chain's traffic on another operator's links. The price is that a key is erased only when its last chain has left.

## One loop, or one for each chain

On one loop, a call that never returns stops a hundred chains in all three processes. With a free goroutine for each chain, nothing says when to sign and write for all of them. So the loop runs
no chain's code. It queues events, a worker takes the seats through their turns, and their sends are recorded and carried out afterwards. A round that has not ended
after 2 ms is served as it stands, and a further worker goes on. One worker wakes no second thread, and a slow round gets parallelism by the same rule. All of that uses `Env.Work`, so the
simulator runs the real code.

Each seat has its own `Network`, which adopts the process's between turns. With one for all, a neighbour could teach a seat a redo in the middle of a turn, after its check for one.

## The note

One table holds every chain's note, in two files in turn. An operator who empties a chain's data expects its note to go too, and an era must forget it for good. So a note starts with a tag that is
also a file's name in the chain's data. If the table cannot be written, each chain falls back on its own file, which already knew how to deal with a full disk.

## What was gained

With 400 chains at 6,000 a second on 8 vCPUs, in three groups, one run each:

| | cores of executors | bundles' median; p99, ms |
|---|---|---|
| shared links, notes, and signatures of outcomes | 3.87 | 241; 532 |
| and checks of users' signatures in one batch, one proof of each block, one signature for reports, one source, and no turn for a lazy message | 3.22 | 120; 215 |

In the first profile users' signatures were 18%, a third of them checked singly, and proofs of blocks 12%. Signatures of reports now carry a Merkle path, which only
sequencers see. Their MACs are still of each report, so a voter never climbs a path. A relay could have spoiled a true signature by sending it with a false path, so the pool judges the two together.

With 1,000 chains at 3,000 a second on the same vCPUs, all of a process's chains saved within the same 3 s of every 12, each turn of the loop looked at every seat, and each idle chain's timers woke the process. Mending those
three together took the executors from 3.64 to 3.32 cores, and the bundles from 162; 529 to 118; 333 ms, in one run each.

## On 32 cores

Each row is one run. The p99 is of bundles, in ms. Virtual machines differed much, so the last column has the seconds for which the host kept their processors waiting, over one run or two.

| `many-chains` | p99 at 25,000 | at 50,000 | cores | GB | host's wait |
|---|---|---|---|---|---|
| before those three, with one processor at least: 6 groups, while three processes were profiled | 143 | none; 99.25% commit | 18.8 | | 15 |
| 6 groups | 127 | 231 | | | 0 |
| 12 groups | 142 | 440 | 19.1 | | 3 |
| 3 groups | 147 | 226 | 16.4 | | 1 |
| after them, with two processors, cut to 11 s: 6 groups | 199 | 1,372 | 17.9 | 9.3 | 104 |
| the same | 128 | 227 | 18.1 | 8.6 | 3 |
| 6 groups, early checks | 196 | 672 | 18.7 | 9.6 | 104 |
| 6 groups, early checks, 2 workers | 143 | 340 | 19.5 | 8.8 | 3 |
| 6 groups, 4 processors and workers | 158 | 256 | 18.5 | 8.8 | 33 |
| 3 groups | 166 | 297 | 17.3 | 9.8 | 33 |
| 3 groups, 4 processors and workers | 122 | 220 | 17.0 | 10.1 | 2 |
| the same with early checks | 106 | 215 | 18.2 | 10.0 | 2 |

`thousand-chains` had a p99 of 98 on 14.6 cores in nine groups. Cut to 11 s, in six, it had 114 on 14.9; with early checks 120 on 16.4; with four workers 132 on 15.7; and with one processor 107 on 13.7.

The three runs in [the manual](../docs/operate/scaling.md#shared-executors) came last. One of them took 480 ms at 50,000 a second, on a calm host, and we do not know why. Their 10.1 to 10.4 GB is the peak after 8 s at 50,000. We did not
measure the memory at 25,000 alone; the runs that were cut to 11 s peaked at 8.6 to 9.6 GB in six groups.

**Wrong guesses.** Slots stretch when reports miss the next block, so we tried to shorten a round. *Early checks* wake a seat for each push, and *workers* start a round on several threads. Both are in "Try early checks and several
workers in a shared executor". Together they came nearest to the goal of 100 ms, but only with three large groups, and each cost a core and some p99 with 1,000 chains. We also expected more groups to be quicker. Twelve were the slowest, since the machine is then full
and its sequencers wait for a processor. Two processors stay, although one was as quick: with checkpoints always under way, the governor would otherwise seldom judge the load, and a chain that loops would hold up its neighbours for 10 ms at a time.

**What is left.** An executor's time is now mostly its chains' own: calls 17%, users' signatures 17%, roots 7%, checkpoints 4 to 10%. A sequencer still sends each seat its own copy of a slot's header and votes. One message for each process, with
one Merkle proof, would save on both sides.
