# A stopped chain's bundles held up others at an EVM server

**Found by** a test of [an earlier fix](one-caller-blocks-all-bundles.md).

**How it showed.** Behind 400 bundles for a paused chain, one for a healthy chain took 9 s. And beside nine addresses whose bundles failed,
400 good ones took 10 s in place of 0.3 s.

**Cause.** A caller had one line and one room for all chains. And past half of the server's allowance, each caller had one bundle open.

**Fix.** Lines and open bundles are kept for each set of chains. What a caller or a set must leave free grows with what it has taken.

**Rejected.** If a bundle stopped counting after a wait, a chain that resumes could fail more at once than a gateway allows the server.

**Cost.** A caller alone has about 40 small bundles open for a set. With many sets it can open more, within the server's allowance, and
then waits longer if they fail. A crowd that keeps the whole allowance used up still slows others' bursts.

**Tests.** `TestAStoppedChainsBundlesHoldUpNoOthers`, `TestCallersWithFailuresLeaveRoomForAnothersBurst`.
