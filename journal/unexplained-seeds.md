# Two failures of the simulator that we could not bring back

**The failures.** A seed once broke `true_answers` on a branch ([review.md](review.md)), which records neither the seed nor the
code. Seed 46,005,005 had no answer after 10 s, with report ages of 8 to 11 and half the patience ([simulator.md](simulator.md)). That
change to the simulator was not committed.

| what we ran, with hashes for signatures | result |
|---|---|
| 46,005,005 at 29de296, with `between(8, 11)` for the age and a patience of 10 s | passes. Our change may differ from the one that was made then |
| seed 75, which a later list gives for the first failure, on that build and at 94d3449 | passes |
| 1,500 seeds from 60,000,000 at 94d3449 | none failed |
| a sweep from 46,004,500 at 277cd7f, with that age and patience, stopped after some 750 seeds | no false or missing answer. In 3, a storage node was not ready within the halved 10 s |
| 1,000 seeds from 46,004,700 at 2fc74d4, with that age and the usual 20 s. They include those 3, and 46,005,005 | none failed |
| 46,005,005 at 29de296 again, with each age from 8 to 11, and with real signatures too | all 8 pass. With hashes they pass even with a patience of 3 s, so none is close to the run that failed |

**What follows.** Neither cause is known. Two ways to a missing answer have been mended since: a
[commit beside a silent chain](bugs/commit-without-an-answer.md), and [replicas' answers that miss each other](bugs/answers-of-replicas-miss-each-other.md).
Nothing ties either to that seed.
