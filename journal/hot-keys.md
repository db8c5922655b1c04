# Bundles on hot keys

**Problem.** A prepared leg holds its keys for a round, so a key that many legs write serves one bundle a round. Most
legs change a balance that a chain keeps for a whole other chain, such as its escrow, and 450 bundles a second trade on 20 order books.

**Method.** Each design was built and run on real processes, 10 s a run, on a 32-core machine that was shared and
often starved. A share of aborts is telling; a time is good only beside the others of its table. "Full" is `peak.toml`.
"Small" keeps its 1,500 bundles a second but fits the CPU that was free: 8 chains (1 exchange, 2 cards, 3 payments,
2 points), 200,000 users, 6,000 submissions of 280 bytes a second, `bundle_share = 0.25`.

## Holds, counters and the deciding leg

The commits stack: `fbd0288` takes groups away, `c8cd38d` also the deciding leg, and `03c17cb` also counters. `779e416`
has all three. Every abort of a valid bundle below was `busy`.

| valid bundles committed | full | full, 30% failing | small | small, 30% failing | there, p99 of transactions and of bundles |
|---|---|---|---|---|---|
| holds alone | 11.2% | 8.8% | 6.5% | 8.7% | 133 ms; never |
| with counters | 92.0% | 93.4% | 96.9% | 99.3% | 72 ms; 141 ms |
| with a deciding leg and groups (kept) | no abort | no abort | 100% | 100% | 62 ms; 103 ms |

The full runs of the last row (the second on a later commit) met so starved a machine that
some load was refused or never sent. So was 2% of the first row's with failing bundles, and the small run at 96.9% had
a stall of 400 ms. Rounds were long throughout, which is hardest on holds.

Holds alone fail far more bundles than the 30% that touch a book. Counters cure that, and leave the busiest books,
which only the deciding leg cures. Failing bundles cost nothing extra, since a rollback only drops a recorded effect. The limit on
legs waiting for a key turns each design's shortfall into quick aborts, so transactions do not suffer and few legs are
open. That is why these figures differ from those of an unbounded model, where the same shortfall shows as long waits.

## Who waits for a deciding leg's report

Until that report is in the log, the leg may have to run again. `85c60bd` keeps every later call on the chain
provisional until then. `779e416` makes a transaction final at once if it could as well have run first.

| small, p50 and p99 in ms | transactions | bundles | with 30% failing: transactions | bundles |
|---|---|---|---|---|
| every call waits | 36, 65 | 59, 107 | 36, 61 | 57, 100 |
| only dependent ones (kept) | 36, 58 | 57, 95 | 36, 62 | 57, 103 |

We expected a gain and found none beyond the noise of single runs. Probably most orders go to the few books that a
deciding leg has just touched, and so are dependent anyway. The finer rule stays for what this traffic does not show:
a payment on such a chain neither waits for a report nor runs again when one is missed.

## Two books in one bundle

Only one leg decides, so the other book is held. A **group** lets up to four legs hold a key together if each succeeds
in every order in which they could commit. Their verdicts stay unconditional, so no other chain needs to know. It was
checked first on random schedules against a serial run (`df70a5d`). The price is about e × n! trial runs, 64 for four
legs and 325 for five, and one more run at the commit.

`cross-trades.toml` was cut down in the same way: 8,000 a second, `bundle_share = 0.33`, 2 exchanges and 2 payments
chains. That leaves the held exchange about as many trades, by estimate 290 a second.

| small, two runs each | valid bundles committed | aborted as `busy` | transactions' p99 | most slots to resolve a bundle |
|---|---|---|---|---|
| one leg a key and round, `fbd0288` | 96.4%; 96.3% | 954; 986 | 110; 110 ms | 27; 27 |
| groups, `779e416` (kept) | 98.3%; 99.5% | 436; 133 | 252; 107 ms | 39; 17 |

The first run with groups met a stall: saving alone had a p99 of 219 ms there, and 57 to 61 ms in the other three. In
the calm pair, groups abort a seventh as many bundles, at the same CPU and the same wait for transactions. No
transaction failed in any of the four.

The whole `cross-trades.toml`, for 10 s with the machine at its limit (saving had a p99 of 242 ms), committed 97.9% of
the valid bundles and every transaction, with a p99 of 457 ms. The other bundles aborted as `busy`.

**Left open.** A group raises the limit fourfold and does not remove it, and a listed chain that stops can still hold
a book until the deadline.
