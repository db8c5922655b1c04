# One verdict on the network's health

## The problems

- With four of twelve storage nodes paused, nothing was saved, and the explorer said "live" and "keeping up". It judged chains by three lines of its
  own JavaScript, which knew nothing of storage.
- A migrating chain served nothing while `status`, `/readyz` and the alerts called it healthy. No node told anyone of a migration.

## The decision

`internal/tools/health` is the only code that judges. `status` gives it every gateway's answer, and the explorer its own gateway's. Having the explorer ask the
other gateways would need their API keys and certificates, and a page is one gateway's word anyway.

An executor tells of a migration in its `Fitness`, and a gateway believes that once more executors say so than may lie. Reading the state with a query
was the alternative, but only an application's own queries meet the migration's refusal.

## A migration's pace

A migration advances by slots. A follower asks sequencers to hurry only while the slot that it wants is still ahead of the one delivered, and a migration always wants
the very next. In the simulator an idle network made about 25 slots in the time of 600, and it now makes the 300 that the test asks for. Changing the follower's `>` to `>=` would make
every single wish for the next slot hurry an idle network for 200 slots, so the executor itself asks, every 100 slots while it migrates.

## The explorer's other wrong answers

A view of an aborted bundle asks for its ending, and the gateway recorded every ending as a new outcome. A resend of a finished submission did the same. So the
fix is where outcomes are recorded, and not in the explorer: only a submission that ends in a slot after its arrival counts.

A search took whatever no chain knew for an account. Absence proves nothing while a chain is paused or the id is on its way, so the search now decides only on evidence.

## A status that missed a stop

A gateway reused its last probe for a second, and took any message of the second before for an answer. So `status` said "healthy" for up to two seconds after a node had stopped, and a script that
restarts zone after zone could take down the next too early. The manual first told operators to wait five seconds.

| option | why it lost or won |
|---|---|
| Count a node without a link as silent | It misses a node that has restarted since the probe and is not ready, and a machine that has lost its power |
| Have every status wait for a new probe | Clients use the call as a quick question, and installed ones too |
| **A request can ask for a fresh status** | It waits for the next probe, which asks every node and counts only the answers. Probes stay a second apart, so callers cannot add to the nodes' work |
