# Across regions a bundle timed out though its chains were up

**Found by** a test of ordering: the simulator's seeds 91,000,180 and, with hashes for signatures, 80,410,010, both at b351aa6b. [A sweep](../sweep-of-version-6.md) had two more.

**How it showed.** A chain could not run a block ahead, because its push was lost or the block had been dropped. Its report then took over 16 slots, or over 20 after a leg's wait. Another chain withdrew meanwhile.

**Cause.** [The turns to withdraw](../withdrawals.md#when) count slots, and slots come every 16 ms however far apart the nodes are. These are the slots from a batch to its report, in the simulator:

| one way between regions | with its push | without | without, and every link that long |
|---|---|---|---|
| 20 ms | 1 | 8 | 10 |
| 40 ms | 1 | 16 | 21 |
| 80 ms | 1 | 32 | 41 |

So a report takes up to four round trips, and the turns had no room for that past 64 ms.

| option | judgement |
|---|---|
| Later turns, or turns that go by time | The calls that wait run out of patience first, which also counts slots. One abort becomes another |
| The leader holds a withdrawal back while the late chain shows signs of life | The same |
| Fetching for a block that is only proposed | A lying leader could make work for storage |
| Slots that are always a quarter of a round trip long | Every bundle would pay |
| **Such slots only while a bundle nears a turn** | Chosen |

**Fix.** Leaders already repay quick slots while a bundle is open (`Bundles.Gap`). They now repay at a quarter of their own round trip, if that is longer, for a bundle whose chain has not reported on its slot or that is older than the patience.
No rule of the log changes. Both seeds pass at b351aa6b with this alone. It had become rare: 500 new seeds with dropped blocks and long links showed none before the fix.

**Cost.** Nothing at a round trip of up to 64 ms. Beyond that, a late or dead chain slows slots to a quarter of it: to 20 ms at 80. Its bundles' deadlines take as much longer.

**Left.** The distance is the sequencers' own. A chain whose executors are much further away can still miss a turn. Going by their distance would let any owner slow the log, and no fixed number of slots suits every delay.

**Tests.** `TestAcrossRegionsAChainThatHasToFetchLosesNoBundleForWhichOthersWait`, and `TestFarApartEachTurnToWithdrawLeavesAWorkingChainTheTimeToReport` for both turns.
`TestAChainThatIsFarFromNearSequencersLosesNoBundleForWhichOthersWait` is expected to fail. The simulator now holds each cast no to the manual's conditions, where it had asked only for a heartbeat.

**What a test on real processes found afterwards** (its figures). With regions 180 or 240 ms apart, voters of 0.6.0 depose each new leader that slows its slots, until an old one leads. No payment failed.
On crowded cores, two of three runs with only new nodes went on casting about 35 votes to depose every 11 s, where old nodes cast 0, 0 and 40 in all. That is untraced. A guess is that each member works out the gap from its own round trip and pool.
