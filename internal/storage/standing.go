package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// peerSilence is how long a silent node's shards still count toward the redundancy.
const peerSilence = 3 * time.Second

// standing is whether the node may sign, and how the others stand.
type standing struct {
	// placed says that target is known: the newest slot that a quorum of sequencers named after the start.
	placed   bool
	answered []uint8
	target   wire.Slot
	newest   wire.Slot // that any sequencer has proven when asked
	// sure is the last slot that could order a batch signed before the start.
	sure wire.Slot
	// rebuildTo is set once the disk turns out to be empty or old. Certificates leave out some receipts, so the
	// node may have signed for any batch up to this slot, and needs them all before it signs.
	rebuildTo wire.Slot
	signing   bool
	peers     [wire.MaxMembers]peer
}

type peer struct {
	complete wire.Slot
	heard    time.Time
}

// seekPause is shorter than a tick, since sequencers that start at the same moment do not answer at once.
const seekPause = 60 * time.Millisecond

// seekPlace asks for the newest slot often, for about the first second after a start.
func (n *Node) seekPlace(tries int) {
	const mostTries = 16
	if n.askNewest(); !n.standing.placed && tries < mostTries {
		n.cfg.After(seekPause, func() { n.seekPlace(tries + 1) })
	}
}

// askNewest goes on until the follower has caught up, so that live batches are stored meanwhile.
func (n *Node) askNewest() {
	if s := &n.standing; !s.placed || n.follower.Head() < s.target {
		ask := &wire.AskSlice{Topic: wire.Overview, Changes: n.cfg.Network.Registry().Changes}
		n.cfg.Send(ask, n.cfg.Network.Sequencers().Nodes...)
	}
}

func (n *Node) foundSlice(from wire.NodeID, p *wire.ProvenSlice) {
	if from.Role != wire.RoleSequencer || p.Topic != wire.Overview {
		return
	}
	// Teaching also lets it store the batches of new chains while it catches up.
	if p.Teach(n.cfg.Network) != nil || p.Verify(n.cfg.Network) != nil {
		return
	}
	s := &n.standing
	s.newest = max(s.newest, p.Header.Slot)
	if s.placed {
		n.learnHeaders(p)
		return
	}
	if !slices.Contains(s.answered, from.Index) && !n.books.checkpoint.scanning() {
		s.answered = append(s.answered, from.Index)
	}
	if len(s.answered) >= n.cfg.Network.Sequencers().Quorum {
		s.placed, s.target, s.sure = true, s.newest, s.newest+windowLives*n.cfg.Network.Params.BatchLife
		n.follower.Wake(s.target)
		n.judge()
	}
}

// foundLoss notes that a batch which the node signed for is not on its disk.
func (n *Node) foundLoss(slot wire.Slot) {
	if n.standing.rebuildTo == 0 && !n.books.checkpoint.reindexing() {
		n.cfg.Log.Warn("the disk is empty or old; rebuilding its shards before signing again", "slot", slot)
	}
	n.standing.rebuildTo = max(n.standing.rebuildTo, slot)
}

// judge decides whether the node signs. When it begins to, it gives the receipts that it held back.
func (n *Node) judge() {
	s, k := &n.standing, &n.books
	behind := n.follower.Head() < s.target
	damaged := k.broken || k.checkpoint.scanning() || len(k.damages) > 0 ||
		(k.running != nil && len(k.running.damages) > 0)
	if s.rebuildTo != 0 {
		s.rebuildTo = max(s.rebuildTo, s.target)
	}
	was := s.signing
	s.signing = s.placed && !behind && !damaged && k.doubts == 0 && k.checkpoint.Lost == 0 && k.complete >= s.rebuildTo
	n.follower.SetLazy(s.signing) // a node that signs needs no slot promptly
	n.follower.Expect(behind)
	if s.signing && !was {
		if s.rebuildTo != 0 {
			n.cfg.Log.Info("the lost shards are rebuilt; signing again", "slot", s.rebuildTo)
		}
		s.rebuildTo = 0
		for _, b := range n.intake.inLog {
			if b.Slot == 0 {
				n.answer(b)
			}
		}
	}
}

// lacking is the answer for a section that the node does not have.
func (n *Node) lacking() wire.StorageCause {
	if n.standing.signing && n.follower.Head() >= n.standing.sure && n.books.checkpoint.Missed == 0 {
		return wire.StorageNotFound
	}
	return wire.StorageCatchingUp
}

func (n *Node) tellHoldings() {
	n.standing.peers[n.position] = peer{n.books.complete, n.cfg.Now()}
	n.cfg.SendLazy(&wire.Holdings{Complete: n.books.complete}, n.cfg.Network.Group(n.group).Nodes...)
}

func (n *Node) hearHoldings(from wire.NodeID, m *wire.Holdings) {
	if group, index := n.cfg.Network.Position(from.Index); from.Role == wire.RoleStorage && group == n.group {
		n.standing.peers[index] = peer{m.Complete, n.cfg.Now()}
	}
}

// redundancy counts the live nodes that say they hold every batch saved up to a few seconds ago. Each such batch
// has at least that many shards. Younger batches have their certificates. Seats that were added later do not count,
// since they have no shards of the batches before them.
func (n *Node) redundancy() (shards int) {
	due := max(n.heads[len(n.heads)-1], n.standing.target)
	for _, p := range n.standing.peers[:n.cfg.Network.FirstSize(n.group)] {
		if p.complete >= due && n.cfg.Now().Sub(p.heard) < peerSilence {
			shards++
		}
	}
	return shards
}
