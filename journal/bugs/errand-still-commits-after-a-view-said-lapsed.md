# Balances and simulations still showed an errand as lapsed that then committed

**Found by** a test of errands, of the fix for [an errand that committed after its end](errand-commits-after-its-end.md). With the deciding chain paused, a view of `block.timestamp >= until && called.balance == 0` said "lapsed", and so did `eth_simulateV1` of the manual's own rule.

**Cause.** Only storage counted as reading a contract, and only `eth_call` and `debug_traceCall` looked for overdue errands.

**Fix.** Balances count too, and all methods that run a caller's call ask `endInDoubt`. Estimates, access lists and simulations foretell a transaction, for which an older block is no guide, so in doubt they are refused.
An estimate or an access list is in doubt only if the call's success is. Estimates and simulations run a second after their block, so errands that end in that second count for them too.

**Cost.** A simulation whose results change with each second is refused while it reads an account that such an errand lists. Anybody can place one.

**What is left.** The balances of the zero address and of the block's coinbase do not count, since runs read them by themselves. A time that a caller states, and a simulation's later blocks, are the caller's own assumption.

**Test.** `TestEveryMethodAnswersAsTheChainDidOrRefusesWhileAnErrandIsOverdue`.
