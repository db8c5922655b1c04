# A read at `latest` lagged another server's receipt

**Found by** a review of the manual's caveats.

**How it showed.** Behind a balancer, a payment had its receipt from one server, and the next one still gave the old balance.

**Cause.** Servers hear of a slot a moment apart, and only nonces, estimates and "not found" asked the chain first.

**Fix.** Every read of the newest block does. All that wait share one question. A read that names its block waits only if the server lacks that.

**Cost.** One trip to a gateway for each such request, and a second while the chain gives no answer. [An earlier run](../evm-several-servers.md) measured that trip at 16 ms on a busy machine. It was not measured again.

**What no server can mend.** A transaction that waits behind a gap, or for a chain that stands, gets its hash without having run. Two servers that cannot reach the chain cannot agree on a nonce's owner.
Each can only give a hash that may come to nothing, or an error for a payment that may still be made, which invites a second one.

**Test.** `TestAReadOfTheNewestBlockShowsWhatAnotherServersReceiptHasTold`.
