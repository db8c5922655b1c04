# Remembered ids were outside an executor's bound on memory

What this entry left open was later fixed by [a bound in the rules](../bound-on-ids.md), which also replaced the limit by memory and its tests.

**Found by** a test of execution, by reading. A chain remembers each id until it expires, in about 25 bytes. At 100,000 calls a second with
the longest expiry, 600 s, that is 1.5 GB, and the manual allows 1 GiB for all but the state. With the clients' default of 60 s it is 150 MB.
And two million ids with one expiry made a part of a snapshot that no message could carry.

**Fix.** Ids come in chunks of 1 MiB, so parts stay small. `executor_needed_memory_bytes` counts the ids past 256 MiB.

An executor whose memory would not hold 8 million more ids tells the gateways every 3 s, unless it has next to no long-lived ones. On the word of
f + 1 executors, a gateway refuses that chain's submissions that expire over 70 s ahead, as `overloaded`. The others cannot add more than 7 million at
100,000 calls a second. On real processes with no memory to spare, refusals began at 2.76 million ids, and payments with the default expiry went on.

| rejected | why |
|---|---|
| a chain drops an entry unremembered | a proof from the log takes any copy to use up its id |
| a cap on the ids of each second of expiry | any that fits the memory is below the honest rate, and a caller could close the seconds that others are about to use |
| a fixed budget in each gateway | about 800 a second for one caller with the longest expiry, also where executors have the memory. A restart forgets it |
| ids on disk | a read in each call, in a core that has no disk |

**A wrong guess.** The first version counted by the chain's time, which stands still while all is refused, so the refusals would never have ended.

**Cost.** On such executors one caller can make all far expiries wait, until they are near. More memory ends that.

**Left.** A gateway that lies can ignore the executors, within its quota. So can a chain that runs over 100,000 calls a second.
`TestALyingGatewayAddsNoLongLivedIDsToAChainThatIsFull` is expected to fail. We looked for a small fix (reasoned, none built):

| rejected | why |
|---|---|
| an executor skips what it has no memory for | replicas with different memory would differ |
| sequencers hold back a gateway's batches on `IDsFull` | they see bytes, and no expiries. One honest caller would then stop the chain for all |
| abort a far expiry past a count in the rules | its id must still be remembered, or a later copy would get a second outcome |
| a lower quota | it bounds bytes. One that keeps the smallest entries under 18,000 a second is far below the honest load |

A sound fix needs a rule under which an entry in the log does not use up its id, and so a change to what both clients take as proof.

**Tests.** `TestIDsOfOneSecondComeInSmallChunks` in `resolve`, `TestAChainThatIsFullOfIDsGetsOnlyShortLivedOnes` in `gateway`, and `executor/run/room_test.go`.
There `TestIDsOfTheLongestLifetimeNeedNoFurtherMemory` asks for 60 million ids to take no further memory, and is expected to fail.
`TestIDsThatHonestGatewaysLetInNeedNoFurtherMemory` asks that of as many as a model of the gateways lets in, at the same rate and for ten lifetimes.
