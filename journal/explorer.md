# An explorer that costs the same for any number of viewers

**Problem.** The explorer runs inside the gateway, which is on every submission's path. Anyone can open it.

| option | verdict (reasoned, not built) |
|---|---|
| an indexer with a database | a fifth role, which would have to read 50 MB a second |
| push each slot to each page | work for each viewer and slot |
| **fixed buffers in the gateway; one shared overview a second; the gateway sets the pace** | chosen |

A bundle's page is put together on demand from outcomes, the log's verdicts and storage, so nothing is indexed. The
price is that an account's history is only what this gateway saw lately, and that searches must be rationed.

**Measured.** `peak.toml`, with windows of 6 s that alternate between no viewer and 1,000 on one gateway, of which 20
search every second. Latencies are that gateway's bundles, the median of each window's seconds.

| viewers | gateway CPU, cores | p50 ms | p99 ms |
|---|---|---|---|
| none | 0.66, 0.69, 0.73 | 94, 70, 55 | 205, 139, 94 |
| 1,000 | 0.73, 0.74, 0.85 | 70, 94, 59 | 119, 156, 111 |

They cost under a tenth of a core on average. Other work overloaded the machine, so only a large change in latency
would have shown. In a second run the nodes got only 9 cores and shed most of the load; viewers again cost 0.06 of a
core, and the p50 was 12 to 24% higher in their windows, on a rising trend. It has not been measured on a quiet machine.

The pages are plain modules with no build step, so `go build` is all that is needed. They make DOM nodes and never
markup, and their content security policy forbids turning a string into markup, so a slip would throw.

## Chains, short ids and payments

A new user could not open a chain, search for the ids that `demo` prints, or find an abort after seven more bundles.

| question | options | chosen |
|---|---|---|
| short ids | an index by prefix in every executor; or a search of what is at hand | what is at hand: the gateway's buffer, each chain's newest page and the ids that pages have listed. It changes no node, but misses old ids, and the page says so |
| aborts | a second buffer in the gateway's loop; or copies taken with each overview | copies. With no page open, or above 4,096 submissions a second, some aborts are missed. A chain's page has them all |
| a payment across chains | join all outcomes of an id; or only a `send` with its `receive` | only the pair, since any chain can announce a `send` to a chain that never got it |
| refreshing balances | once a second, as the overview does; or paced | paced. By the budget's arithmetic, ten open pages would otherwise use up all searches |
| redrawing | replace the page; or only the nodes that differ | only those. Replacing all took the keyboard's focus from a chain's link every second |

Only the chosen options were built. Single requests to an idle local network of five chains, on a shared machine, took 6 ms for a chain's page,
19 ms for an account and 20 ms for a short id.
