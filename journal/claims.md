# Claims that nobody has funded

**Problem.** A leg credits a payment before the sending leg has run. In 0.1.0 a key without funds could so hold half of the
bank's reserve, and a second claim then made every payment wait. A review measured, in the simulator, a median of 3,192 ms
instead of 24, and 0 of 50 deposits on a contended chain.

**Chosen:** a leg may receive 10^14 from trusted chains. 16,384 open legs then claim under 2^61. All that a leg can pay
into a balance, a pot or an escrow is its own funds and that claim, so the one cap covers those counters too. Payments
from untrusted chains need none, since their escrow bounds them.

| rejected, by argument | why |
|---|---|
| a reserve for each account | payees' balances and pots could still be filled |
| a cap on `Add` for every application | it cannot tell a claim from a funded amount, so it would break programs with large units. Nor would it help a `Take` from a small stock. `bank.Call` gives the cap to any author, and the manual tells the others |

**An untrusted chain's escrow** has no room to spare. Three unfunded claims a slot on all of it, each with that chain
deciding, took the median of its other payments to 1.6 s in the simulator: each claim held it for a round, in log order.
When a hold ends, smaller claims now go first, and that median is under 100 ms. To keep a payment out, a claimant then
needs claims as small as it, in a number that fills the escrow.

| rejected, by argument | why |
|---|---|
| run the receiving leg after the sender's yes | a pool has to run last itself, and the claimant chooses the deciding leg. Two chains that pay each other would deadlock |
| keep half of the escrow from claims without that yes | a pool's honest payments have none either, and would share the other half with false ones |
| have the claimant put up funds | an honest receiver often has none on that chain |

**Left.** That flood of small claims, and one claim whose bundle has a third chain that stays silent: it holds the escrow
until the deadline. A yes cannot be taken back, and before the sender has run nothing tells a false claim from a true one.

**One-way trust.** A user could not withdraw 50 from the tutorial's chain to `payments`, since 10 had come from `points`.
The value was not lost, but nothing showed the way out. The query `returnable` does, and the tutorial takes it.

## An early no from the deciding leg

A prototype ran each deciding leg once at its place, and had it say no at once if it lacked funds. Of nine funded bundles beside false claims on one key, so many committed:

| false claims in a slot | 1 | 3 | 30 |
|---|---|---|---|
| the claimant has no funds | 9 | 9 | 9 |
| he has funds for one claim, and moves them away before its turn | 8 | 2 | 0 |

It also ended the expected failures about escrows, which use only the first kind of claimant. It was not kept. The second kind spends nothing. By the code he need not even have funds: a false payment
to himself makes the early run wait, and an open amount keeps it from running. Meanwhile every honest deciding leg would run twice, and fail for funds that arrive before its turn.
