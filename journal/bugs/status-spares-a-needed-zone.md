# `status` said that a needed zone could be lost

**Who found it.** A test of three zones, with one storage node's disk full.

**Symptom.** The table gave "nothing" for the loss of each zone. Without zone a, no payment committed.

**Cause.** The table and the JSON judged the layout as it was planned. Only a warning went by the present, and that counted each node that answered.

**Fix.** All three now count only nodes that are ready, and gateways that take submissions. The warning about a bad layout still goes by the plan, since its advice is to move nodes.
Work for which too few are ready already is not left out: a storage node that lacks shards may still sign, so the loss of a zone can yet stop that work.

**Test.** `TestStatusSparesNoZoneThatIsNeededBesideNodesThatAreNotReady`.
