# In TypeScript, calls for a stopped chain held up their signer's others

**Found by** a test of the TypeScript client on processes. Stored calls for a stopped chain waited for each other, and a call for a healthy chain waited behind them.

**Cause.** A call that waited for another lane held all later calls of its signer.

**Fix.** It holds only those on its chains, as in Go. Order is promised, and positions count, only on each chain. We know of no cost.

**Test.** "calls that wait for one in another lane hold up none on another chain" in `line.test.ts`.
