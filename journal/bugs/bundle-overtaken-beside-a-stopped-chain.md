# A bundle was overtaken when a gateway failed beside a stopped chain

**Found by** the fault workloads. A gateway fails with a bundle, and the others refuse it since one of its chains lags. Its signer's next call leaves that chain out
and goes ahead. The bundle then aborted as `overtaken`: 444 of 14,411 bundles in a run of `scripts/recovery/run faults-overtake`.

**Cause.** The failed gateway may have ordered the bundle, so the client went on sending it to learn its outcome. It was that copy which reached the log late, and used up the id.
A gateway that woke also ordered what had waited in its queues, though the client had long left.

**Fix.** Both clients look such an id up, and send no copy (`passed.go`, `passed.ts`). If it is in the log, they follow it. If not, and a call whose position keeps it out was saved
before they asked, it ends with the chain's refusal, like any bundle that gives way. The same id can then be signed at a new position, which Go's `Submit` does by itself.
The Go client cancels the attempts that it has left behind, and a gateway drops a submission in line that is cancelled before its turn.

| option that lost | why |
|---|---|
| Later calls wait behind such a bundle | Built. A stopped chain then holds up its signer on the others |
| Sign the bundle again at a later position, unasked | It would run after a later call |
| Send no copy until the expiry | It takes a minute, and the id is lost too |
| Gateways take any bundle that is marked as resent | Not built: anyone could use the mark to get past the shedding |
| Take the gateway's next refusal for the answer | That needs a copy, which is ordered if the chain is back |

**Cost.** A lookup at each sound gateway for each such bundle. "Not in the log" is the word of those gateways and of one chain, and the failed gateway has not spoken. So the error is neither `Refused` nor `Declined`.
A submission that waits in a gateway's queue is dropped if its client hangs up.

**Afterwards** the same case had none overtaken of 14,430.

**Blackouts and overload.** We also looked for the overtaken transactions of earlier runs, with the code before this fix. Three clients sent 486,000 submissions while we killed all nodes,
each layer by itself and a chain's executors, froze all nodes, and ran 9,000 a second on three cores until gateways shed. None was overtaken.
[Their causes in the gateway](a-resent-bundle-passes-its-own-line.md) had been fixed. The benchmark still counts some: it resends refused bytes after later calls, and those must abort.

A record of clients found further triggers: a pause of the gateways or the sequencers beside a paused chain, and a heavy overload. The pauses had overtaken about 100 bundles in a run, and now none.
The overload had 223 in one run. Afterwards two runs of about 180,000 submissions had 33 and 3. We traced the second: a slow gateway had ordered each late. The first also had 33 transactions, which
were not traced. The two that we looked at were told their outcome only after 40 s, which was their timeout.

**Transactions under heavier overload.** With 6,000 padded submissions a second on three starved cores, gateways took 10 s and more to answer, and up to 1,066 transactions were overtaken in a run.
The code before this fix had 257 in its one run. In two runs that traced each attempt, all 51 had ended as `timeout`, after 40 s. In those that we read, the later call had then gone through another gateway.
With a timeout beyond the expiry, no transaction was overtaken among 274,000 submissions. So these are calls that were given up, and the abort is what keeps them from running late. Four bundles were, in the way that is left.

**Left.** A frozen or slow gateway that has already batched the bundle, or reads it before the cancel, orders it late. That cannot be prevented unless the later call waits.

**Tests.** `client/passed_test.go`, the same cases in `line.test.ts`, and `TestASubmissionInLineThatIsCancelledWhileItWaitsIsNotOrdered`. The tests that took `overtaken` for right now forbid it.
If the frozen gateway does order the bundle late, it must abort: the later call may not wait for the stopped chain, and the bundle may not run after it. `TestABundleThatAFrozenGatewayOrdersBehindALaterCallAbortsAsOvertaken` asserts that.
