# A holder went back to a key of its old forecast, over a later call

**Found by** `TestEveryEndingIsThatOfItsSendersOrder` in `internal/executor/resolve`, in 2 of 32,000 seeds of its first form.

**How it showed.** A leg forecast one key, and at its turn held another. Its sender's later `Add` to the first went ahead. In a group the leg then set the first after all, and the `Add` was lost.

**Cause.** A forecast's keys count as safe, since later calls wait for them. Once the leg holds keys they wait only for those.

**Fix,** under version 3 of the rules. A leg that says yes has its forecast narrowed to its holds, as one that is passed in its line already had.

**What lost.** Narrowing whenever a call passes: each small call would pay for the keys of up to 128 holders.

**A wrong guess.** The first draft narrowed a forecast that was still in the index. The comparison with a restored chain showed that at once.

**Cost.** Such a leg joins fewer groups.

**Test.** `TestAHolderDoesNotGoBackToAKeyOfItsOldForecast` fails without the fix.
