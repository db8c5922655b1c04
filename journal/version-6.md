# Version 6 of the rules

Users upgrade once for each release, so everything that changes a result, a block or a stored format goes into one version. It was opened empty, with sums of its own, before any such change.

**Opening it first shows what each later change does.** Many stories ran "under version 4 and the newest". Raising the newest would silently have ended their runs under version 5, and left its sums unread.
They now take their versions from `pinned.Versions`. No sum of version 5 changed, though 15 lines have a new name.

**The open version's sums can be written anew, and a released one's cannot.** Leaving the open version without sums until its release lost: a change that was meant for one path could then change another unseen.
With sums, a commit's diff lists the stories that it changes.

**The ledger's sum for version 5 now comes from recorded blocks,** which release 0.5.0 built. This program builds no block under version 5 but the switch. The recorded blocks give the sum that was pinned.

## What the first changes cost at peak

`peak.toml`, whole, in turn with 9e40df52, at 234776ac. That has the rebuilt order of senders, the proof in executors' notes, the tail, errands and zones. Every valid bundle committed in all six runs.

| | 9e40df52 | 234776ac |
|---|---|---|
| bundle p99, ms | 224, 107, 102 | 372, 88, 194 |
| bundle p50 | 67, 57, 55 | 70, 55, 61 |
| cores of all nodes | 15.3, 14.8, 14.6 | 15.6, 15.0, 14.9 |
| seconds that the cores waited for the host | 219, 49, 35 | 247, 27, 43 |

The host was busy throughout, so the p99 shows little. But it was worse in two pairs of three, and each pair took 1 to 2% more cores, all in the executors. The tail's writes are the first suspect.

## What holds it

Version 6 is released, so its sums can no longer be written anew. They cover the resolver's stories and seeded runs, the bundled applications, errands and answers, the EVM, the ledger and a pack's bytes.
The fixture of 0.6.0 was written by the program of b351aa6b. It has a pack, an open errand, and a session with a payee and a period, beside all that the one of 0.5.0 has. It has no withdrawn vote that is still open, and no port.

Writing it failed twice, though nothing was lost. A storage node enters slots in its index once a second, and eight slots now pass sooner than that. And a checkpoint ends with its chain's last work, so the last bundle now has every chain.
