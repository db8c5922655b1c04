# An executor would not start once another chain had listed its key

**Found by** an independent test of shared executors, on real processes.

**How it showed.** An owner gave `chain replace-executor` the key of an executor that ran another of its chains, and was not shared. That went on
serving. At its next start it refused its own data, which "belongs to executor:two:0, but the key is that of executor:one:2". So one slip cost two chains
a seat, and one of them much later. By the code, `chain checkpoint` on its folder would have named the wrong chain.

**Cause.** The registry used to refuse a key with two seats, and now cannot tell which processes are shared. A folder took its key's seat in the chain with the lowest number.

**Fix.** It takes the seat that its key has had longest (`Network.OwnSeat`). `status` names the other seat as silent, and its owner replaces it.

**Tests.** `TestAKeysOwnSeatIsTheOneThatItHadFirst`. The restart on processes failed before the fix, and passed after it.
