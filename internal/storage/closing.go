package storage

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Old receipts expire by slots (horizon.go), which takes long while the log is slow. A node that has waited the usual time
// therefore asks its group to close those batches: to sign for none whose last slot is that early. Once every peer has closed them,
// and all that they had taken of them are decided, none can get a certificate that the node has not read.
//
// A node closes only what every gateway is past, so no honest batch is refused. It keeps that in closedFile. Its disk may be
// old, so after a start it signs for a batch that may have been closed only once a quorum has told it what is.

const closedFile = "batches-closed"

type closing struct {
	through wire.Slot // the node signs for no batch whose last slot is up to here
	durable wire.Slot // what closedFile has of that
	// byAll is the oldHorizon that every peer has closed, if the node has read the slots that decided their batches.
	byAll wire.Slot
}

// closingPeer is what a peer has told of its closing.
type closingPeer struct {
	heard              bool
	wish, closed       wire.Slot
	decided, decidedBy wire.Slot
}

// closableAt bounds what any node has closed, if the sequencers name this slot afterwards. It leaves out fresh batches.
func (n *Node) closableAt(named wire.Slot) wire.Slot {
	fresh := named + wire.GrantedLife(n.cfg.Network.Params)
	return fresh - (n.horizonAt(named) - fresh)
}

// closingWish is zero unless the log is slower than its interval.
func (n *Node) closingWish() wire.Slot {
	s := &n.standing
	if !s.placed || n.cleared() {
		return 0
	}
	usual := time.Duration(n.oldHorizon()-s.target) * n.cfg.Network.Params.SlotInterval()
	if time.Duration(n.ticks-s.soughtAt)*tickEvery < usual {
		return 0
	}
	return n.oldHorizon()
}

// wishedClosed is the most that a live peer asks for.
func (n *Node) wishedClosed() (most wire.Slot) {
	for i := range n.cfg.Network.Group(n.group).Size() {
		if p := &n.peers.all[i]; n.alive(p) {
			most = max(most, p.closing.wish)
		}
	}
	return most
}

// askToClose runs once a second.
func (n *Node) askToClose() {
	if n.wishedClosed() > n.closing.through {
		n.cfg.Send(&wire.AskOpen{Request: n.standing.start}, n.cfg.Network.Gateways().Held()...)
	}
}

// closeWished follows a gateway's answer.
func (n *Node) closeWished() {
	lead := wire.GrantedLife(n.cfg.Network.Params) / leadShare // the sequencers may name an earlier slot to the next start
	if n.newest() < lead {
		return
	}
	through := min(n.wishedClosed(), n.closableAt(n.newest()-lead))
	for _, id := range n.cfg.Network.Gateways().Held() {
		through = min(through, n.gateways.all[id.Index].past)
	}
	n.closing.through = max(n.closing.through, through)
}

// closedAndDecided is the last slot up to which the node will neither sign for a batch, nor has one that may yet be ordered.
func (n *Node) closedAndDecided() wire.Slot {
	through, head := n.closing.durable, n.follower.Head()
	for i := 0; i < len(n.intake.inLog) && through > head; i++ {
		if b := n.intake.inLog[i]; b.Slot == 0 && b.LastSlot > head {
			through = min(through, b.LastSlot-1)
		}
	}
	return through
}

func (n *Node) hearClosing(p *peer, m *wire.Holdings) {
	c, knew := &p.closing, n.knowsClosed()
	c.heard, c.wish, c.closed = true, m.WishesClosed, m.Closed
	if c.decided < n.oldHorizon() {
		c.decided, c.decidedBy = m.ClosedAndDecided, m.Head
	}
	if n.reviewClosing(); !knew && n.knowsClosed() && n.standing.signing {
		n.answerHeldBack()
	}
}

// reviewClosing takes over what the peers had closed by the start, and no more, since one may lie. It then sees whether they have
// closed all that this node waits for.
func (n *Node) reviewClosing() {
	if !n.standing.placed {
		return
	}
	c, size, horizon := &n.closing, n.cfg.Network.Group(n.group).Size(), n.oldHorizon()
	c.through = max(c.through, min(n.closedByPeers(), n.closableAt(n.standing.target)))
	decided := func(p *peer) bool { return p.closing.decided >= horizon && p.closing.decidedBy <= n.follower.Head() }
	if size > 1 && n.countPeers(decided) == size-1 {
		c.byAll = horizon
	}
}

func (n *Node) closedByPeers() (most wire.Slot) {
	for i := range n.cfg.Network.Group(n.group).Size() {
		most = max(most, n.peers.all[i].closing.closed)
	}
	return most
}

func (n *Node) knowsClosed() bool {
	return 1+n.countPeers(func(p *peer) bool { return p.closing.heard }) >= n.cfg.Network.Group(n.group).Quorum
}

// mayBeClosed reports whether the node has yet to learn if a batch was closed before its start.
func (n *Node) mayBeClosed(b *batch) bool {
	if !n.standing.placed { // so it is founding, for which a quorum has answered it
		return b.LastSlot <= n.closedByPeers()
	}
	return b.LastSlot <= n.closableAt(n.standing.target) && !n.knowsClosed()
}
