# A scheduled call makes a plan keep slots without batches

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** The batches ended at slot 264, and the plan kept 2,112, since a quiet chain had a scheduled call after the backup. Giving the batches up did not mend
the busy chain, and `recover --lose-after 264` was then refused because the log ran.

**Cause.** [An executor's last work](idle-chain-spoils-a-restore.md) was any slot that changed its state, and a timer needs no batch. A chain counted as stuck only
while storage owed a batch, which ends once that is given up.

**Fix.** Only a slot with a batch for the chain is work. A chain that waits at a slot with a given-up batch is stuck, so a plan can go back to before it.

**An option that lost.** Letting `--lose-after` cut any running log would make a mistyped command cost confirmed work.

**After a restart.** A saved state does not say when its chain last had a batch, so the first fix still took all that it covers for work. The survey now asks the sequencers for the
chain's last batch up to there, a page at a time, and skips the pages without a slice of the chain. The latest answer counts, so a liar can only make the plan keep more.
A field in the saved state lost, since older backups lack it. So did a file beside it, which costs a write for each timer.

**Cost.** Two new messages. A plan beside a lost batch asks once for each page in which a chain had reports and no batch. After 3,000 such pages it takes the rest for work, and only names the earlier end.

**Tests.** `TestAnExecutorDoesNotTellOfATimerAsWork` in `internal/executor`, and `TestARunningLogCanGoBackToBeforeAGivenUpBatchThatAChainStillNeeds` in `internal/tools/recovery`. After a restart: `TestOnlyABatchInTheLogMakesAPlanKeepAChainsWork` there, and `TestASequencerTellsWhenAChainLastHadABatch`.
