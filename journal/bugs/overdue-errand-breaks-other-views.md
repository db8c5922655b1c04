# An overdue errand gave other contracts' views a time that their state never had

**Found by** a test of errands, of the fix for [an errand that committed after its end](errand-commits-after-its-end.md). An errand called a token, and its deciding chain paused for 2.5 s. A vault that no errand named stored the time meanwhile.
Its view read the token, and subtracted that time from `block.timestamp`. It reverted, at that block for good, in 10 of 10 tries with an overdue errand (the test's figure).

**Cause.** That fix set back the time of any call that read a listed contract, and kept the block's state. The wrong guess was that an earlier time is always harmless.

**Fix.** A run at an earlier time now only finds out whether an answer is in doubt, and no caller gets its result. An answer is in doubt if the run reads an account of an overdue errand, and would have told something else in the second before the end.
Any other call gets its block's own answer, so a stranger's errand no longer touches a token's balances, or a swap that checks its deadline.
A view in doubt is answered wholly from the last block before the end. If it is in doubt there too, it is refused.

| option | why it lost |
|---|---|
| go back for every call that reads a listed account | a stranger could hide a user's newest transfers from `balanceOf` |
| go back until no doubt is left | a row of errands could make answers ever older |
| go back only for the party | a Safe's errand may call a contract that keeps the rule |
| wait for the errand's ending | waiting calls fill the server's places, and if it commits, the closed block still has no right answer |
| refuse every view in doubt | it would fail at that block for good, though the chain had a true answer just before |

**Cost.** While any errand is overdue, a call runs once more, and once for each end whose accounts it reads. A view that changes with each second, and reads a listed account, lags by up to a bundle's deadline, also behind its caller's own transaction.
Anybody can bring that about, and with a row of errands can have such views refused.

**Test.** `TestEveryMethodAnswersAsTheChainDidOrRefusesWhileAnErrandIsOverdue`.
