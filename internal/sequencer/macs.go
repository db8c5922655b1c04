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
	cfg    node.Config
	recent [][recentViews]*wire.VoteMACs // of each sequencer

	changes  uint32 // of the registry that the rest is for
	keys     []sig.PairKey
	position map[wire.NodeID]int
	known    map[sig.PublicKey]sig.PairKey
}

func newMACs(cfg node.Config) *macs {
	return &macs{cfg: cfg, recent: make([][recentViews]*wire.VoteMACs, cfg.Network.Sequencers().Size())}
}

func (m *macs) followRegistry() {
	n := m.cfg.Network
	if m.position != nil && m.changes == n.Registry().Changes {
		return
	}
	known := m.known
	m.changes, m.keys = n.Registry().Changes, nil
	m.position, m.known = map[wire.NodeID]int{}, map[sig.PublicKey]sig.PairKey{}
	for i, id := range n.Nodes() {
		peer := n.Member(id).Key
		key, ok := known[peer]
		if !ok {
			key = m.cfg.Key.Pair(peer)
		}
		m.keys, m.position[id], m.known[peer] = append(m.keys, key), i, key
	}
}

// announce sends the MACs of a vote that is on disk.
func (m *macs) announce(b wire.Ballot) {
	m.followRegistry()
	digest := b.Digest(m.cfg.Network)
	own := &wire.VoteMACs{View: b.View, MACs: make([]byte, 0, len(m.keys)*len(sig.MAC{}))}
	for i := range m.keys {
		mac := m.keys[i].MAC(&digest)
		own.MACs = append(own.MACs, mac[:]...)
	}
	m.keep(m.cfg.Self.Index, own)
	m.cfg.Send(own, m.cfg.Network.Sequencers().Nodes...)
}

func (m *macs) keep(member uint8, v *wire.VoteMACs) { m.recent[member][v.View%recentViews] = v }

// meantFor returns the MACs of a view's finalization for one node.
func (m *macs) meantFor(id wire.NodeID, view wire.View) (list []wire.VoteMAC) {
	const size = len(sig.MAC{})
	at, listed := m.position[id]
	for member := range m.recent {
		v := m.recent[member][view%recentViews]
		if listed && v != nil && v.View == view && len(v.MACs) >= (at+1)*size {
			list = append(list, wire.VoteMAC{Index: uint8(member), MAC: sig.MAC(v.MACs[at*size:])})
		}
	}
	return list
}
