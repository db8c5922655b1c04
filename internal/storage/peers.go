package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A node on an old disk may lack batches that it signed for and that are not ordered yet, so no certificate shows it.
// After each start it is therefore unaccounted until their fate is known. That is so once the log has passed
// standing.oldReceiptsUntil. It is so much sooner if the batches that enough of the others held at that time are decided,
// since a quorum holds any batch with a certificate. That leaves out a receipt for a batch which is still on its
// way to the others, and of which only its gateway can tell (gateways.go). A gateway may lie, so a node is
// ready only once all that it may have signed for has expired (horizon.go) or is closed (closing.go), except at its first start (first.go).
// One that knows of a loss does not vouch before standing.oldReceiptsUntil.

// peerSilence is how long a silent node's shards still count toward the redundancy.
const peerSilence = 3 * time.Second

// peers is how the nodes of the group stand.
type peers struct {
	all [wire.MaxMembers]peer

	loaded wire.Slot // no later slot that was delivered has a batch for this seat
	// due is loaded at the latest ticks, newest first, but never from before the node last became current.
	due     [4 * ticksPerSecond]wire.Slot
	current time.Time // the last tick, if the node was current at it
	hung    bool      // the disk, at the last tick
}

type peer struct {
	vouches      bool
	complete     wire.Slot
	heard        time.Time
	answeredAt   int       // one past the tick in which it last had an answer
	answeredHead wire.Slot // in that answer

	// What it had taken when it was first heard is decided, by the slot decidedBy.
	witness, decided bool
	taken            uint64
	decidedBy        wire.Slot

	starts  starts
	closing closingPeer
}

// accounted reports whether the node has read the slot of any batch that it signed for before its start.
func (n *Node) accounted() bool {
	if s := &n.standing; n.oldReceiptsExpired() || !s.placed || n.follower.Head() < s.target {
		return n.oldReceiptsExpired()
	}
	return n.countPeers(n.decided) >= n.enoughPeers()
}

// enoughPeers is so many that one knows what a quorum knows, such as a certified batch, though all that are not of that
// quorum are among them, and all liars. But it is never so many that silent liars could hold the node up.
func (n *Node) enoughPeers() int {
	group := n.cfg.Network.Group(n.group)
	return min(group.Size()-1-group.Liars, group.Absent+group.Liars+1)
}

func (n *Node) decided(p *peer) bool { return p.decided && p.decidedBy <= n.follower.Head() }

// cleared reports whether the log can no longer order a receipt that the node may have lost.
func (n *Node) cleared() bool {
	return n.outlived() || n.neverSigned() || (n.standing.placed && n.closing.byAll >= n.oldHorizon())
}

// neverSigned reports whether the node is known to have given no receipt before this start.
func (n *Node) neverSigned() bool { return n.firstConfirmed() && !n.standing.emptied }

func (n *Node) hearsQuorum() bool {
	return 1+n.countPeers(n.alive) >= n.cfg.Network.Group(n.group).Quorum
}

func (n *Node) alive(p *peer) bool { return n.cfg.Now().Sub(p.heard).Abs() < peerSilence }

func (n *Node) countPeers(picks func(*peer) bool) (count int) {
	for i := range n.cfg.Network.Group(n.group).Size() {
		if i != int(n.position) && picks(&n.peers.all[i]) {
			count++
		}
	}
	return count
}

// asksPeers reports whether their answers may still help.
func (n *Node) asksPeers() bool {
	s := &n.standing
	return !n.accounted() || !s.introduced || (s.first && !s.emptied && !n.cleared())
}

// seekAccount asks for all that the node needs in order to know the fate of its old receipts.
func (n *Node) seekAccount() {
	s := &n.standing
	waits := s.emptied || s.unsure || !n.cleared() || !n.knowsSignedPacks()
	if asks := n.asksPeers(); asks || waits || !n.openBatchesSettled() {
		n.askGateways()
		if asks {
			n.tellHoldings()
		}
		if s.placed && n.follower.Head() >= s.target {
			n.follower.Wake(n.follower.Head() + 1)
			// At the idle pace it could take minutes.
			if waits && s.introduced {
				n.cfg.Send(&wire.Rush{}, n.cfg.Network.Sequencers().Nodes...)
			} else if waits || n.ticks > 2*ticksPerSecond || (n.ticks > 1 && !n.openBatchesSettled()) {
				n.cfg.Send(&wire.Hurry{}, n.cfg.Network.Sequencers().Nodes...)
			}
		}
	}
}

