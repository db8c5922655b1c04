# A query's answer as a message

**Problem.** A lending market could not use the exchange's mark. Queries cannot be legs, and no call sent the mark, so each reader needed a call that the other chain's owner had to add.

**The plain form is unsafe.** The first plan was a built-in call that runs any query. These objections were checked against the code, and each holds:

| objection | why it holds |
|---|---|
| determinism | a query's answer is in no root today, so the manual lets an author change a query within a version. A stranger's old bundle would then replay differently, and the chain's executors would stop. A query that ranges over a map would split them at once |
| keys | a prepared leg holds what it reads. A stranger could read anyone's balance in a bundle with a dead chain, and that account's payments would wait until the deadline. Today a stranger can hold only what the application's calls touch |
| forgery | a message does not say which call sent it. A call that relays its caller's bytes could state any price |
| a price of the leg's own making | one leg could swap, answer and swap back, at the cost of the fees |

Fuel is no objection. The query runs on the call's `View`, so it has the call's fuel and its cap on keys. Decoding its arguments and writing its answer burn fuel too.

**Decision.** `_answer` runs only steady queries, only as the deciding leg, and before that leg's other calls. Its message is reserved.

| way to do without the owner | result |
|---|---|
| a signed final read as an argument | it proves an earlier slot, so it is not atomic, and each chain would verify other chains' signatures |
| a table's entry as JSON, by its declared type | it would run the author's `MarshalJSON`, and a program's declarations depend on what it imports |
| **the bytes of one key** | Chosen, as `_stored`. They are in the root already, and no code of the author's runs. A stored value begins with its layout's hash, so a reader that declares the table alike cannot misread it |

So any stored price can be read without its owner, and a computed one needs one word from the owner, once. The bundled applications have said it for balances and marks.

**What it costs.** A bundle has answers from one chain. The receiver does not decide, so of a moving number it learns only the bounds. Those are enough to liquidate: the bundle commits only if the price is at most the bound.
These were settled by argument, and the alternatives were not built.
