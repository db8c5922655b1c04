# One sequencer that was newer than the backup stopped a restored network

**Found by** a test of the operator's tools, [once](lost-handover-outlives-the-remedy.md). We then staged it on real processes.

**How it showed.** A sequencer was replaced after the backup. All other nodes were restored, and the successor was, against the manual, left running or started later. Left running, it stopped
15 of the 16 nodes. Started later, it stopped three sequencers of four. The manual's remedy worked both times, and nothing that the restored log had confirmed was lost.

**Cause.** A sequencer introduces itself to nodes that have no link to it, with the registry. A lost change keeps its proof, so they took it, and stopped at the next slot, which lacked it.
It needs no key: anyone with a lost `registry` could do so, at any time. Nodes also took it from a gateway that they asked, and wrote it to their folders.

**Fix.** A node's `Network` keeps the time and the registry of the last final slot that it has read. The node takes no registry from outside the log that this slot rules out, and warns once.
That is the test by which it stopped before, so nothing of its own log is ever refused.

| rejected (reasoned) | why |
|---|---|
| only sequencers refuse | all other nodes would still stop |
| judge by a follower's stored mark | it has no registry, and the folder's may be older than the mark, so true changes would be refused |
| take introductions only from known keys | they are for nodes that know none |

**Cost.** If a whole network is started on old disks by mistake, a newer registry no longer stops it once it has made a slot. A slot of the other log still stops a follower that is sent one.

**Left.** A node that is introduced to before it has read a slot of the restored log sees just what a node sees that was away, and must take the change. It then stops or waits as the manual says,
but no longer passes the change to nodes that have gone on. The successor runs on, not ready. `TestALostHandoverDoesNotStopANodeThatHasYetToReadTheRestoredLog` is expected to fail.

**Tests.** `TestALostHandoverDoesNotStopARestoredLogThatHasGoneOn` and `TestANodeKeepsNoRegistryThatItsLogHasGoneOnWithout`. On processes, no restored node stopped in either staging, in one run of each.
