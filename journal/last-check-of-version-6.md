# The last check and the last runs of version 6

The nodes' final code is that of aa15d2db. The code was frozen at bcc36010, and three changes followed: two fixes that this check demanded, and the pace of shelving.

## What the check found

| find | how | what came of it |
|---|---|---|
| The log halted for good if all sequencers restarted with a withdrawal in their journals | Two of six power cuts at ten times the peak. No seed, record or test had met it | [Fixed](against-the-release-on-a-fleet.md). Nothing was lost |
| `loss show` called readable batches lost beside six damaged stripes | Scattered rot on real processes | [Fixed](packs.md) |
| The peak is slower than with 0.5.0 | The first whole minute with packs | **Not mended** |

## The checks

- **The record against the promises** holds on the final code: with all faults, with the clients of 0.5.0, and in three zones. So do the README's commands and an install, as a user without root on two cores.
- **The scripts of earlier bugs.** At bcc36010, 244 of 305 were right as written, 57 once their set-up was adapted or replaced, and 4 are outdated. Twenty first failed at a load of up to 1,000, and passed on cores of their own.
  Three adapted ones are weaker than before. The 40 on storage, shards and restores were right on the final code too.
- **Seeds.** 20,000 that pass were not reached. [11,929 ran before the freeze](sweep-of-version-6.md), and 3,640 at bcc36010. Three of those failed, and none was mended.
  1060600090 has the known timeout across regions. In 2010600114 an executor resent an old report in the moment of a give-up, and the check held it to the new twin. By our reading the log refuses such a report.
  In 470600027 a call that its pass had held back ended 35 ms past the check's 20 s.
- **Planted bugs.** All 119 were caught, but not in one pass, and before the last changes of storage.

Three tests failed on a busy machine, through faults of their own.

| test | cause |
|---|---|
| `TestMembersChangeUnderLoad` | It killed 4 of 6 storage nodes, which shards bear and a pack does not. It had passed only by replacing its nodes before the first pack |
| `TestAPeerThatPausesItsReadingLosesNothing` | Its sleeps added up to more than a link's 10 s |
| the upgrade from 0.1.0 | Its user relayed stored bytes in any order without `ForOthers` |

At a load of 600, `TestFloodsSpareOtherChains/large` had 20 of a bystander's calls refused, and `TestAChainOverItsQuotaCostsNoOtherACommit` let 6 calls through where it allows 4. Neither was traced or changed.

## The last runs

Each had 32 vCPUs to itself, and none had a violation. Times are the bundles' median and p99 in ms. In brackets are the seconds that the vCPUs waited for their host.

| in turn | 9e40df52 | aa15d2db |
|---|---|---|
| `peak`, whole, on a calm host | 55, 89 (10); 53, 81 (3); 53, 80 (1) | 59, 131 (7); 56, 102 (1); 60, 133 (4) |
| the same on a busy one, run first | 2,650, never (2,011); 302, never (1,072); 230, 1,379 (821) | 833, never (999); 799, never (954); 372, 1,048 (743) |
| `half-peak` for 15 s, in those busy runs | 139, 327; 167, 417; 79, 188 | 81, 312; 108, 301; 67, 137 |
| `light` there | 23, 71; 22, 41; 22, 41 | 13, 30; 13, 37; 13, 30 |

| by itself | commit | result |
|---|---|---|
| `leader-changes`; `storage-loss` | bcc36010 | 73, 235 (47); 60, 131 (15) |
| `hot-chain-lags`; `every-layer` | bcc36010 | 62, 172 (25); 63, 149 (8) |
| `three-zones` | bcc36010 | 86, 462 (4) |
| `thousand-chains`, three of 10 s | bcc36010 | 176, 548; 67, 106; 69, 125 (90 in all) |
| `large-committee` for 15 s | 00d462dd | 85, 143 (2) |
| both crashes, the dead chain, and regions | 00d462dd | as in the manual (0.5 to 8) |
| regions, on a busy host | b351aa6b | p99 of never, 367 and 447; with home seats never, 471 and 291 (620, 127, 16) |
| errands | b351aa6b | medians of 105, 77 and 63, against 50, 29 and 35 for signed bundles (71, 21, 18) |

The rush and the full workloads are in [their own entry](rush-trims.md).

## The decision to keep packs

Packs were made the default on runs of 25 s, which showed a cost of 2% at the p99. That was our worst wrong guess: a pack's cycle takes 45 s, and the whole minute costs 60%.

| option | why it lost or won |
|---|---|
| Take packs out of the default | The setting was gone, no test had run without packs since, and there was no time to test it again. It would also double the bytes, which cost far more than the processors |
| Let packs wait while the machine is busy | It would restore a minute's figure, and hide the cost from the benchmark. Nothing had tested it |
| **Keep them, and say so** | The README gives both releases' figures |

What to try next: find whether the worst seconds are the stripes' writes or the release of segments, give storage four processors, and spare the vouchers their second coding of each section.
