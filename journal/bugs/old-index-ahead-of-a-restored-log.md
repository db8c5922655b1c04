# A storage node with a release's index ran on ahead of a restored log

**Found by** a test of the operator's tools. It restored the folders of 450da15 but for one storage node's, and started them with this release.

**How it showed.** That node was ready and counted, but never got the batches that the restored log ordered below its old head. With 2 of 4 nodes up, over 20 were unreadable (that test's figure).

**Cause.** A release's index has no [mark of its log](nodes-ahead-of-a-restored-log.md). The node only put off signing until the log had passed its head, and then read on from there.

**Fix.** The restored log switches to version 3 of the rules before it orders anything, and no release can read that slot. So an index without a mark whose head is at or past the switch
is of another log. The node settles nothing, stops, and asks for its index to be removed.

| rejected (reasoned) | why |
|---|---|
| stopping if the log is behind the head | an honest node can be a few slots ahead of a quorum, and the log may have passed it already |
| reading the overview again from its start | every upgrade would take as long as the history |

**Left.** If the old release first ran the restored log past that head, the harm is done before the upgrade, and nothing shows it. Removing the index mends it.

**Cost.** None.

**Test.** `TestAnIndexOfAReleaseThatHasReadTheSwitchOfTheRulesIsOfAnotherLog`.
