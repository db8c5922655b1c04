# The checker blamed a bundle that had committed before its chain was killed

**Found by** the checker itself, with all its faults, on 8 cores of a busy machine. `dead_chain_aborts_its_bundles` flagged 1 case of 260: a bundle of slot 1,335 had committed, and the kill was dated to slot 1,334.

**Cause.** The bundle was final 1.1 s before the kill. The checker dates a kill by a status that it asks for just after, and gives that 2 s. The first status that finds a node down
[takes 1.5 s](status-calls-well-nodes-silent.md), and here all three gateways took too long. So the checker kept a slot from before the kill.

**Fix.** For a dead chain it waits up to 30 s for that status. The check is unchanged.

**Cost.** With the slower status a kill is dated some 90 slots late, so the bundles of those slots are cases only if they time out.

**Test.** None: it takes a starved gateway. The record of that run shows the three timeouts.
