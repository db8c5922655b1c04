package sequencer

import (
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// recentViews covers the votes that a near sequencer sends before a far one's arrive.
const recentViews = 8

// macs spares followers the signatures of a new slot. With each vote to finalize, a sequencer gives its peers a MAC
// of the ballot for every node, and whoever feeds a node hands on those that are meant for it. MACs that are
// missing or wrong only send the follower to the signatures.
type macs struct {
	pairs  *sig.Pairs
	cfg    node.Config
	recent [][recentViews]*wire.VoteMACs // of each sequencer

	changes  uint32 // of the registry that the rest is for
	keys     []sig.PublicKey
	position map[wire.NodeID]int
}

func newMACs(cfg node.Config, pairs *sig.Pairs) *macs {
	return &macs{cfg: cfg, pairs: pairs, recent: make([][recentViews]*wire.VoteMACs, cfg.Network.Sequencers().Size())}
}

func (m *macs) followRegistry() {
	n := m.cfg.Network
	if m.position != nil && m.changes == n.Registry().Changes {
		return
	}
	m.changes, m.keys, m.position = n.Registry().Changes, nil, map[wire.NodeID]int{}
	for i, id := range n.Nodes() {
		m.keys, m.position[id] = append(m.keys, n.Member(id).Key), i
	}
}

// announce sends the MACs of a vote that is on disk.
func (m *macs) announce(b wire.Ballot) {
	m.followRegistry()
	digest := b.Digest(m.cfg.Network)
	own := &wire.VoteMACs{View: b.View, MACs: make(sig.MACs, 0, len(m.keys)*len(sig.MAC{}))}
	for _, key := range m.keys {
		own.MACs = m.pairs.Append(own.MACs, key, &digest)
	}
	m.keep(m.cfg.Self.Index, own)
	m.cfg.Send(own, m.cfg.Network.Sequencers().Nodes...)
}

func (m *macs) keep(member uint8, v *wire.VoteMACs) { m.recent[member][v.View%recentViews] = v }

// meantFor appends the MACs of a view's finalization for one node.
func (m *macs) meantFor(list []wire.VoteMAC, id wire.NodeID, view wire.View) []wire.VoteMAC {
	at, listed := m.position[id]
	for member := range m.recent {
		v := m.recent[member][view%recentViews]
		if listed && v != nil && v.View == view {
			list = append(list, wire.VoteMAC{Index: uint8(member), MAC: v.MACs.For(at)})
		}
	}
	return list
}
