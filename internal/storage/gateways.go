package storage

import (
	"cmp"

	"harborline.example/harborline/internal/protocol/wire"
)

// A gateway may hold a receipt for a batch that no other node has taken yet, and that this one has lost with its disk.
// An old disk need not show any loss. So after every start the node asks each gateway for its open batches, and waits
// until those are ordered or expired. For a gateway that does not answer it waits until they must have expired.

// A gateway may have seen a later slot than the sequencers named at the start, by one part in leadShare of a batch's life.
const leadShare = 16

type gateways struct {
	all [wire.MaxMembers]gateway
}

type gateway struct {
	heard, decided bool
	latest         wire.Slot // the last slot of its newest open batch when it was first heard
	until          wire.Slot // no later slot orders a batch that it had then
	past           wire.Slot // by its latest answer, no batch of its own that is open or yet to come has a last slot up to here
}

// awaitedGateways returns those that may still have a receipt from before the start ordered.
func (n *Node) awaitedGateways() (awaited []wire.NodeID) {
	network, s, life := n.cfg.Network, &n.standing, wire.GrantedLife(n.cfg.Network.Params)
	// Only a gateway that lies gives its batches a longer life, and that one can as well deny them.
	if s.placed && n.follower.Head() >= min(s.oldReceiptsUntil, s.target+life+life/leadShare) {
		return nil
	}
	ids := network.Gateways().Nodes
	if s.placed && n.follower.Head() >= s.target { // one that is added later has none
		ids = network.After(s.target).Gateways().Nodes
	}
	for _, id := range ids {
		if g := &n.gateways.all[id.Index]; !network.Member(id).Vacant() && (!g.heard || g.until > n.follower.Head()) {
			awaited = append(awaited, id)
		}
	}
	return awaited
}

// openBatchesSettled reports whether the node has read the slot of any batch that a gateway had open at its start.
func (n *Node) openBatchesSettled() bool { return len(n.awaitedGateways()) == 0 }

func (n *Node) askGateways() {
	for _, id := range n.awaitedGateways() {
		if !n.gateways.all[id.Index].decided {
			n.cfg.Send(&wire.AskOpen{Request: n.standing.start}, id)
		}
	}
}

func (n *Node) hearGateway(from wire.NodeID, m *wire.OpenBatches) {
	if from.Role != wire.RoleGateway || m.Request != n.standing.start {
		return
	}
	g := &n.gateways.all[from.Index]
	if !g.heard {
		g.heard, g.latest, g.until = true, m.Latest, max(m.Latest, m.Head)
	}
	if m.Earliest == 0 || m.Earliest > g.latest {
		g.decided, g.until = true, min(g.until, m.Head)
	}
	g.past = cmp.Or(m.Earliest, m.Head+wire.GrantedLife(n.cfg.Network.Params)) - 1
	n.closeWished()
}
