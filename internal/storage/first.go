package storage

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// At its first start a node has no old receipts to wait out. But a folder as it was created may be a copy, so only the
// others can tell. While its seat is so new that a later start could pass for the first, a node signs only once a quorum
// has heard of it. Of enough peers that have run since it got the seat, one therefore knows of any start that has signed.

// starts is what a node and one peer know of each other's starts.
type starts struct {
	key   sig.PublicKey // the peer's
	first uint64        // the first start that was heard of that key
	// knows says that the peer has heard of this node's start, and confirms that it would know of any other.
	knows, confirms bool
}

// knownToGroup reports whether a later start would be known not to be the first.
func (n *Node) knownToGroup() bool {
	life := n.cfg.Network.Params.BatchLife
	age := life + life/leadShare // the sequencers may name an earlier slot to the next start
	return (n.newest() > age && n.heldSeatAt(n.newest()-age)) ||
		1+n.countPeers(func(p *peer) bool { return p.starts.knows }) >= n.cfg.Network.Group(n.group).Quorum
}

// firstConfirmed reports whether no earlier start has signed anything.
func (n *Node) firstConfirmed() bool {
	return n.standing.first && n.countPeers(func(p *peer) bool { return p.starts.confirms }) >= n.enoughPeers()
}

// hearStarts reports whether the sender has its seat's present key. No other's start is noted.
func (n *Node) hearStarts(from wire.NodeID, p *peer, m *wire.Holdings) bool {
	if n.cfg.Network.Member(from).Key != m.Key {
		return false
	}
	s := &p.starts
	if s.key != m.Key {
		s.key, s.first = m.Key, m.Start
	}
	if m.Answers == n.standing.start {
		if s.knows, s.confirms = true, s.confirms || m.First; !n.standing.introduced {
			n.judge()
		}
	}
	return true
}

// watched reports whether this node has run since a key got its seat.
func (n *Node) watched(seat wire.NodeID, key sig.PublicKey) bool {
	s := &n.standing
	return (s.first && n.heldSeatAt(0)) || (s.placed && !n.seatHad(seat, key, s.target))
}
