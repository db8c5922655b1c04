# Kubernetes could put a whole committee on one machine

**Found by** a review of what the manifests assume of Kubernetes, by reading.

**How it showed.** Pods spread only over the machines that exist, and an autoscaler adds one only for a pod that fits on none. So in a network of one or two zones, one machine could get more of a committee than may be absent.
The manual was also silent on a dead machine, whose pods stay until it is deleted or tainted.

**Cause.** The spread had no `minDomains`.

**Fix.** A zone needs as many machines as keep each one's share within those that may be absent. With fewer, the further pods wait, which is what makes an autoscaler act. The manifests of three or more zones with the manual's quorums do not change.
The manual now has the steps for a dead machine.

Asking for a machine for each pod lost, since three zones would need twelve where three bear the same faults.

**Cost.** A cluster of one machine no longer runs a whole network. The changelog says so.

**Test.** `TestNoMachineMayGetMoreOfACommitteeThanMayBeAbsent`.
