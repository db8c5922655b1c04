# Callers without a key shut out those with one

**Found by** a test of the gateway's guards.

**How it showed.** Under `require_key`, five addresses kept 4,096 calls of the public `Registry` open each. A key's holder then lost 3 or 4 of 10 payments
(that test's figures).

**Cause.** The gateway's 16,384 calls went to whoever came first, and four addresses' quotas add up to that. So did its connections, with 16 addresses.

**Fix.** Where a key is required, calls without one have as many places of their own. And the last eighth of each limit, on calls and on connections, is
kept for callers who hold fewer than eight.

**Options that lost.** Displacing another's call, as streams do: that ends a `Submit` with its fate unknown. Letting no caller hold more than stays free,
which would halve what an operator has set for one address.

**A wrong guess** was that 1,024 places would do for them. The same callers then had 39,000 calls refused and repeated ten times a second, which took the
four cores that they shared with the network. A call that waits costs less than one that is refused.

**Cost.** Under `require_key` twice as many calls can be open. Heavy callers together get seven eighths of each limit. It still takes only about 270 addresses to hold all connections.

**Tests.** `TestCallersWithoutARequiredKeyTakeNoCallFromThoseWithOne` and `TestAHundredAddressesLeaveANewcomerCallsAndConnections` in `internal/process/api/access`.
