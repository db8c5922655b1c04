package record

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Outage is a fault on one node. Until is Never while it lasts.
type Outage struct {
	Node        wire.NodeID
	Action      string
	From, Until Time
}

// ServerOf stands for an EVM chain's JSON-RPC server, which has no seat in the registry.
func ServerOf(chain wire.ChainID) wire.NodeID { return wire.NodeID{Chain: chain} }

// RoleOf names the role of a node or a server.
func RoleOf(id wire.NodeID) string { return cmp.Or(id.Role.String(), "server") }

// NameOf names a node or a server.
func NameOf(n *wire.Network, id wire.NodeID) string {
	if id == ServerOf(id.Chain) {
		return RoleOf(id) + ":" + n.Chain(id.Chain).Name
	}
	return n.Name(id)
}

// Blackout is a time in which faults left a committee without a quorum of healthy nodes.
type Blackout struct {
	Chain       wire.ChainID // zero for sequencers or storage nodes, which every chain needs
	From, Until Time
}

// Covers reports whether traffic on these chains needs the committee.
func (b Blackout) Covers(chains *Chains) bool {
	return b.Chain == 0 || slices.Contains(chains.List(), uint16(b.Chain))
}

// Blackouts finds the faults that expose traffic, ordered by their start.
func Blackouts(n *wire.Network, outages []Outage) (list []Blackout) {
	var moments []Time
	for _, o := range outages {
		moments = append(moments, o.From, o.Until)
	}
	slices.Sort(moments)
	committees := []*wire.Committee{n.Sequencers()}
	for group := range n.GroupCount() {
		committees = append(committees, n.Group(group))
	}
	for chain := range n.ChainCount() {
		id := wire.ChainID(chain + 1)
		committees = append(committees, n.Executors(id), &wire.Committee{Nodes: []wire.NodeID{ServerOf(id)}, Thresholds: wire.Thresholds{Quorum: 1}})
	}
	for _, committee := range committees {
		since := Never
		for _, now := range moments {
			healthy := slices.DeleteFunc(slices.Clone(committee.Nodes), func(node wire.NodeID) bool {
				return slices.ContainsFunc(outages, func(o Outage) bool {
					return o.Node == node && o.From <= now && now < o.Until
				})
			})
			if len(healthy) < committee.Quorum {
				since = min(since, now)
			} else if since != Never {
				list, since = append(list, Blackout{Chain: committee.Nodes[0].Chain, From: since, Until: now}), Never
			}
		}
	}
	slices.SortStableFunc(list, func(a, b Blackout) int { return cmp.Compare(a.From, b.From) })
	return list
}
