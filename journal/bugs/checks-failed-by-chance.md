# Checks failed by chance

**Seen.** Five full runs of `.ci/run` in a row failed, each on another test.

**Method.** Each test binary was built once, plain and with the race detector, and run again and again with 1, 2, 4 and 32
processors. Property tests, which draw a fresh seed each time, ran up to 100,000 cases in place of 100. The checker, the upgrades
and the recovery cases ran in loops. The machine had 100 to 400 runnable threads on 24 cores, which is several times what CI has.

| what failed | before | cause | fix | after |
|---|---|---|---|---|
| `TestABackupOfALoadedNetworkRestoresWhole` | 1 in 3 runs | A fault of `harborline recover`. Restored sequencers that started one by one each showed a later slot, and two such steps passed for a running log. | Growth counts only from a sequencer that was seen before, and is not restored. | 0 in 1, and a test of its own |
| the checker's `work_goes_on_within_the_limits` | 1 in 10 rounds | A fault lasts until new work commits. The resend of an older submission passed for new work, so the fault ended after 1 s. | The time of signing counts. | 0 in 2 |
| `TestBareShardsRebuildTheirSectionAndNameTheLiars` | 2 in 7,400 cases | In sections of 5, 6 and 9 bytes the last data shard is all padding, and three lies can change only that. The answer was right. | The test knows those sizes. | 0 in 30,000 |
| `TestACallThatIsGivenUpTakesItsConnectionWithIt` | 2 in a batch of 37 | The server answered the call while the client was closing it. | It never answers. | 0 in 1,000 |
| three tests of `internal/testing/bench` | 2 of 3 runs with the race detector | The generator leaves out rows that are half a second late, and the tests count rows. | In tests it sends every row. | 0 in 1 |
| `scripts/upgrade da203992 at-once` | 1 in 5 runs | It requires that bundles were open when all nodes were killed, and left that to chance. | One chain's executors die 100 saves before the rest. | 0 in 3, with 51 to 64 open |
| `scripts/upgrade b0f7072 rolling` | 1 in 4 runs | Less than a tenth of the machine's disk was free, so the nodes warned. | It accepts that one finding. | not run on such a disk |

**Starvation.** Other checks failed only for want of cores, and are unchanged. Bystanders were refused in `internal/testing/bench/isolation`,
and the benchmark missed a node's counters. In two recovery cases, restarted storage nodes were not ready in 30 s. They wait out some
600 slots, which took 15 to 18 s when tried alone at that load; the failed runs' own logs were not kept. So CI now has this shape:

- Packages whose tests only compute run at idle priority, beside those that start processes or open sockets. Imports tell which is which.
- The workloads run first plain and then with the race detector, and 8 recovery cases run at a time in place of 21.
- `wire`, `follower`, `history` and `checkpoint` start no goroutine, so they no longer run under the race detector.

**Ports.** Stages that run together cannot take each other's ports. Go tests claim blocks from 10,000 to 29,190, or have addresses
of their own in 127/8. Fixtures take turns at 31,400. Upgrades and the package for viem have fixed ports below 10,000, and each recovery
case has a network namespace. Three tests picked a port and released it, and now claim one. Made-up networks on sockets now each have
their own id, so no other test's node can replace a link. That closes the likely cause of [the test of links that hung](a-test-of-links-hung.md),
which is still not proven: 841 runs of the old test, in 20 copies with only 200 ports, all passed.

**Options that lost.** A fixed seed for property tests would have hidden the third row. Temporary folders in memory would end
waits for the disk, but then no check would use a real one.

**`.ci/quick`** took 258 s on 32 idle cores with empty build caches, and 152 s with full ones, in one run each.

**The tests of isolation, run again on starved cores.** Beside 8 busy loops on each of two cores, 12 of the 13 heavy neighbours got no bystander refused. "Calls that write much" did, in 7 of 7 runs, and in 6 of 6 with the earlier
refusal after 26 slots. The bystander got `chain_lagging`, and in the run that we read the neighbour's calls waited up to 4 s. We take a chain's first window of 256 for the cause, as in `TestTheStartOfAFloodGetsNoBundleOnAStarvedChainRefused`, which is expected to fail.
With a first window of 96, a quiet chain behind a slow log was shed, so that was not kept.

`TestASlowChainShedsOnlyItsExcess` passed 5 of 5 times on one core beside 10 busy loops. Beside 6, its slow chain got a share of 14%, so a third is still asked only with `-timed`. There three neighbours, with the watchers, also passed without
the bystanders' resends. The resends stay, since a machine that stalls for 3 s would otherwise fail the test. `TestANetworkOfTwoChainsGrowsTo400UnderLoad` passed twice there.
