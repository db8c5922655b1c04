# Sessions with payees and periods

**Problem.** A subscription needed a session key. In a trial by a new user, that key paid its whole cap to a third party, and a year's fees could be taken on the first day.

**Payees.** Checking the recipient in the bank's payments would leave every other way to spend open: an order against an accomplice, or a buy-in. So the check sits where the allowance is lowered, and refuses all spending that a call has not declared
as a payment to a payee. A payee includes its chain. Otherwise the key could "pay the account itself" on a chain of the thief's.

**Periods.** These were weighed by argument:

| option | result |
|---|---|
| a scheduled call refills the allowance | spending stays a matter of counters, but sessions are free, so strangers could fill a chain's schedule with idle ones |
| a counter for each period | it needs a write for each period at the grant, or leaves keys behind for good |
| **the first spending of a period refills it** | Chosen. It reads one more key, and writes it once a period |

The limits have a key of their own. In the account's entry, a limited session's open legs would hold what a revocation has to write. The entry has their digest, so a change of them counts as a revocation, and waits for the key's open legs.

A limited session is a role of its own in the stored entry. So older entries keep their bytes, and an ordinary session reads nothing more.