// reviewStanding is a tick's work toward being accounted, and its note of what the others should hold.
func (n *Node) reviewStanding() {
	p, now := &n.peers, n.cfg.Now()
	n.reviewClosing()
	n.seekAccount()
	if hung := n.diskHung(); hung != p.hung {
		if p.hung = hung; hung {
			n.cfg.Log.Warn("writes to the disk do not end; the node is not ready until they do")
		}
	}
	copy(p.due[1:], p.due[:])
	if p.due[0] = p.loaded; now.Sub(p.current).Abs() > peerSilence {
		copy(p.due[:], slices.Repeat(p.due[:1], len(p.due)))
	}
	if p.current = now; !n.follower.Current() {
		p.current = time.Time{}
	}
}

func (n *Node) holdings() *wire.Holdings {
	k, s := &n.books, &n.standing
	for _, d := range k.ordered {
		n.adopt(d)
	}
	h := &wire.Holdings{
		Vouches: n.vouches(), Complete: n.heldThrough(),
		Witness: s.placed && (!s.emptied || n.accounted()) && (s.rebuildTo == 0 || s.founding) && !k.broken &&
			!k.checkpoint.reindexing(),
		Taken: uint64(k.written), Decided: uint64(k.written), Head: n.follower.Head(),
		Key: n.cfg.Key.Public(), Start: s.start, Closed: n.closing.through, WishesClosed: n.closingWish(),
	}
	if h.Witness && (!s.emptied || n.cleared()) {
		h.ClosedAndDecided = n.closedAndDecided()
	}
	if i := slices.IndexFunc(n.intake.inLog, func(b *batch) bool {
		return b.at != 0 && b.Slot == 0 && b.LastSlot > h.Head
	}); i >= 0 {
		h.Decided = uint64(n.intake.inLog[i].at)
	}
	return h
}

func (n *Node) tellHoldings() {
	h, nodes := n.holdings(), n.cfg.Network.Group(n.group).Nodes
	n.peers.all[n.position] = peer{vouches: h.Vouches, complete: h.Complete, heard: n.cfg.Now()}
	if h.Asks = n.asksPeers(); h.Asks {
		n.cfg.Send(h, nodes...)
	} else {
		n.cfg.SendLazy(h, nodes...)
	}
}

func (n *Node) hearHoldings(from wire.NodeID, m *wire.Holdings) {
	if from.Role != wire.RoleStorage {
		return
	}
	group, index := n.cfg.Network.Position(from.Index)
	if group != n.group {
		return
	}
	p := &n.peers.all[index]
	p.vouches, p.complete, p.heard = m.Vouches, m.Complete, n.cfg.Now()
	n.hearClosing(p, m)
	current := n.hearStarts(from, p, m)
	if m.Witness && !p.decided {
		if !p.witness {
			p.witness, p.taken = true, m.Taken
		}
		p.decided, p.decidedBy = m.Decided >= p.taken, m.Head
	}
	// It answers once a tick or a slot, since that takes a pass over the intake.
	if head := n.follower.Head(); m.Asks && (p.answeredAt != n.ticks+1 || p.answeredHead != head) {
		p.answeredAt, p.answeredHead = n.ticks+1, head
		h := n.holdings()
		if current {
			h.Answers, h.First = m.Start, p.starts.first == m.Start && n.watched(from, m.Key)
		}
		n.cfg.Send(h, from)
	}
}

// redundancy is what a node knows of the batches saved up to a few seconds ago. Younger ones have their certificates.
type redundancy struct {
	least    int  // shards that each has on live nodes
	lacking  int  // nodes that are not known to hold all theirs
	critical bool // some batch may not outlast the loss of as many more disks as may be absent
}

// redundancy is not known to a node that is not current, since it cannot tell which batches there are.
func (n *Node) redundancy() (r redundancy, known bool) {
	if n.peers.current.IsZero() || !n.standing.placed {
		return r, false
	}
	due, first := n.peers.due[len(n.peers.due)-1], n.cfg.Network.FirstSize(n.group)
	group, spread := n.cfg.Network.Group(n.group), true
	lacks := func(p *peer) bool { return !p.vouches || p.complete < due || !n.alive(p) }
	for i := range group.Size() {
		spread = spread && (lacks(&n.peers.all[i]) || n.packs.HoldsPast(uint8(i)))
	}
	if spread {
		first = group.Size()
	}
	// Until then a batch lies on the seats that there were at its time, and needs more of them the more there were.
	for i := range group.Size() {
		if lacks(&n.peers.all[i]) {
			r.lacking++
		}
		if size := i + 1; size >= first {
			t := n.cfg.Network.GroupThresholds(size)
			r.critical = r.critical || size-r.lacking < t.Shards()+t.Absent
			if size == first {
				r.least = size - r.lacking
			}
		}
	}
	r.critical = r.critical || group.Size()-r.lacking < int(n.packs.Needed())+group.Absent
	return r, true
}
