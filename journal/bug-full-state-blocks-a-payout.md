# A full state refuses some payouts of `cards`, and a close-out (open)

**Found by** [reading](leads-in-applications.md), and staged in the tests of both applications.

**How it shows.** A full state refuses these calls, since they grow it. Nothing is lost, and each works once there is room. Until then the exchange's mark cannot pass a stop.

| call | growth in bytes |
|---|---|
| `cash_out` of some chips, to an account without a balance | 112 |
| the same of all its chips, from a pot that has more | 2 |
| `settle` of a round with five turns, of players without a balance | 156 |
| `set_mark` that closes out a market | 81 |

The `settle` of a full round and the exchange's `collect` were suspected too. Each frees more than it takes.

**Cause.** A balance of zero has no key, so a payment makes one. A close-out stores its price under a new key.

**Why it is not fixed** (reasoned, none built). Version 3 of the rules is frozen, and this is neither a loss nor a wrong answer.

| option | why it lost |
|---|---|
| pad a seat, as [an order](bug-full-state-blocks-a-cancel.md) is padded | a seat is a counter, and has no room. A key beside it would make buy-ins hold keys, and could pay for only one of many partial payouts |
| pad each turn of an open round | it mends one row, and every move would write more to the table's hot key |
| keep the key of an empty balance | every account that was ever used would stay in the state of every bank |

**Tests.** `TestNoOtherPayoutGrowsTheState` and `TestAMarkThatClosesOutAMarketDoesNotGrowTheState` are expected to fail. `TestSettlingAFullRoundDoesNotGrowTheState` and
`TestCollectingDoesNotGrowTheState` pass.
