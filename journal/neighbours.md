# Heavy neighbours on real processes

**Problem.** The bounds beside a heavy user were tested in simulated time, where a gateway's work takes none. So
`internal/testing/bench/isolation` now runs thirteen kinds beside 400 submissions a second through the same gateway. The figures are the p99
of transactions on the heavy user's chain, from one run each on 18 cores. It is 27 to 39 ms without the neighbour.

| neighbour | at first (ms) | now |
|---|---|---|
| one read of 1,024 scans; four such callers | 27; 29 | |
| 500 lookups at a time; 100 watchers that resume; five addresses with all streams | 37; 28; 39 | |
| 20,000 forged signatures a second; 100 of 255 KB | 44; 44 | |
| 400 calls of 14,000 writes a second; 10,000 of 40 | 64; 32 | |
| reads with 256 MB of answers; with 1,024 descriptions; with 2 MB of arguments | 86; 156; 209 | 41; 43; 28 |
| slow calls, at three times what the chain can run | 2,475, and 11 to 38% refused | 820, and none |

**Large requests** were bounded in memory and not in time. Decoding 1,024 queries takes some milliseconds, also if the read is then
refused, and 64 calls in a loop took the gateway's cores. They now have a budget like that of watchers.

**Slow calls** showed four faults.

- The executor ran all queued slots in one turn, since these calls use no fuel, and answered at its end. A turn now ends after 20 ms.
- A chain at a third of its pace reports every 30 slots, and was taken for stuck after 26. An outcome now counts as progress.
- A window narrowed only once work had left late, by when 1.8 s had queued (in the model). While the delay grows, it now holds
  no more than the measured capacity gets done in 650 ms, or 850 for the gateway.
- The narrowed window gave a modest caller less than the backlog's delay made it hold. One that has not been refused now gets an
  equal share of what the stage does in that delay.

On the way, the model showed one of four flooding gateways with 31% of an equal part, by chance: work leaves in clumps, and each
gateway's rate took a random walk. A narrowed window now takes its rate from what it holds and the delay. The least part in 40
cases was then 57%.

## Why a flood's first waits are not under 450 ms

That was the model's bound when a window narrowed at its first overflow. It became 1.2 s when bursts had to be absorbed, and is now
0.9 s. We tried narrowing as soon as the foreseen wait passed 630 ms, which met a bound of 700. On a starved machine it then refused
0.7% of `every-layer`'s bundles, in the second after a gateway's death and after frozen nodes woke, while others waited only 150 to 300 ms.
The work of a failed gateway comes in one lump, and looks like a flood until it ends.

Once narrowed, the bound is 300 ms and a slot. At the first bound, 150 ms, [a fifth of the goodput was lost](overload.md).

The test of a flooded chain delays storage by 850 ms, and once did by 600. That delay is its way to make the window narrow, and
not a bound. A delay that does not grow and is under 600 ms must now refuse nothing, which has a test of its own.

## Large answers in front of outcomes

On two cores, the neighbour that reads large answers gave its chain's other users a p99 of 5.7 to 6.1 s, against 0.6 to 2.1 s on
other chains, and one run in three had refusals. It looked like a crowded machine, but only that chain suffered: answers shared
a link with its outcomes. With large answers on the bulk link the p99 was 0.9 to 1.2 s in three runs, the same as on other
chains. Those runs had a threshold of 16 KiB. We chose 64 KiB, which sends this neighbour's answers the same way and leaves
busy rounds of small reads where they were.

## Forgeries on starved cores

On a crowded machine, 20,000 forged signatures a second got bystanders refused. Only wallets' and passkeys' forgeries were charged to their caller, and Ed25519 was left to the windows. But a window learns only from
what is saved, so it kept thousands of forgeries in front of everyone's checks. We first suspected groups of 512 signatures, and it failed with 256 too.

Now Ed25519 is charged as well. In four runs each on three cores beside six busy loops, 5,400 to 7,700 forgeries were checked in place of 14,000 to 22,400. Bystanders' median was 0.4 to 3.3 s in place of 1.7 to 5.5, and no run failed
where one had. What a forger gets in before its first thousand verdicts is still checked.
