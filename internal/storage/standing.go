package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

// standing is whether the node may sign.
type standing struct {
	start uint64 // tells this start, and the answers to it, from others
	// placed says that target is known: the newest slot that a quorum of sequencers named after the start.
	placed   bool
	soughtAt int // the tick since which it has asked for that
	answered []uint8
	target   wire.Slot
	newest   wire.Slot // that any sequencer has proven when asked
	// markRequired says that the sequencers were asked for the last block that the node has read, before any delivery.
	markRequired bool
	// oldReceiptsUntil is the last slot that could order a batch signed before the start.
	oldReceiptsUntil wire.Slot
	// rebuildTo is set once the disk turns out to be empty or old. Certificates leave out some receipts, so the
	// node may have signed for any batch up to this slot, and needs them all to be ready.
	rebuildTo wire.Slot
	// missedTo is the last slot that may have a batch which the node lacks, and signed for before its start. An old disk that
	// lacks only such batches looks as if it had missed them, so the node needs them all to be ready.
	missedTo wire.Slot
	// unreadTo is the last slot with a batch that the node held and could not read. It needs them all to be ready.
	unreadTo wire.Slot
	// emptied says that the node may have signed for batches that it lacks, and that are ordered up to oldReceiptsUntil.
	emptied bool
	// unsure is emptied without the evidence: the node lacks a batch that it may have signed for, and that lists no signers.
	unsure bool
	// founding lets a new disk sign before it is placed, while all that it has seen says that the network is new too.
	founding bool
	// first says that this looks like the node's first start: its disk is new, and its key has had the seat for less than
	// a batch's life.
	first bool
	// introduced says that a later start will not be taken for the first. No receipt leaves before.
	introduced bool
	// stuck says that the other nodes cannot supply what it lacks for now.
	stuck   bool
	warned  bool // of the rebuild
	signing bool
}

// recallMarks takes up what the node knew of itself before the start.
func (n *Node) recallMarks() {
	s, p := &n.standing, &n.books.checkpoint
	if p.Rebuilding || p.Emptied || s.founding {
		s.rebuildTo = 1 // and so up to the newest slot, once that is known
	}
	if p.Lost > 0 {
		n.foundLoss(p.Head)
	}
	s.emptied, n.sweep.due, n.sweep.doubted = p.Emptied, p.Unswept || p.Doubted, p.Doubted
	if p.Missed > 0 || len(n.openGaps()) > 0 {
		s.missedTo = p.Head
	}
	if p.Doubted {
		s.unreadTo = p.Head
	}
	if p.Archived != 0 && !n.log.Archived(p.Archived) && !slices.Contains(n.log.Segments(), p.Archived) {
		n.sweep.due, n.sweep.doubted = true, true
	}
}

func (n *Node) marks() marks {
	s := &n.standing
	return marks{
		Rebuilding: s.rebuildTo != 0 && !s.founding, Emptied: s.emptied,
		Unswept: n.sweep.due || n.sweep.pass != nil || n.tracing.open(),
		Doubted: n.sweep.doubted || n.owesUnread(),
	}
}

// oldReceiptsExpired reports whether every batch that the node signed for before its start has been ordered, or has expired.
func (n *Node) oldReceiptsExpired() bool {
	return n.standing.placed && n.follower.Head() >= n.standing.oldReceiptsUntil
}

// seekPause is shorter than a tick, since sequencers that start at the same moment do not answer at once.
const seekPause = 60 * time.Millisecond

