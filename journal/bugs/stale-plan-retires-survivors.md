# A stale plan retired storage nodes that had come back

**Found by** a test of recoveries that are signed on separate machines.

**How it showed.** Three storage nodes of four were down. While the plan that replaced them went round, they came back whole. `recover submit` retired them, and 99 batches were lost.
The second signer had seen only "LOST No slot".

**Cause.** `Survey.Fits` asked about the end of the log and about quorums, but not about what the replaced nodes hold. A fresh plan only warned, and the file did not carry its warnings.

**Fix.** `checkRetired` judges a fresh plan and a signed one alike. A storage node that answers loses its seat only if a quorum of its group answers and stays, and those show no gap.
The two rules for sequencers, which only fresh plans had, are in it too. The file carries the warnings.

Refusing to retire any node that answers lost, since a liar could then keep its seat. Recording who answered at first lost, since it does not help an admin who reads a plan and then runs the command again with keys.

**Cost.** Some replacements must wait until after the recovery. Release 0.4.0 cannot read a file with warnings.

**Tests.** `TestNoPlanRetiresNodesThatHaveComeBackWithWhatTheOthersLack`, `TestEachSignerSeesTheWarningsOfThePlansSurvey`.
