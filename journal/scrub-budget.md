# One scrub of the archive, with a budget

## First, a budget on top of three checks

**Problem.** A node listed its archive every 5 s and read a whole segment every minute, however idle it was. An earlier study put that at 2.9 TB and 520,000 lists a month for each of 139 nodes, which
also ruled out cold storage classes. Each start listed every file before the node was ready, and then asked for each: after a year at peak, 6,300 lists and 6.3 million reads. I did not measure those figures.

| option | verdict |
|---|---|
| One cursor in place of the patrol, the census and the trial | Not built. I read the three with their 30 tests first. The trial cannot go, since a failed read says nothing unless another file answers beside it. The census cannot go, since a lost archive must be found whole, and soon, or the node vouches for what it lacks. What was left to merge was under 200 lines |
| A lower fixed pace | It would slow the checks just after a start, which is when operators have moved or copied an archive |
| **A token bucket that holds one day, and a sample at a start** | chosen |

Requests count as the bytes that a bucket sends for the same price, so there is one setting. The prices are those that the study assumed: $0.005 for 1,000 lists and $0.09 a GB, and I assumed $0.0004 for 1,000 reads.

| an idle node, for a day (by arithmetic; a test holds the ratios for a smaller budget) | before | after |
|---|---|---|
| lists | 17,280 | 1,024 |
| bytes read | 92 GB | 64 MiB |
| reads of one byte: a storage node or sequencer; an executor | 17,280; 17,280 | 17,280; 1,024 |
| a month's bill outside the bucket's cloud | $260 | about $0.50 |
| a start with 40,000 files, in the simulator: lists; reads | 40; 40,000 | at most 17; 1,000 |

**What it costs.** A single lost file is found after up to 84 s for each 1,000 files, where it was 5 s, and rot inside a file almost only by a reader or the audit. A start no longer finds every
loss in an archive of over 16,000 files. It finds any that spans a fifteenth of them, or the oldest or the newest, and then checks all. A node that had kept running would have known no more.

The older tests of how soon a loss is found pass unchanged, but they all run within a start's first budget. `TestAnIdleArchiveKeepsToItsBudget` covers the pace after that.

**A trap.** A node is told of each lost file again at every start, since it may not have got those records yet. A sample would have passed most of them over, so a start first asks for those that it has reported.

## Then one scrub in their place

The table above rejects that, and was half right. The jobs of the census and of the trial cannot go, but their machinery could. The three had five timers between them, two budgets,
four cursors, and a census with six flags for four kinds of round.

| job | before | now |
|---|---|---|
| go round the archive | a cursor each for lists, probes and reads, and two budgets | one step: a list, and as much credit toward reading the next file |
| find a lost archive whole | a census, with lists of two lengths and probes that doubled | the same cursor owes one round after the last alarm |
| tell a bad file from a bad archive | a trial: three rounds of 16 shuffled reads | one queue of doubts, for lists and readers alike. A failure is a strike if another file answers next, and 24 in a row convict |
| a start with 40,000 files | 17 lists and 1,000 reads | no list, and 256 reads |

An archive that refuses a share p of reads blindly gives a strike before an answer with a chance of p / (1 + p), which is under a half. So shuffling added nothing. A large archive's start lists nothing because
a folder is read whole for each list.

It saved less than a review had estimated: about 100 lines of 685, and not 600. The tests of the three pass as they were, but for the start's, which got stricter. Two wrong guesses on the way:

- The witness moved on at each step, and so walked into a run of locked files. It now stays while any doubt is open.
- Fetching any file that stays unreadable from the peers, with no witness, would rebuild a whole archive after a long outage.

**Left.** A storage node or sequencer still reads one byte every 5 s, since it must not count for over 20 s on an archive that is gone. A start still reads its catalog, which has 32 bytes for each file.
