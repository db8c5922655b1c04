# Bundles on hot keys

**Problem.** A prepared leg holds its keys for a round, so a key that many legs write serves one bundle a round. Most
legs change a balance that a chain keeps for a whole other chain, such as its escrow, and 450 bundles a second trade on 20 order books.

**Method.** Each design was built and run on real processes, on a 32-core virtual machine that had other work too. A
share of aborts is telling; a time is good only beside the others of its table.

## Holds, counters and the deciding leg

The commits stack: `fbd0288` takes groups away, `c8cd38d` also the deciding leg, and `03c17cb` also counters. Their
changes were applied again to `1ac268c`, and `peak.toml` ran for 8 s at full size, once for each row, in turn. Every
abort of a valid bundle was `busy`. No transaction failed, and no run broke a check.

| design | failing bundles | valid bundles committed | their p50; p99 (ms) | transactions' p99 | saved p99 | an abort's p99 | cores |
|---|---|---|---|---|---|---|---|
| holds alone | 2% | 20.7% | never | 106 | 50 | 74 | 18.7 |
| with counters | 2% | 98.1% | 60; never | 79 | 61 | 99 | 18.5 |
| with a deciding leg (kept) | 2% | 100% | 59; 100 | 64 | 55 | | 19.3 |
| holds alone | 30% | 23.8% | never | 115 | 61 | 94 | 19.2 |
| with counters | 30% | 99.7% | 52; 104 | 59 | 44 | 76 | 18.1 |
| with a deciding leg (kept) | 30% | 100% | 54; 80 | 52 | 45 | | 18.2 |

Holds alone fail far more bundles than the 30% that touch a book. Counters cure that, and leave the busiest books,
which only the deciding leg cures. It has a price: a bundle on the exchange has a p50 of 67 ms against 55 (the rows
with 30%), since its legs run one after the other. Failing bundles cost nothing extra, since a rollback only drops a
recorded effect. The limit on legs waiting for a key turns each design's shortfall into quick aborts, so at most 44 legs
were open. That is why these figures differ from those of an unbounded model, where the same shortfall shows as long waits.

Earlier runs, on a starved machine with longer rounds, committed 11% with holds alone and 92% with counters.

## Who waits for a deciding leg's report

Until that report is in the log, the leg may have to run again. `85c60bd` keeps every later call on the chain
provisional until then. `779e416` makes a transaction final at once if it could as well have run first. The runs kept the peak's 1,500
bundles a second among 6,000 small submissions on 8 chains.

| p50 and p99 in ms | transactions | bundles | with 30% failing: transactions | bundles |
|---|---|---|---|---|
| every call waits | 36, 65 | 59, 107 | 36, 61 | 57, 100 |
| only dependent ones (kept) | 36, 58 | 57, 95 | 36, 62 | 57, 103 |

We expected a gain and found none beyond the noise of single runs. Probably most orders go to the few books that a
deciding leg has just touched, and so are dependent anyway. The finer rule stays for what this traffic does not show:
a payment on such a chain neither waits for a report nor runs again when one is missed.

## Two books in one bundle

Only one leg decides, so the other book is held. [Groups](groups.md) let several legs hold it together.
