# A rush on one market

**Problem.** In `rush-on-one-market.toml` a seventh of the valid bundles were refused, while half of the machine was idle. `full-exchange.toml` could not keep up with 100,000 orders a second.

I had each executor of the exchange log when a slot came, was checked, began, had run, had its root and was final. Each gateway logged its window for that chain. Figures on processes are from 32 vCPUs.

## What the trace showed

| | rush | full exchange |
|---|---|---|
| entries a second that the chain is offered | 32,000, of which 31% are deciding legs | 100,000 |
| so the time that each may take | 31 µs | 10 µs |
| what each took by the clock, at a fifth of that load or a little more | 22 to 23 | 8 to 9 |
| and with a queue | 29 to 51 | 10 to 15 |
| runs of the application for each entry | 1.3 to 1.6 | 1 |
| share of the time in which the calls waited for checks, with a queue | under 0.06 | 0 |

- **The tail between ordering and the outcome is the queue in front of the calls' thread.** At 88,000 orders a second that thread was busy 84% of the time, and a slot waited up to 38 ms. At 102,000 it waited 100. Roots took 10 ms at most then, and the note 3.
- **Nothing is rolled back behind a failed leg.** That was my first guess. A deciding leg runs last, so a bundle that fails elsewhere never runs here. It costs its place and perhaps a forecast.
- **A busy signer's calls ran three or four times.** An order waits for its signer's earlier deciding leg, as it has since version 5 of the rules. The leg was then rehearsed for its forecast, and the order for its claims.
  Once woken, the order was tried ahead of the next leg, which had its turn in the same slot. So it ran, was rehearsed, and waited again. Each run decoded it anew.
- **A queue makes calls dearer.** While reports are late, nearly every call is stacked: 13,000 at the worst, which fit in no cache.
- **Admission turned a short excess into refusals,** as told below. A client that is refused once pauses all its traffic for that chain, so the load then came in waves.

**Roofline.** Warm, on one core, an order takes 5.4 µs, and its share of `Apply` 0.5 (`BenchmarkPath/orders`). That allows 170,000 a second. Cells and the table take a quarter of that, in cache misses, and no other part over a tenth.
The rest of the gap to 9 µs came with the machine: Go gave each slot to another thread, and so to a core with cold caches.

## The calls' thread

For the rows with variants, each executor drew a variant for every ten slots of one run. The host took a seventh of that run's processor time, so these are medians over slots. The last two rows are from a second run, on a calm host.

| change | gain |
|---|---|
| **One thread for all large slots** (`parallel.Thread`) | a rush's entry went from 29.2 µs to 23.2, and an order from 11.6 to 10.7. An earlier study found no gain on 8 cores |
| **Lost:** that thread also spins between slots | 22.7 and 9.8, for a whole core |
| **Claims are put off** until a call that only counts could pass, and a woken call follows its sender's legs of the same slot | from 1.57 runs an entry to 1.36 in `BenchmarkPath/rush`. Those that remain of waiting calls end at their first key. It changes the digest, so it is part of version 6 |
| A waiting call stays decoded if its arguments refer to nothing, and a sender's forecasts are looked up once for a call | with the row above, from 19 allocations an entry to 10. Decoding was 7% of the calls' time, and is now under 2% |
| The exchange reads its market and pages in place (`View.Peek`) | not timed alone. In a book that lost cancels had deepened, copying the market to the heap was a tenth of the thread's time |
| **Lost:** prefetching entries, spare cells and waiting calls | 26.1 against 26.8 µs for the entries, and 25.0 against 28.2 for the rest; orders did not move. The commit is "Prefetch a slot's entries, cells and waiting calls" |
| **Lost:** bits of an id's hash in the table of used ids | 72 to 107 ns an id against 70 to 107 (`BenchmarkEntry`) |
| Hashing a large slot's items in pieces of 64 in place of 256 | what follows the calls went from 3.9 µs an entry to 3.2. The run on the busy host had shown 5.5 and 5.8, so I first dropped it |
| **Not taken:** `Apply` beside the hashing in smaller slots; prefetching what a promotion writes | 3.8 to 3.5 µs; 14.3 to 14.2. The first would wake threads in lighter loads too |

I rejected on paper that a call waits unseen behind one with the same method. It saves the short trial too, but a method that sometimes only counts would then lose its right to pass.

## A busy chain was shed

A chain counted as slowed while its window held half as much again as its limit, and then until it held no more than that. Meanwhile whatever held up a signer's work on other chains went past the window.
In a rush that is nearly everything. So after a hiccup the window stayed overfull: in one second of the trace it held up to 20,073 legs, and its limit was as low as 8,218. When the allowance for going ahead was used up, bundles got `chain_lagging`.

`TestAChainThatIsOnlyBusyIsNotShedAfterAHiccup` has twelve cases, of which six had refusals. Each row adds to those above it.

