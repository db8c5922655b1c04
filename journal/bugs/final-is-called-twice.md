# The Go client called `Final` twice

**How it showed.** A bundle was told that it had committed, and got a second `Final` with `timeout` or `closed` later. The benchmark's generator panicked on it with a negative WaitGroup counter.

**Cause.** The bundle had given way to a later call, which put it in the table `aside`. Being saved cleared the field that said so, so its end did not take it out again. The signer's next saved call then scheduled the ended request.

**Fix.** Leaving the lines takes a request out of that table, and an ended request cannot be scheduled. [The rebuilt order](../order-as-one-state-machine.md) then gave each call one state, which rules this kind out.

**Test.** `TestABundleThatGaveWayAndCommittedEndsOnlyOnce`.
