# The simulator avoided or excused some cases

**Found by** a review of the simulator.

**How it showed.** It did not. Disasters had only 5 or 12 storage nodes and gave up no batch, no shared executor lied, and a call that was shed beside a lying chain was excused on the word of a lookup.

**Cause.** Each case had been left out when its part of the simulator was written.

**Fix.** Two new ranges of seeds draw them, so the other seeds keep their traces. A shed call is now excused only while the log itself lacks an entry of it for one of its chains.

No run lost a told outcome or gave a wrong answer. Of 220 seeds from 2,000,000,100 in the fast build, 12 missed `progress_returns`. What the runs showed:

| what happened | why | in the simulator |
|---|---|---|
| executors went back to an old checkpoint for a new era, and could not replay | a simulated node is killed where a process closes its core and saves | the admins wait 20 s |
| an executor that lacked a lost batch stayed unready beside a lying peer | a snapshot needs a quorum's signatures. Its log asks for the owner's checkpoint | no single executor lies in these runs |
| a bundle with a lying chain got no answer once its batch was given up | before the expiry, a proof from the log needs the section | its 20 s run from its expiry |
| in five seeds a bundle with a lying chain got none even so | by reading, the search for its first copy needs the lost sections too | the seed fails |
| in seven, executors stayed unready | Of six that were read, four had no quorum with a state past the batches that their chain keeps. In two, peers offered snapshots from before the give-up, whose roots are not believed. In a scripted case that ended by itself after 50 s | the seed fails |

The last row led to [two fixes](give-up-stops-a-chain.md).

**Cost.** Some ten further seeds in CI.

**Test.** `TestLostBatchesAreGivenUp` and `TestASharedExecutorLies` in `internal/testing/simulate`.
