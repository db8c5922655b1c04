# One signer's bundles on EVM chains

## The problem

`evm-bundles` committed 90% of its bundles. With 200,000 users and a skew of 0.9, the busiest signs about 80 bundles and 240 transactions a second, and the top ten sign 13% of all.
Each leg wrote its signer's balance for gas, on both of its chains, so all of one signer's bundles ran one after another: about 25 a second. Behind that lay a second conflict. The leg
that sends a token holds the signer's balance in an unchanged ERC-20, and a sender's order kept two such legs out of one group.

## The options

Only the last two were built, and they were not measured apart. By the arithmetic, each alone leaves a limit: groups do nothing while deciding legs wait for the balance, and the purse
alone allows one hold a round on each chain, or about 18 a second where 28 come.

| option | result |
|---|---|
| Users deposit in the bridge first, and legs draw on a counter there | It changes what users must do, and would make the benchmark's traffic lighter |
| Trace a leg's opcodes, prove that it uses a slot only as a sum, and hold a range of it | The only way with no rounds at all. It needs counters of 256 bits in `resolve`, and one wrong proof stops the chain at the commit |
| A chain declares which slots are sums | A wrong declaration breaks the serial order |
| Groups only for legs with one deciding chain, which keeps their order | Runs of such legs average 1.6 on four chains, which is too few |
| Gas comes from a counter, the **purse** | Chosen |
| One signer's legs share a group if they commute | Chosen |

## The purse

A balance is a word plus a counter. A run without a value reserves its most gas in the counter, and reads neither. If a contract then asks for the sender's balance, the run reads both, and goes on as before.

| unit | why not |
|---|---|
| wei | 63 bits are 9 coins, and a fee passes the 2^40 up to which stacked calls commute |
| the base fee | Every reader of a balance would need the chain's configuration, and simulations override it |
| a million wei | Chosen. A price that is no multiple of it takes the old path |

Only a leg fills a purse, so an account that sends only transactions has no further key.

## Commuting legs

A group's trial already runs its legs in every order. It now also notes whether two orders of the same legs leave different values, in the contested keys or in any other. If none does, the
legs do not depend on each other, just as two that take from a counter do not. At first logs were not compared, which [let dependent calls swap](bugs/evm-legs-swap-their-logs.md). Go chains keep the old rule: their balances are counters, and their results are not state.

Trials got twice their gas, 4 million a slot. A group of four transfers takes 32 runs.

With 50 users and 300 bundles a second, of which one signer sent 78, all committed with a p99 of 79 ms, on eight cores.

## Failed legs

| option | result |
|---|---|
| Charge an abort | It breaks "an abort has no effect" |
| A budget for each signer, on the chain | Keys are free, and the same coins can fund one after another |
| A dry run before each bundle | A contract can tell a dry run from a real one by the time or the state |
| A budget for each caller, at gateways and servers | Chosen. Commits make up for failures, or a server with 2% of slippage would be refused for its size |

At first every failed bundle counted as one, so a caller could waste 250 million gas a second at each gateway, on each of eight chains. Now it counts by the gas that its legs state, which leaves a tenth of
that, for all chains together. The gas used would be fairer, but an abort does not tell it for the legs that succeeded. A commit makes up for a fixed amount, since stating gas costs nothing.
Ten addresses can have a server's bundles refused.