| change | cases with refusals |
|---|---|
| **Lost:** a chain is slowed only while the window's rate is down by a third | 6. That rate is over a leg's whole stay, so it shows a hiccup for a second |
| the same with a **pace**, which is what has left in about the last 100 ms | 5. All that had waited went into one slot, and the chain seemed to stand still again |
| what goes ahead is spread over slots | 2 |
| once a queue has lasted, the room to wait goes by the pace if that is higher | 0 |

The trace also had the gateway's own window saturated for much of the rush, and slots stretched to 30 or 40 ms. At first I read that column as the chain's being slowed, and so gave the latch more of the blame than it has.

## A page that was not there

Reading pages in place changed the recorded digests of version 2 of the rules. A trial run sees each key as its first holder leaves it, so it can find a page gone that its market still lists.
The old loop then read that page until its fuel ran out, where mine panicked. Old slots still do that. From version 6 on, the order stops there.

## All together

These are in turn with the commit before, without the smaller pieces of hashing. The rush is cut to 20 s, and the full exchange to 9. In brackets are the seconds that the vCPUs waited for the host.

| | before | after |
|---|---|---|
| rush: valid bundles committed | 79.8% (64), 81.5% (10), 87.3% (1) | 100% (27), 100% (3), 100% (2) |
| rush: worst 5 s | never, three times | 1,349, 323 and 256 ms |
| full exchange: median and p99, in the first of those runs | 695 and 2,208 ms | 154 and 1,068 ms |
| `peak`, cut to 7 s, once: cores; bundles' median and p99 | 13.65; 52 and 77 ms | 13.57; 53 and 83 ms |

At 42,000 submissions a second the rush's entry now takes 19 to 20 µs by the clock. What is left is flat: the application takes 36% of the thread, hashing and `Apply` 13%, and most of the rest is misses on items and cells.

## A cancel in a deep book

The full exchange got dearer as it ran, and then some 0.1% of its calls aborted as `busy`, before these changes and after. A cancel read every page of its price, oldest first.
The generator sends a signer's calls through several clients, so some cancels come before their orders, which then stay for good. I ran 800,000 calls in `resolve` alone, 1,600 a slot, to see what that does.

| | pages at the end | fuel for a call | aborted at the limit of heavy calls |
|---|---|---|---|
| in the order of sending | 77 | 6,900 throughout | 0 |
| each slot shuffled | 2,565 | 8,700, rising to 29,000 | 5,728 |

That shuffle is probably harsher than the generator's, and I did not confirm the cause on processes. But real books are deep too.

| option | why it lost |
|---|---|
| search from the newest order | it changes which of two orders with one id goes, and does nothing for an order that is gone |
| an index by owner and id | a further write for each order, cancel and fill, on the thread that is the limit. Splits move orders, and old orders have no entry |
| a filter beside each page in the directory, kept current | each order would rewrite the market, which has up to 12 KB |
| **a filter in the page's id** | |

None of the losers was built. The missing fact was that a page never gains an order at its own bound, unless it is its side's last. So a filter of those orders can be made once, at the split, when the market is written anyway.
An id has 8 bytes and need only differ from those of 1,023 other pages, which leaves 47 bits for it. Results are as before, and a page from an earlier version has no filter and is read.

With 2,000 orders at one price, cancels burn an eleventh of the fuel (`TestACancelReadsFewOfThePagesAtItsPrice`). Their cost still grows with the depth, by a seventeenth of the pages.

| `full-exchange` cut to 10 s, with trains | median and p99, ms | refused | aborted as `busy` |
|---|---|---|---|
| before (5) | 510, 1,148 | 0 | 1,844 |
| before (12; 28) | 498, never; 925, never | 53,350; 148,132 | 1,350; 902 |
| after (3) | 72, 224 | 0 | 0 |
| after (88) | 869, never | 200,701 | 0 |

These runs were not in turn, and other changes lie between them. The chain has about a tenth to spare at that rate, so a host that takes more than that still ends it.

## The rush is still missed

Cut to 14 or 15 s, which also makes its ramp steeper, the rush gave these on later hosts.

| | valid bundles committed | worst 5 s, ms |
|---|---|---|
| before trains | 100% (1), 92.2% (31), 77.6% (43) | 1,559, never, never |
| trains | 92.0% (5), 81.5% (12), 69.7% (28) | never |
| and withdrawals | 100% (2), 100% (3), 84.6% (17) | 3,042, 2,757, never |
| and the filter | 100% (1), 89.9% (4), 87.1% (88) | 2,592, never, never |

Withdrawals cost it nothing that shows: no bundle aborted as `timeout` in their three runs. Trains take 1.5 more cores there.
The exchange is no longer the only limit. Every stage has a tail, with a p99 of 250 ms in batching and 150 in storing. The busiest loop is busy for 0.6 of a run of which the rush is half, and in smaller runs that loop is a gateway's.
A gateway's loop takes 20 to 30 µs a submission. By a profile on a crowded machine, reading its links is a third of that, writing them a fifth, and no other part over a tenth. [A later study](rush-at-the-limit.md) found the exchange still the limit.
