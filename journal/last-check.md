# The last check of version 3

The nodes' code was that of 21534caf. [The simulator's seeds](seeds-past-a-bound.md#the-last-sweeps) and [the cost](cost-of-the-fixes.md) have their own files.

## The scripts of the known bugs

150 of 155 were right in one run on an idle machine.

- One cannot be set up: it needs a change of storage groups that is now refused, as its fix intends.
- Four failed in two pairs, each pair at one moment. The virtual machine had been paused, and its wall clock had stepped ahead by about two minutes in all: two of them saw slots that were older than their own run.
  The kernel's log shows the second pause. For the first we have only the timing. All four were right when run again.

## A record of clients' requests

An independent checker ran eight networks of 1 to 7 sequencers for two minutes each, with 94,192 submissions and about 300 faults and changes of members. Two networks had liars.
It held the record to 76 of the 140 promises, many of them in part.

| what | cases | broken |
|---|---|---|
| saved bytes can be fetched, and get an outcome | 142,967 | 0 |
| all chains end a bundle alike | 62,123 | 0 |
| replicas have the same root | 1,170,980 | 0 |
| outcomes equal a serial replay | 78,327 | 0 |
| a sender's order | 150,443 | 0 |
| what was refused is never ordered | 31,808 | 0 |
| a call has an ending within 60 s | 113,310 | 13 |
| a bundle with a dead chain ends | 160 | 2 |

We read four of the 13. All were resends for chains that the run kept without a quorum of executors for 82 s. The two were refused as `chain_lagging` after their signer had gone on, as the manual says.

## The project's checker

One round with all its faults broke one check, through [a mistake of the checker's](bugs/checker-takes-a-stale-slot.md). With that mended, a round from a new seed passed.

## Planted bugs

Without the benchmark, 46 of 47 were caught. The other no longer compiled, since a function that it edits had been put on one line. With that undone it is caught too.
