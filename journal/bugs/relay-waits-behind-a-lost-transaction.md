# A relay waited for ever behind a lost transaction

**Found by** a test of the port's fixes, on real processes.

**How it showed.** A block had the relay's `accept`, and it sent a claim with the next nonce. A reorganization dropped that block, and the node did not put the `accept` back in its pool. The relay raised the claim's fees until it was restarted, and `/readyz` gave 200.

**Cause.** The fix that follows a transaction until a block has it had removed a limit of ten minutes on each step. Its wait knew of a nonce that is used and of one that is next, but not of one behind a gap.

**Fix.** The wait fails once the node has shown a gap for 45 s. Each role then reads the contract again, and its next transaction fills the gap. A relay whose transaction has waited for two minutes is not ready.

**Options that lost.** A limit on each step would again abandon transactions that only need higher fees. Signing the same call with the lower nonce could run it twice, and a claim needs the lost `accept` first.

**Cost.** None on the usual path. The stranded transaction may still be taken later, and revert for some gas.

**Test.** `TestATransactionBehindALostOneFails` in `evm/port/ethereum`.
