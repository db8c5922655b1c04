# Overdrafts filled the pool of an EVM server

**Found by** a test of EVM chains.

**How it showed.** An account queued a thousand large transactions behind one that emptied it. For 10 minutes others got "txpool is full" on
an idle chain.

**Cause.** Each transaction was checked against the balance by itself, and the quarter for those behind gaps was enforced only on arrival.

**Fix.** A transaction that the balance does not cover beside its sender's others gets only that quarter too. While the pool is past it, one
that falls behind a gap is dropped, once it cannot commit.

**Rejected.** Refusing every overdraft, as go-ethereum does, would refuse a sender whose earlier transaction brings the money. It is also
not enough, since a leg or another server can empty the account.

**Cost.** A crowded pool drops transactions that it had accepted, after the chain has refused an earlier one for good.

**Tests.** `TestOverdraftsGetOnlyTheRoomOfThoseBehindGaps`, `TestARefusalLeavesNoFullPoolBehindItsGap`.
