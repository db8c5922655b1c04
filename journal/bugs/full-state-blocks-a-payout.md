# A full state refuses some payouts of `cards`, and a close-out

**Found by** [reading](../leads-in-applications.md), and staged in the tests of both applications.

**How it shows.** A full state refuses these calls, since they grow it. Nothing is lost, and each works once there is room. Until then the exchange's mark cannot pass a stop.

| call | growth in bytes |
|---|---|
| `cash_out` of some chips, to an account without a balance | 112 |
| the same of all its chips, from a pot that has more | 2 |
| `settle` of a round with five turns, of players without a balance | 156 |
| `set_mark` that closes out a market | 81 |

The `settle` of a full round and the exchange's `collect` were suspected too. Each frees more than it takes.

**Cause.** A balance of zero has no key, so a payment makes one. A close-out stores its price under a new key.

**Fix.** Under version 4 a call can allow itself some bytes of growth, which it gets until the state is 256 MiB past its limit. Raising the limit
was the only remedy before, and that ends at the highest limit. The last three rows now pass, and so does the cancel of an order in an old page.

The first row at first stayed refused, since a player could pass each new balance on, and so make a key for each chip. Such repeatable growth now gets the first half of the reserve.
All of a seat's chips can always be taken, so no funds are stuck. The padding of orders and full rounds stays, since it holds even if the reserve is used up.

The other options were reasoned, and not built.

| option | why it lost |
|---|---|
| exempt whole calls, without a number of bytes | `cash_out` would have to read its seat to know that it takes all, and so hold it. Its flow could make keys too |
| pad a seat, as [an order](full-state-blocks-a-cancel.md) is padded | a seat is a counter, and has no room. A key beside it would make buy-ins hold keys, and could pay for only one of many partial payouts |
| pad each turn of an open round | it mends one row, and every move would write more to the table's hot key |
| keep the key of an empty balance | every account that was ever used would stay in the state of every bank |

**Tests.** `growth_test.go` in `apps/cards`, `apps/exchange` and `internal/executor/resolve`.
