# A leg failed as `insufficient`, though no final balance had lacked the funds

**Found by** the benchmark's serial replay, in a test of the work on speed.

**How it showed.** With a balance of 10, one deciding leg took 8, and another failed to take 5. A later credit of 10 became final before the first, so the final balances were 10, 20 and 12.

**Cause.** A failed transaction is stacked, and so keeps a credit from passing the take. A leg's no left nothing on the stack.

**Fix.** From version 7 (`UnexplainedNoes`) such a leg names its counter until its no has landed, and no transaction changes that counter under the stack meanwhile.

| option | why it lost |
|---|---|
| let the no hold its keys | anybody's failing legs could then make payments wait and abort |
| let the checker allow it | a client would be told of a lack that no read could show |

**Cost.** Transactions at that counter are final a round later, as they are behind a failed transaction. Others look at one more length. A leg that reads a counter and then refuses by itself is not covered.

**Test.** `TestACreditDoesNotPassATakeThatALegHasFailedFor`.
