# `start` stopped all its nodes for one of them

**Found by** a test of the operator's tools.

**How it showed.** With a new node's folder among them, `start` failed at every try. One `kill -9` in the first 10 s did the same.

**Causes.** A new node asked each gateway once for its seat, and exited while they were starting too. And `start` took any early end for
a wrong setting.

**Fix.** A node without a seat waits until some gateway answers. `start` and `up` give it their own registry, which a lone
new gateway could get from nobody. A node that ends is reported and started again, and the run fails only if every node has exited with
an error of its own, as when the folder is in use.

**Rejected.** Giving up after several exits of one node: one dead disk would still stop a host's other nodes after a power cut.

**Cost.** With one wrong setting, `start` repeats that node's error every 2 s and does not exit.

**Tests.** `TestANewNodeWaitsForAGateway`, `TestANodeThatEndsEarlyIsStartedAgainBesideTheOthers`, `TestARunFailsIfNoNodeStarts`.
