# One failed request in 20 s kept a veto too cheap for a block

**Found by** a test of the port behind a proxy with providers' habits.

**How it showed.** Blocks wanted a tenth more than the suggested tip, and a false statement was accepted. In the same way `deploy` lost a contract that it had paid for, and `claim` reported a payment as failed.

**Cause.** Any failed look for the receipt ended the wait. The next step began again at the suggested fees, so the 45 s before a raise never passed. Nothing bounded the raises either.

**Fix.** Once a transaction may be out, only its receipt, another one with its nonce, or the caller ends the wait. A lost answer counts as sent. A new process outbids at once what waits with its nonce, so the node's pool is the memory across restarts. The tip stops at about 200 gwei, unless the node suggests more, and the fee within the key's ether and one ether.

**Options that lost.** A file with the waiting fees needs a folder, which commands lack, and fails on a full disk.

**Wrong guesses.** That a restart gains a raise. It climbs only to the transaction that waits, which the node then calls known.

**Cost.** A command waits for a node that is gone until it is interrupted. It warns every 45 s, and names its transactions.

**Tests.** `TestFeesRiseThoughRequestsFail`, `TestARestartLosesNoRaise` and the others in `evm/port/ethereum/send_test.go`, in simulated time.
