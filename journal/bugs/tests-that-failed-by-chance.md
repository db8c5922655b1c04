# Three tests failed by chance

**Who found it.** Runs of CI, and the tests at other seeds.

| test | cause | fix |
|---|---|---|
| `TestHugePagesTakeNoneOfALimitedAddressSpace` | The test leaves its child 384 MiB of addresses, and glibc reserves 64 for each thread that starts later. Under the race detector, on crowded cores, 3 runs of 2,000 died (not measured here) | The child has `MALLOC_ARENA_MAX=1`. The limit and the check are as before |
| `TestTheTutorialWorksAsWritten/archive` | One limit of 300 s covered npm's downloads and a static build that nothing had warmed, which takes 220 s of processor time (not measured here) | CI's first stage makes that build, and fetches the packages that the tutorials name, which are now pinned. The limit stays |
| `TestSameSeedSameRunOnLossyLinks` | It requires that one executor sent a report again, but left that to random loss. It failed at 5 seeds of 20 | The test also drops reports until that has happened. It passes at 25 seeds of 25 |

The checks that run at idle priority had limits of 30 minutes, and one had taken 20. Those limits only tell a hang, so they are now near that of the whole run.

The fixtures' tests have fixed ports, and took turns by a lock in the temporary folder. Two runs with different such folders answered for each other's nodes. They now take turns by a port.
