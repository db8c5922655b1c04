# One lying member ran storage nodes or sequencers out of memory

**How it was found.** A test with lying members, on real processes with 2 GiB each, showed the first three rows. The figures are that test's. The rest came from reading, or from the test that pads every kind of message.

| liar | what was kept | what was charged |
|---|---|---|
| a gateway, to storage: dead after 42 messages | a `Store` whose `Feed` waits for a helper that never answers, 45 MB | its shards |
| a gateway, to sequencers: dead after 188 | a certificate whose surplus MACs were cut off by reslicing, with its frame of 8 MiB | 1.5 KB |
| executors, to sequencers: dead after 186 each | a frame of 2 MiB, for a withdrawal of one byte | a few hundred bytes |
| an executor, to sequencers | 136 bytes for each verdict | 52 |
| a sequencer | a proposal for each of 17 views, and 16 lists of MACs, each of up to 32 MiB | nothing |
| a gateway, to executors | a whole list of reads or of requests for tickets, for as long as one of them waited | one read |
| a pack's builder, to its vouchers | a record's lists, of any size, while it was checked | nothing |

**Cause.** Decoded byte strings pointed into their frames, and each budget added up by hand the fields that its author had thought of.

**Fix.** [Values own their bytes, and budgets are charged `codec.Weigh`](../borrowed-bytes.md). What is cut short or picked from a list is copied. A list of MACs has at most 256, where it had 65,536.
A peer's proposals for open views may take 64 MiB together. Ended views do not count against open ones, or a long run of dropped blocks would refuse the very proposal that frees them.

**Tests.** `TestLongFeedsThatWaitForGoodKeepNoMoreThanTheirGatewaysRoom`, `TestAPoolIsChargedForAllThatItKeepsOfCertificates` and `…OfShares`, `TestAPeersProposalsKeepBoundedMemoryAndTheLogGoesOn`, `TestARecordMayTakeNoMoreMemoryThanAMessage`, and the two in `simulate/padding_test.go`.

**Cost.** An executor's room in the pool is 5 MiB, where it was 4, so that it still holds two of the largest reports. It holds half as many small verdicts as before: 35,000.

**Not done.** The report also proposed that a feed's parts expire, and that a feed be checked against its header. With a true charge neither lowers the bound, which is 8 MiB for each sender.
Reads and tickets are still bounded by their number, times the 16 KiB that each may have: up to 256 MiB for one gateway at one executor. A pack's index is bounded only by its 32 MiB, which can decode to 16 times that.
