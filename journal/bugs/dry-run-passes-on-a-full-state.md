# A dry run passed a call that a full state refuses

**Found by** a test of the clients, on processes. On a chain at its limit, `Prepare` of a payment to a new account succeeded, and the payment aborted as `state_full`.

**Cause.** A dry run is a query, and queries knew neither the state's size nor its limit.

**Fix.** A view knows the size of its slot's state. A trial on final state that would take that past the slot's limit has the code `state_full`, by the same test as a real run.

**What lost.** Judging by the executor's newest size: two executors could then sign different answers for one slot. A line in the manual: the answer rests on final state alone, which a dry run has.

**Cost.** Two numbers for each slot that can be viewed. A trial on provisional state is not judged, and one with an open amount is judged by the least that it adds.

**Test.** `TestADryRunFailsWhereTheStateIsFull` in `internal/executor` fails without the fix.
