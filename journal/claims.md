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

**Left.** An untrusted chain's escrow has no room to spare. A false claim on all of it makes that chain's other payments
wait until the claim's bundle aborts, or [they do](waiting.md). Only running the receiving leg after the sender's yes would stop that, and a
contended sender, such as a pool, has to run last itself.

**One-way trust.** A user could not withdraw 50 from the tutorial's chain to `payments`, since 10 had come from `points`.
The value was not lost, but nothing showed the way out. The query `returnable` does, and the tutorial takes it.
