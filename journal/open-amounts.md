# Amounts that follow the run

**Problem.** A message's bytes are signed in advance. An outside author's "swap, then supply the proceeds" committed 4 times
in 30 while 50 other swaps a second moved the price, and never if it was signed a second earlier (not measured here).
Signing a minimum always committed, and stranded the rest on the pool.

**Chosen.** The header declares an amount with bounds and one setter. The value travels in the setter's yes. The deciding
leg reads it. Any other leg has said yes by then, so it may only count with it, and reserves the worst case.

## The choices within that

The others were reasoned, and not built.

| question | chosen | not chosen |
|---|---|---|
| how a message names an amount | in its own bytes, by name | a field in every message: 16 more bytes in memory for all bundles, and a second thing for a receiver to check |
| how a prepared leg gets its effect | one more run at its commit, as in a group | storing its changes as sums of amounts. Events and results would need holes to fill in |
| how it reserves | the counter is kept at its least, and raised to its most and back after each change | a range in the host's interface, which dry runs and the test kit would each have to follow |
| the values in a verdict | counted in the upper bits of the number of chains | a new version of reports. Every cause was already valid in stored logs, so none could be a flag |
| a worst case that does not fit | the leg fails at once, and clients try it as the deciding leg | waiting for the setter's yes, which never comes first if the setter decides |

A leg's changes are sums of terms, so receiving an amount and sending it on cancels. Plain intervals would have made the
user's balance cover the distance between the bounds.

The second run is safe only if the first could not see the value. So an amount is written as a number only in events and
results, and the first run writes the upper bound there, which is the longest text.

**What the plan had missed.** A yes out of bounds counts as a no, so the log can have a yes from every chain for a bundle
that aborted. Proofs from the log must judge the values too, in both clients, or that abort could never be proven.
And `bank`'s new fields must stay unknown in old slots, whose outcomes hash the error.

## Checks

The random schedules of `internal/executor/resolve` give amounts to up to 80% of their bundles, and a lying chain gives false values.
Their oracle knows only plain numbers, and takes them from the log. In the simulator 300 new seeds passed, with 464 such
commits and 261 false values. It catches four planted bugs within 58 seeds each. Two of those first seemed to be missed,
since the twin stops before any executor does, under another check's name.

On `harborline up`, with 50 other swaps a second, the four bundles of `examples/lend` each committed 30 times in 30. The
supply and the loan were signed a second before they were sent, and the loan went from 683 to 601 meanwhile. No credit,
share, debt or collateral was left. With running ahead, 7,241 of 7,241 supplies committed, and value was conserved.

Bundles without amounts have the same bytes. In ten alternating runs of `BenchmarkTraffic/peak` on a noisy host, a call's
median was 12.4 µs before and 12.7 after, and its least 9.4 and 9.6. It allocates as often, and 4% more bytes.

**Left.** An untrusted chain must be able to return the upper bound. A message cannot name a scaled amount. And a false
claim with wide bounds holds as much of an escrow as [a plain one](claims.md) does.
