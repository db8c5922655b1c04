# Two legs of one signer swapped their logs

**Symptom.** A contract logs each message with the next number of a sequence, as an outbox does. One wallet sent two bundles 40 ms apart, with different deciding
chains, and the first one's was paused for half a second. In 4 of 5 tries on real processes, the later message got the lower number. With one deciding chain it did not.
The run was serial, but a signer's calls that depend on each other did not run in the log's order.

**Cause.** One signer's legs shared a group if every order left the same state. The count is the same in either order, and only the logs and outputs tell who got which number.

**Fix.** A leg passes its logs and outputs to `GasContext.Tell`, and the trial compares those too. Whole results cannot be compared, since they hold the values written, which differ
between the orders of two plain transfers. Transfers of a token log the same in any order, so they still share a group. The cost, one more encoding of a leg's logs, was not measured.

**Test.** `TestOneSignersBundlesRunAtOnceOnlyIfTheirOrderCannotMatter` has a contract that logs its number, and one that returns it. Both failed before the fix.