// seekPlace asks often for the newest slot and for the open batches, for about the first second after a start.
func (n *Node) seekPlace(tries int) {
	const mostTries = 16
	n.askNewest()
	n.seekAccount()
	if (n.asksPeers() || !n.openBatchesSettled()) && tries < mostTries {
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
	if pager := n.backfill.pager; pager != nil && pager.Awaits(from, p) { // it checks many at once
		pager.Receive(from, p)
		return
	} else if n.packs.Awaits(from, p) {
		return
	}
	isOld := n.follower.Found(from, p) || (n.backfill.pager != nil && p.Header.Slot <= n.backfill.pager.Until())
	// Teaching also lets it store the batches of new chains while it catches up.
	if p.Teach(n.cfg.Network) != nil || p.Verify(n.cfg.Network) != nil {
		return
	}
	s := &n.standing
	s.newest = max(s.newest, p.Header.Slot)
	if s.placed {
		n.learnMark(follower.Mark{Slot: p.Header.Slot, Time: p.Header.Time})
		if n.learnHeaders(p); !s.signing || !s.introduced {
			n.judge()
		}
		return
	}
	if !isOld && !slices.Contains(s.answered, from.Index) && !n.books.checkpoint.scanning() {
		s.answered = append(s.answered, from.Index)
	}
	if len(s.answered) >= n.cfg.Network.Sequencers().Quorum && n.cfg.CheckLostSlots(s.newest) {
		s.placed, s.target, s.oldReceiptsUntil = true, s.newest, s.newest+windowLives*n.cfg.Network.Params.BatchLife
		if !n.cfg.Network.EverUsed(n.group) { // so it has signed nothing
			s.oldReceiptsUntil = s.newest
		}
		life := n.cfg.Network.Params.BatchLife
		s.first = s.first && (s.newest <= life || !n.heldSeatAt(s.newest-life))
		n.reviewClosing()
		n.leap()
		n.follower.Wake(s.target)
		n.judge()
	}
}

// foundLoss notes that a batch which the node signed for is not on its disk.
func (n *Node) foundLoss(slot wire.Slot) {
	s := &n.standing
	switch {
	case s.warned || n.books.checkpoint.reindexing():
	case n.index.uncertified.Has(slot):
		n.cfg.Log.Info("the recovery has lost the certificate of a pack; getting its shards back in the background", "slot", slot)
	default:
		n.cfg.Log.Warn("the disk is empty or old, or the archive is damaged; rebuilding the shards in the background", "slot", slot)
	}
	s.rebuildTo, s.founding, s.warned = max(s.rebuildTo, slot), false, true
}

// lostReceipt is foundLoss for a slot that has just been read.
func (n *Node) lostReceipt(slot wire.Slot) {
	n.foundLoss(slot)
	n.standing.emptied = n.standing.emptied || n.mayBeEmptied(slot)
}

// mayBeEmptied reports whether the lack of a batch that the node signed for in a slot would show its disk to be old.
func (n *Node) mayBeEmptied(slot wire.Slot) bool {
	return !n.books.checkpoint.reindexing() && n.heldSeatAt(slot)
}

// mayHaveSigned reports whether the node may have signed for a batch before its start, though the certificate does not say so.
func (n *Node) mayHaveSigned(d debt) bool {
	return !n.standing.placed || d.header.LastSlot <= n.oldHorizon()
}

func (n *Node) warnOfStuckRebuild() {
	if !n.standing.stuck {
		n.standing.stuck = true
		n.cfg.Log.Error("the other nodes cannot supply some shards; still trying", "batches", n.books.checkpoint.owed(),
			"first_slot", n.books.complete+1)
	}
}

// rebuilt reports whether the node has made up for every loss that it knows of, as far as it has read the log.
func (n *Node) rebuilt() bool {
	k := &n.books
	return !n.damaged() && !n.hasGap() && k.doubts == 0 && k.checkpoint.Lost == 0 && k.complete >= n.standing.rebuildTo
}

// owesMissed reports whether a batch that the node may have signed for before its start may still be a debt.
func (n *Node) owesMissed() bool { return n.books.complete < n.standing.missedTo && !n.neverSigned() }

// owesUnread reports whether a batch that the node held and could not read may still be a debt.
func (n *Node) owesUnread() bool { return n.books.complete < n.standing.unreadTo }

// damaged reports whether the index has yet to show what some damage has cost.
func (n *Node) damaged() bool {
	k := &n.books
	return k.broken || k.checkpoint.scanning() || len(k.damages) > 0 || (k.running != nil && len(k.running.damages) > 0)
}

// judge decides whether the node signs. When it begins to, it gives the receipts that it held back.
func (n *Node) judge() {
	s, head := &n.standing, n.follower.Head()
	behind := head < s.target
	if s.rebuildTo != 0 {
		s.rebuildTo = max(s.rebuildTo, s.target)
	}
	s.founding = s.founding && max(s.newest, head) <= n.cfg.Network.Params.BatchLife
	caughtUp := s.placed && !behind
	if caughtUp && n.rebuilt() {
		if s.warned {
			n.cfg.Log.Info("the lost shards are rebuilt", "slot", s.rebuildTo)
		}
		s.rebuildTo, s.founding, s.stuck, s.warned = 0, false, false, false
	}
	if n.oldReceiptsExpired() {
		s.emptied, s.unsure = false, false
	}
	was := s.signing && s.introduced
	s.signing = (caughtUp || s.founding) && !n.books.broken && !n.books.checkpoint.scanning()
	s.introduced = s.introduced || n.knownToGroup()
	n.follower.SetLazy(s.signing) // a node that signs needs no slot promptly
	n.follower.Expect(behind)
	if s.signing && s.introduced && !was {
		n.answerHeldBack()
	}
}

func (n *Node) answerHeldBack() {
	for _, b := range n.intake.inLog {
		if b.Slot == 0 {
			n.answer(b)
		}
	}
}

// lacking is the answer for a section that the node does not have.
func (n *Node) lacking() wire.StorageCause {
	if n.rebuilt() && n.accounted() && !n.standing.emptied && !n.standing.unsure && n.books.checkpoint.Missed == 0 {
		return wire.StorageNotFound
	}
	return wire.StorageCatchingUp
}
