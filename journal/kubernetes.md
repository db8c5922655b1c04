# Running in Kubernetes

**Problem.** An earlier study, which tried the product as a new operator, found a Dockerfile and a systemd unit and nothing for Kubernetes. A node also refused a key of mode 640, which is how a Secret reaches a user other than root.

## One StatefulSet for each node

| option | judgement |
|---|---|
| A StatefulSet for each role | It would roll one pod at a time by itself. But its pods share one template, so each would mount every key of its role, and one broken pod would be seven liars. Nor could a pod be held in a zone |
| A Helm chart | The keys and the genesis come from `init` in any case, and a chart would repeat its checks in templates |
| **A StatefulSet, a Service and a Secret for each node** | Chosen |

The price is that Kubernetes would replace all pods at once when the image changes, since budgets govern only evictions. So the strategy is `OnDelete`, and the manual has a loop of four lines.

A budget lets one pod of a committee go, and not all that the quorum can spare. Otherwise a drain would use up the slack that is meant for faults. Chains that share an executor share a budget, since the API refuses to evict a pod that has two.

## A new disk is not a lost one

A sequencer on an empty disk must not vote until it knows what it has signed. Only a new key may skip that, and `init` says so with a mark in the data. A Secret cannot carry the mark, since it would be there again beside every later, empty volume.

| option | judgement |
|---|---|
| An optional ConfigMap that the operator deletes | Forgetting it is silent and unsafe, and tools that apply a repository bring it back |
| A mark that counts for an hour | One more timer, and wrong for a volume that is lost in that hour |
| The pod deletes the ConfigMap itself | Every node would need a token for the API, and applying again still brings it back |
| **A Job that makes the volume and marks it, before any node runs** | Chosen. Forgetting it only keeps the network from starting. Its name is generated, so `kubectl apply` refuses it |

The mark moves from the node's folder into that Job's file, so once the file is deleted nothing can make it again. The Job's pod also chooses a machine, which matters for volumes that are local to one: the spreading of a committee does not see Jobs.

## Keys

`node --files` links the mounted files into the folder. A copy would have put the key on the volume and in its snapshots, where `fsGroup` also opens it to the group. Mounts by `subPath` never see a renewed certificate or a revoked API key.
A file that belongs to root may let its group read, which is also PostgreSQL's rule for its key.

## The test

No container engine runs where the checks do. `scripts/kubernetes/run` takes the real API server, controllers and scheduler, and a stand-in for the kubelet. It found one fault in my first manual: a finished Job's pod keeps its
volume claim from being deleted, so a node whose volume was to be replaced never came back. The steps now delete the Jobs.
