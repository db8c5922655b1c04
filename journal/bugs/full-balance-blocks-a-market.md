# An account with a full balance blocked a market

**Found by** a test of the bundled applications.

**How it showed.** On an exchange with 5 × 10^18 for each of four accounts, one filled another's balance to 2^63 - 1. Every
order that met that account's resting lot failed with `overflow`, and so did its liquidation.

**Cause.** Calls pay third parties with `Add`, and fail if that does not fit. The bank allowed more value than a counter holds.

**Fix.** Under version 3 a bank's genesis may hold 4 × 10^18 in all. A chain can issue only 2^62 more than it has locked, so
its whole value fits one counter. That covers the card game's payouts and every author's, in one place. A genesis is run
again under the rules of the chain's registration, so older chains start as before.

| rejected | why |
|---|---|
| keep what does not fit as a claim | a call cannot learn that an `Add` will not fit without reading the balance, which makes every trade wait for its maker's open bundles |
| leave headroom in transfers | an account can fill the headroom by trading with itself |

**Cost.** The benchmark itself was over the limit, with 936,161 accounts of 10^13 on its exchange. No test runs that size, so
only the timed run showed it. Its largest chains now give each account less, which is still enough for 10^8 submissions.

**Left.** A chain that was registered earlier with more than that is as it was. Its value exists and cannot be capped afterwards, and both other options lost above.
`TestAFullBalanceBlocksNoMarketOfAnOlderChain` is expected to fail.

**A second attempt** gave calls an `Add` that may find no room, reads the balance only then, and leaves the amount in the position. The test passed, but the
market stayed blocked. The filler only has to send the same payment in a bundle with a silent chain: whether the `Add` fits is then open, and the order waited for all 200 slots.
By argument, dropped orders could also take a position's cash past 64 bits, so it would need a table of claims and a call to collect them. It was dropped.

Paying makers only into their positions was weighed and not built. It needs that same table and call for refunds, and would change what every fill pays.

**Test.** `TestNoNewChainHasEnoughValueToFillABalance`. `TestValueIsConservedAtTheLimits` keeps its amounts, by a genesis under
version 2.
