# State diffs lacked new code, and the system contract's writes

**Found by** a test of EVM servers. `prestateTracer` with `diffMode` gave a deployment a `codeHash` and no `code`. It left out the recipient of `collectFees`, and the token that `assetToken` makes.

**Causes.**

- `stateDB.writes` noted that it had written some code by deleting it from the run's memory, where the tracer then looked.
- The tracer looks up only what an instruction names, and the system contract has no instructions.
- A comparison with go-ethereum found a third. An account that was destroyed, or touched and left empty, still existed when the tracer asked. go-ethereum has deleted it by then, and shows a `codeHash` of zero.

**Fix.** Written code has a set of its own. While the system contract runs, the state tells of each account and slot before it is used, and the server shows the tracer a `BALANCE` or an `SLOAD`. That covers later functions too. Once a run has ended, only accounts that are not empty exist.

**Wrong guess.** The first lead was to report a frame to each such account. That tracer has no hook for frames, and the other tracers would have shown calls that never were.

**Cost.** None to results or formats. A deposit or a credit belongs to no transaction, so it is still in no diff.

**Tests.** `TestStateDiffsAreThoseOfGoEthereum` runs each transaction on go-ethereum's own state too. `TestAStateDiffHasWhatTheSystemContractWrites`.
