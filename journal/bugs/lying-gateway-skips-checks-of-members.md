# A lying gateway could add or move a node, or choose a storage group, at the worst time

**Found by** a reading of [the guard on replacements](../guarding-replacements.md).

**How it showed.** In a simulated network, a gateway sent on a change that the admins had signed, while nodes that it relied on were not fit. The log admitted it, which can cost a quorum.

**Cause.** Sequencers repeated the checks only for replacements.

**Fix.** They now clear every change of a sequencer's or a storage node's seat, and every choice of groups, by the gateway's counts.

**Cost.** Such a change takes one more poll. Moving a node of a storage group that has no quorum takes 4 s more. While sequencers of release 0.4.0 run beside newer ones, it can wait until they are upgraded, and an old leader that proposes it can lose its view. That each group in use has a gateway is still checked only by gateways, since it costs no quorum.

**Test.** `TestALyingGatewayAndLeaderCannotReplaceANodeThatIsNeeded` has four more cases.
