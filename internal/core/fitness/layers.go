package fitness

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Layer is nodes that a switch of the rules would stop if their programs were too old.
type Layer struct {
	Name   string
	Seats  []wire.NodeID
	Needed int // to go on without the others
}

// LayersOf returns those of a chain's switch, or for the Overview those of the log's.
func LayersOf(n *wire.Network, topic wire.ChainID) []Layer {
	if topic != wire.Overview {
		return []Layer{{n.Chain(topic).Name, n.Executors(topic).Held(), n.Executors(topic).Quorum}}
	}
	layers := []Layer{{"sequencers", n.Sequencers().Held(), n.Sequencers().Quorum}}
	for group := range n.GroupCount() {
		c := n.Group(group)
		layer := Layer{Name: "storage", Seats: c.Held()}
		if n.GroupCount() > 1 {
			layer.Name = fmt.Sprintf("storage group %d", group)
		}
		if slices.Contains(n.GroupsInUse(), group) {
			layer.Needed = c.Quorum
		} else if n.EverUsed(group) {
			layer.Needed = SureRebuildOrQuorum(c.Thresholds, pack.Holders(c.Size(), c.Thresholds))
		}
		layers = append(layers, layer)
	}
	// Any number of gateways may lie. With half of them, no single one decides among three or more.
	gateways := n.Gateways().Held()
	return append(layers, Layer{"gateways", gateways, (len(gateways) + 1) / 2})
}
