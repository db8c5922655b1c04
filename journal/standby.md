# The executor's turn, and the standby

**Problem.** The 120 executors took half of all CPU time. Each had about 3 messages, 3 hand-overs to another thread and
a timer in every slot, for a median of 5 calls, and all three replicas of a chain did all the work although two answers
suffice. The code was one object with 107 methods, which polled every stage from 16 places.

All runs are of `peak.toml` cut to 8 s, on one machine of 32 cores that also ran builds and tests, with a load average
of 40 to 130. Times from different runs cannot be compared, so the choices rest on counts and on differences within a run.

## One wakeup for a slot

Small pushes wake nobody, and name their root, so they are matched by a map and no longer by trying each of the right
length. When the slice comes, all its sections are checked as one group, the calls run, the report leaves, the root is
computed, and all answers share one signature. The key of that map includes the gateway, so a false root spoils only
its sender's sections, which are then fetched.

These steps landed together with the host's turns and cheaper calls, and were not measured one by one. After them an
executor had 0.58 wakeups, 0.73 reads and 0.59 writes for each submission of the network, which is 2 wakeups a slot.
Before them an earlier profile, which I did not repeat, had 1.55 wakeups. A primary's profile on a quiet chain is then 22% checking
signatures, 19% reading its links, 13% calls, 8% coding, 6% each for the root and for writing, and 4% signing.

**A fault on the way.** Slots first ran before the turn's slices were matched to pushes. A slot whose pushes had all been
checked ahead then waited for the next event, since no check ended to bring a turn. Only the gateway's tests, which send one large
submission to an idle chain, showed it.

## The third replica

| option | what the third replica saves | verdict |
|---|---|---|
| a section's root picks two replicas to check it ([before](executor-cpu.md), as of "Name a section's root in its push, and a chain's standby seat") | signatures of sections with 8 entries or more: 0.5 to 0.9 of 11 cores, measured then | removed. It puts a wait for peers on every replica's path, and saves no wakeup or message |
| **a standby**: one fixed seat runs late and in bulk, on both peers' word, and sends nothing | 65% of its CPU time: 1.03 cores, beside 2.96 for each primary | chosen |
| the standby also takes the peers' word for the coding, by a digest of the data shards | about 0.1 core more, by the profile | not built: it would no longer check the coding itself |
| a passive replica that applies signed writes | most of the rest | not built: equal roots would then check nothing |

In one run, standbys rested only on the chains with odd numbers. Medians over the 20 chains of each kind:

| | the standby rests | it serves |
|---|---|---|
| CPU time of the chain, against three times that of its busier two replicas' mean | 0.77 | 0.96 |
| transactions, p50; p99 (ms) | 37.4; 263 | 36.2; 259 |
| bundles, p50; p99 (ms) | 56.8; 300 | 56.4; 298 |

So waiting for the slower of two costs about a millisecond at the median. The p99 was the busy machine's, and would hide a
difference of a few milliseconds. With the standby at rest, the busiest chain's replicas took 0.42, 0.17 and 0.44 cores, and a quiet
chain's 0.033, 0.009 and 0.030.

### Who notices a failed primary

A standby's own view is 0.1 s old, and a liar can tell it one thing and gateways another. So those who need the answer
call it: a gateway that has one signature and no second, and a primary whose report is not admitted. Its own watch,
for one peer's word coming 0.25 s after the other's, is only the last resort. It keeps half a second of results, so that it can answer for slots
that it has already run.

In the simulator a dead, slow or mute primary costs a transaction under 60 ms in all, once. On real processes at 15,000
a second, the slowest bundle was 117 ms in the second in which a primary of the exchange was killed, and 111 ms when one
of a payments chain was paused; undisturbed seconds had 99 to 171. Killing a primary, the leader and a storage node at
once gave 237. Two later seconds, near the restarts, had over 580 ms on every chain; I could not tell that from the machine's other work.

**What failed.** At first a primary called the standby whenever it resent a report, after twice the mean time to
admission, and a takeover lasted 0.25 s and doubled if the next came within 0.25 s. On a starved machine that kept nearly all
standbys serving (2.2 of 8.1 cores), just when their saving counts most. Now the call waits a quarter longer than the slowest
recent report, and a takeover starts at 0.1 s. The next run had the figures above, but was also less starved.

That watch first counted from the slot's arrival. With `one-exchange.toml` at 80,000 a second both primaries lagged by 0.8 s,
so the standby never rested, and took as much as they did (2.7 cores each; 65,000 final a second). It could not have
brought an answer sooner. Now it waits for primaries that lag alike, which the simulator confirms. The next run finished
73,000 a second, but its standby still served most of the time (2.75 cores, beside 3.1), and I did not find who called it.
Gateways are the likely callers. A primary's loop took 0.68 of a core there, 0.51 of it in calls, and rounds of reads stop
the calls for some of the rest. So that chain was near its serial limit.

**Cost.** A primary that vouches for sections and withholds its answers is found out only by resting. Each try delays a
slot by 20 to 60 ms, at intervals that double up to 32 s. Any gateway can keep a standby serving, which costs what every replica cost before.

### A primary that says how late it is

**Problem.** A takeover lasted 0.1 s, so a primary that paused for 100 ms in every 500 was waited for each time. One whose syncs took
300 ms more was worse. It vouched on time, so the standby went back to rest. And slow disks stretch the slots, which
gateways take for a lack of CPU time, so they waited 0.3 s before each call.

| option | verdict |
|---|---|
| all three replicas always answer | a quarter more CPU time, in an earlier prototype |
| every call keeps the standby for seconds | not built: on a starved machine calls come at random, as above |
| **each primary's word says how old a slot got before it could answer, and the standby compares the two** | chosen. One fact covers pauses, disks and sources, and a delay that both share calls nobody |

| | before | after |
|---|---|---|
| `short-pauses`, bundles' p99 while executors pause, and in the calm phase (ms) | 96 to 101; 76 to 94 (an earlier machine) | 76, 75, 81; 76, 73, 74 |
| payments' median and p99, with syncs of 10 ms everywhere and 300 ms at one primary; about 130 and 160 without that (a busy machine, one run each) | 240, 655 | 141, 169 |
| takeovers for lateness in 8 s of `peak`, three runs | | 0, 0, 0 |

## Heavy calls

Effort counted 50 µs for a call whatever it wrote, so 20,000 calls of 14,000 writes each could run ahead of their roots,
and one computation then answered for all of them at its end. Meanwhile the reports left on time, and gateways saw no lag.
Effort now counts 6 µs a write, and roots are computed about 5 ms at a time, or one slot if that is more. One slot's calls are still one step.
