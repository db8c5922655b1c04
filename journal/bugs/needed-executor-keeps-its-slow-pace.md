# An executor that its chain needed kept its slow pace

**Found by** a test of verdicts, on real processes.

**How it showed.** One executor was frozen for 60 s. A second crashed, and the first woke on a core that was half busy. The chain was down for 19 to 44 s, while that executor used under 1 s of processor time.

**Cause.** A replica [catches up slowly](../three-zones.md#pacing-the-return) while its peers serve, and judged that by the delivered slices. The follower pauses 512 slots ahead of the replica.
With a longer backlog, those slices show only a past in which the peers did serve.

**Fix.** A replica that holds itself back asks for the newest slot once a second, as it did already to set its clock. While that header flags its chain as lagging, the pace does not apply.

**The option that lost.** Ending the pace at a peer's or a gateway's call for the standby. Those calls also come when the machines are merely busy, so a return that slowed its neighbours would then speed up. A liar could send them too.

**Cost.** None. On processes, the chain then served again after 3 s. The flag comes 80 slots after the chain's last report, and the question up to a second later.

**Test.** `TestAnExecutorThatItsChainNeedsHurriesThroughALongBacklog`. Its scripted log now flags chains, as the real one does. Without the fix the chain is down for 7.1 s, where 3 are allowed.
