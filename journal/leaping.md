# A sequencer that votes before it has the past

**Problem.** An emptied sequencer verified every slot before it voted. At da203992 that took 49 s after 99,000 slots (not measured by me), and by arithmetic 11 days after a
year. The network bore one fault fewer meanwhile, and after a recovery that needed new sequencers it stood still.

## Proving the ledger's state

Only the chosen option was built.

| option | judgement |
|---|---|
| f + 1 peers vouch for a state | It needs no format. But three retired keys could mislead a node with an old registry, where today it takes five, and one surviving sequencer could help nobody |
| A digest in every header | Both clients and every vector change, and each slot hashes the whole state |
| **A digest in the body of every 64th block** | Pages on the disk begin with that state already. Clients never read a body. One peer's answer proves itself |

The digest makes the state's bytes part of the rules, so I compared the ledgers of all releases. 0.1.0 kept a quota's debt when the quota changed, and a replay clears it. A stored
and a replayed state could thus differ for good, and would have stopped the log. The switch to version 4 now clears all debts.

## The other choices

- **A leap ends like a start.** The node fetches one whole page, stores it, and goes on after it. So no crash leaves a new kind of disk, and the rule for joining is untouched.
- **A trusted disk does not leap** over slots in which its key had a seat. Their finalizations are how an old disk shows. Distrusting such a disk instead would make it wait for all
  six peers when the log stands. So a node that was down for a week still reads that week.
- **Ready while a quorum is whole.** If a node with a gap were simply ready, an operator who empties each node once the last is ready would lose the log in ten seconds. If it were never
  ready, a rolling upgrade would wait for days. It is never fit with a gap, so replacements wait as before.
- **Oldest first.** Slots under rules 1 to 3 have no digest, so their states can only be worked out from the genesis. Followers would gain more from the newest first.

## Measured

Real processes: 4 sequencers, 100 payments a second, a stand-in bucket that answers in 30 ms, and segments of 256 KiB, on shared cores. The made-up logs had empty blocks with real
signatures. Three runs each, and one for the last column.

| log | ready after a restart | ready after being emptied | whole after |
|---|---|---|---|
| 4 minutes, 27,000 slots | 0.08 to 0.10 s | 0.12 to 0.27 s | 4.7 s, from peers |
| 40 minutes, 263,000 slots | 0.14 to 0.18 s | 0.20 to 0.23 s | 70 s, from peers |
| made up, 100,000 slots | 0.06 to 0.17 s | 0.18 to 0.25 s | 20 s, from peers |
| made up, 1 million | 0.09 to 0.10 s | 0.10 s | 147 s, from peers |
| 100,000, in its own archive | 0.19 to 0.22 s | 0.28 to 0.34 s | 16 s; 3 of 1,616 pages came from peers |
| 1 million, in its own archive | 0.19 to 0.22 s | 0.47 to 0.56 s | 152 s; 14 of 15,680 |

A backfill takes one core. Its heap usually peaked at 180 to 250 MB, and once at 571. At 7,000 empty slots a second a year would take three days, and full blocks longer.

On 8 otherwise idle cores, the payments' p99 in windows of 5 s, before and during a backfill of 150,000 slots, was 9 to 18 and 7 to 9 ms; 6 to 7 and 9 to 71 ms; and 11 to 24 and 9 to 28 ms.
The second run was still at 52 ms after the backfill had ended, and the disk was shared. With the peak's traffic at 5,000 a second and 40 s of log, the bundles' p99 in the 4 s after
a sequencer's return was 130, 77 and 170 ms if it was emptied, and 140 and 120 ms if it was only restarted. These runs are too noisy to show a small cost. The full peak was not run.

## What failed

- **Valid signatures do not make an archived page ours.** A test put a second log with the same genesis and keys into the archive, as an old restore or a network that was set up twice leaves.
  Its pages verified from the genesis on, and were taken. They now count only once a page of the present log follows them, and the search for damaged pages passes over inherited segments.
- The simulator's storms found that catching up can write the gap's first page while a step of the backfill works on it, which panicked.
- The usual sweep leapt 3 times in 150 seeds, since its logs are short. A storm on an aged log leaps in 95 of 100.
- A leap that ended before the archive had answered forgot the archive. I looked for that because a real run took every page from peers. That run had another cause, a crowded
  archive that the node had never used, but the bug was there too.

## Left

- A follower that asks for a slot in the gap gets no answer, and moves on after its usual patience.
- An emptied executor does not take up its archive, and stores its history again.
