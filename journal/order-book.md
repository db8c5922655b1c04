# The order book in keys and values

**Problem.** Each key that an order writes is copied, hashed into the root and saved, and the exchange must run
100,000 orders a second on one core, however deep its books are.

| layout | keys written to rest an order | why not |
|---|---|---|
| one key for each side (not built) | 1, as large as the book | the cost grows with depth |
| a linked list of order keys (not built) | 3 to 4 | the most keys, and a walk to find the price |
| one key for each price (not built) | 1 or 2 | a level needs a cap, and then dust can close a price |
| **one sorted list, cut into pages** | 1, and 3 at a split | chosen |

The owner's balance is one more in each case. A cancel names its order's price, so no index by id is needed.

**Figures.** `go test ./internal/testing/bench/traffic -bench Exchange -cpu 1`: 200,000 accounts, with JSON decoding, a Go map
as the state and garbage collection all on the one core. The load average was 85 to 170 on 32 cores throughout, so
times varied by half and only the allocation figures are exact.

| version | µs a call | bytes | allocations |
|---|---|---|---|
| pages of 32; markets and positions in `app.Table` | 9.3 to 19 | 4,603 | 41 |
| the directory used as stored; pages of 32, 16, 8 | 12 to 19 | 4,592; 4,002; 3,705 | 41; 41; 42 |
| pages of 16; markets and positions coded by hand | 7.7 to 10.9 | 3,648 | 31 |

In the last, running the call takes 4.4 to 5.3 µs and decoding it 2.2 to 2.6, which executors do off that path.
Page sizes could not be told apart by time. 16 was chosen because a written page is also hashed, which this benchmark
leaves out. I expected decoding the directory to matter most, but at these depths removing it changed nothing that
could be measured. The fixed cost of reflection for each key and value did.

**A full book.** Refusing new orders would let anyone close a market with bad prices, so the worst page is refunded.
That would drop the operator's deep quotes first, so pages with its orders are spared.
