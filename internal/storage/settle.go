package storage

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// settleAtOrdered batches are settled without waiting for the tick. At maxOrdered the follower pauses.
	settleAtOrdered = 2048
	maxOrdered      = 4 * settleAtOrdered
	// flushEvery bounds how much a restart reads again. An idle node has only slots to read again.
	flushEvery     = 5 * time.Second
	flushIdleEvery = 5 * time.Minute
	// reserveBytes of the disk are left for the index, which cannot refuse a write.
	reserveBytes = 256 << 20
)

// books is what waits to be entered in the index, and what the index last said.
type books struct {
	ordered []debt // since the last round, whether or not the node has them
	doubts  int    // of those and of the running round's: the signed ones that were not in the intake
	damages []damage
	unread  []archived // that the archive did not return, or a sweep did not find
	found   []located  // by salvage
	changes []change
	// awaitsLeap says that the node takes no slot before it has leapt, since it would fetch what its archive has.
	awaitsLeap bool
	leaptTo    wire.Slot
	written    disklog.Position // past the last durable record

	running      *round
	failed       bool // the running round, which is tried again at the next tick
	waited       int  // ticks, for the running round
	readers      int  // Works that use the index beside it
	again        bool
	awaited      bool      // a gateway has asked about a slot that is not settled
	askedThrough wire.Slot // of which a guard has last asked
	reachAt      int       // the tick from which a round writes reachFile again
	flushed      time.Time
	unflushed    bool // batches or debts

	checkpoint checkpoint
	complete   wire.Slot

	broken   bool      // the index has failed, and is about to be replaced
	replaced bool      // since the start
	warnedAt time.Time // of an error that is no damage
}

// change is a part of a round. Each of its fields may be nil.
type change struct {
	ordered []debt        // of which the intake must learn first
	apply   func(*update) // in the round's Work, and again if that is repeated
	applied func()
}

// round is one change of the index, and the reads that must see it.
type round struct {
	held, dropped      []batch
	debts              []debt
	doubts             int
	damages            []damage
	unread             []archived
	found              []located
	changes            []change
	life               wire.Slot // of a batch
	marks              marks
	oldReceiptsExpired bool // no batch that was signed before the start can still be ordered
	head               wire.Slot
	headMark           follower.Mark
	reach, closed      wire.Slot // for reachFile and closedFile, if not zero
	from, scrubAt      disklog.Position
	emptied            []disklog.Segment // to be deleted
	seal               disklog.Segment   // to be sealed, if it is the open one
	keptFrom           disklog.Segment   // the first that stays though it is packed
	packsKeepUp        bool
	packs              []wire.CatalogEntry
	broken, restored   spans.Set[wire.Slot]
	striped, added     wire.Slot
	readable           spans.Set[wire.Slot] // of the packs
	flush              bool
	roomToCompact      uint64
	load               *debtLoad
	writeOffFrom       []byte // nil unless the round takes a step of a writeOff

	writeOffNext []byte
	damaged      int
	doubted      bool      // one of unread has become a debt
	unreadTo     wire.Slot // the last of their debts
	dropErr      error
	freed        []disklog.Segment // of the emptied
	complete     wire.Slot
	wasteful     []disklog.Segment
	arePacked    bool // those, as far as their usage shows
	turns        turns
	sealed       bool     // the last segment, so that it can be compacted or archived
	settlings    []*batch // the originals of held
	waste        []batch  // those of dropped that no debt has claimed
}

func (n *Node) deliver(p *wire.ProvenSlice) {
	k := &n.books
	if n.packs.Read(p); k.checkpoint.scanning() || k.awaitsLeap {
		return
	}
	n.repairs.pace.observe(n.follower.Stretch() > 0, k.checkpoint.owed() > 0, n.cfg.Now())
	for _, d := range n.batchesIn(p) {
		held := n.intake.recent[d.root] != nil && n.intake.recent[d.root].at != 0
		// A disk that has lost one batch needs all the others too, so nothing is gained by asking who signed for those.
		d.lost = d.lost || (d.unlisted && !held && n.standing.warned && n.mayHaveSigned(d))
		n.peers.loaded, k.ordered = max(n.peers.loaded, d.slot), append(k.ordered, d)
		if held {
			continue
		}
		if d.lost {
			k.doubts++
			n.lostReceipt(d.slot)
		} else if n.mayHaveSigned(d) {
			n.standing.missedTo = max(n.standing.missedTo, d.slot)
			if d.unlisted && n.mayBeEmptied(d.slot) {
				n.standing.unsure = true
				n.inquire(d)
			}
		}
	}
	if n.standing.placed && !n.cleared() { // or it would learn of that slot only at a tick, if it has no batch
		n.follower.Wake(n.oldHorizon())
	}
	n.judge()
	if len(k.ordered) >= settleAtOrdered || (k.doubts > 0 && k.checkpoint.Lost == 0) {
		n.settle()
	}
	n.pace()
}

// batchesIn returns this seat's batches of an overview.
func (n *Node) batchesIn(p *wire.ProvenSlice) (own []debt) {
	foreign := len(p.Slice.Batches) > 0 && n.foreign(p.Header.Slot)
	for i := range p.Slice.Batches {
		b := &p.Slice.Batches[i]
		if coding := b.Header.Coding; coding.Group == n.group && n.position < coding.Shards { // or the seat was added later
			own = append(own, debt{
				slot: p.Header.Slot, root: b.Root, lost: slices.Contains(b.Signers, n.position), unlisted: len(b.Signers) == 0,
				header: &b.Header, foreign: foreign,
			})
		}
	}
	return own
}

// pace also stops following before the debts of a node with a full disk use up its reserve.
func (n *Node) pace() {
	n.follower.Pause(len(n.books.ordered) >= maxOrdered || n.books.checkpoint.scanning() || n.room.Spent())
}

// adopt tells a batch in the intake, if there is one, that it was ordered.
func (n *Node) adopt(d debt) *batch {
	b := n.intake.recent[d.root]
	if b != nil {
		b.Slot, b.Signed = d.slot, d.mayBeSigned()
	}
	return b
}

// calm reports whether nothing waits for the next round.
func (n *Node) calm() bool {
	k := &n.books
	return n.standing.signing && k.checkpoint.Missed == 0 && len(k.unread) == 0 && len(n.upkeep.emptied) == 0 &&
		!k.awaited && n.standing.rebuildTo == 0 && k.checkpoint.Lost == 0 && len(k.changes) == 0
}

// settle starts a round, or has one follow the one that is running.
func (n *Node) settle() {
	k := &n.books
	if k.again = k.running != nil; k.again {
		return
	}
	if n.room.Free() < 2*kv.MinRoomBytes { // the index would wait for room, and keep the node from stopping
		return
	}
	if n.follower.Doubted() { // a second log may have ordered the intake's batches in slots that were never read
		return
	}
	if k.broken {
		n.replaceIndex()
		return
	}
	k.awaited = false
	r := n.plan()
	changes := len(r.held)+len(r.dropped)+len(r.debts)+len(r.damages)+len(r.unread)+len(r.found)+len(r.changes)+r.doubts > 0 ||
		len(r.emptied) > 0 || r.writeOffFrom != nil || k.checkpoint.scanning() || r.marks != k.checkpoint.marks ||
		len(r.packs)+len(r.broken)+len(r.restored) > 0 || r.striped != k.checkpoint.Striped || r.added != k.checkpoint.Added
	k.unflushed = k.unflushed || changes
	since := n.cfg.Now().Sub(k.flushed)
	due := since >= flushIdleEvery || (k.unflushed && since > flushEvery-time.Second) || r.marks != k.checkpoint.marks
	r.seal, n.upkeep.seal = n.upkeep.seal, 0
	r.flush = len(r.emptied) > 0 || r.seal != 0 || (due && !n.writer.Full())
	if n.newest() > n.reach && n.ticks >= k.reachAt {
		r.reach, k.reachAt = n.newest(), n.ticks+ticksPerSecond-(n.ticks+1)%ticksPerSecond
	}
	if c := &n.closing; c.through > max(c.durable, n.newest()) {
		r.closed = c.through
	}
	if !changes && !r.flush && r.reach+r.closed == 0 && r.load == nil && r.head == k.checkpoint.Head && r.from == k.checkpoint.From {
		return
	}
	k.running, k.waited = r, 0
	n.startRound()
}

// startRound runs the round, or runs it again: entering it twice does no harm.
func (n *Node) startRound() {
	k, r := &n.books, n.books.running
	k.failed = false
	var err error
	n.cfg.LongWork(func() { err = n.run(r) }, func() {
		if err != nil {
			if n.indexFailed(err); !k.broken {
				k.failed = true
				return
			}
		}
		for _, b := range r.settlings {
			n.intake.remove(b)
		}
		if k.running = nil; err == nil {
			n.conclude(r)
		}
	})
}

// watchRound is a tick's look at the running round.
func (n *Node) watchRound() {
	k := &n.books
	if k.running != nil {
		k.waited++
	}
	if k.failed {
		n.startRound()
	}
}

func (n *Node) plan() *round {
	k := &n.books
	if n.writer.PendingBytes() == 0 {
		k.written = n.log.End() // which sealing a segment moves
	}
	ripe := max(n.heads[graceTicks], n.standing.rebuildTo)
	r := &round{
		doubts: k.doubts, damages: k.damages, head: n.follower.Head(), from: k.written, scrubAt: n.upkeep.scrubAt,
		emptied: slices.Clip(n.upkeep.emptied), load: n.repairs.nextLoad(k.checkpoint, ripe), marks: n.marks(), oldReceiptsExpired: n.oldReceiptsExpired(),
		headMark:     n.follower.Mark(),
		writeOffFrom: n.nextWriteOff(), roomToCompact: n.roomToCompact(),
		changes: k.changes, life: n.cfg.Network.Params.BatchLife, keptFrom: n.keptFrom(), packsKeepUp: !n.room.Full() && !n.packs.Behind(),
	}
	if k.checkpoint.scanning() || k.awaitsLeap {
		r.head, r.headMark = 0, follower.Mark{}
	}
	n.planPacks(r)
	for _, c := range r.changes {
		for _, d := range c.ordered {
			n.adopt(d)
		}
	}
	for _, d := range k.ordered {
		if b := n.adopt(d); b == nil || b.at == 0 {
			r.debts = append(r.debts, d)
		}
	}
	r.unread, r.found, k.unread, k.found = k.unread, k.found, nil, nil
	k.ordered, k.damages, k.changes = nil, nil, nil
	n.intake.inLog = slices.DeleteFunc(n.intake.inLog, func(b *batch) bool {
		switch {
		case b.at == 0:
			return false
		case b.Slot != 0: // served from the intake until the index has it
			r.held, r.settlings = append(r.held, *b), append(r.settlings, b)
		case b.LastSlot <= r.head:
			r.dropped = append(r.dropped, *b)
			n.intake.remove(b)
		default:
			r.from = min(r.from, b.at)
			return false
		}
		return true
	})
	return r
}

// run is a round's Work.
func (n *Node) run(r *round) (err error) {
	r.reach, r.closed = n.writeSlot(reachFile, r.reach), n.writeSlot(closedFile, r.closed)
	x := n.index
	if len(r.damages) > 0 {
		u := x.begin()
		damaged := u.lose(r.damages, n.log.End())
		u.markDamaged(r.damages)
		if err := u.commit(); err != nil {
			return err
		}
		r.damaged += damaged
	}
	u := x.begin()
	if x.checkpoint.scanning() {
		if err := n.scanLog(u); err != nil {
			return err
		}
	}
	if err := r.enter(u); err != nil {
		return err
	}
	if r.flush {
		if err := x.flush(); err != nil {
			return err
		}
		if r.wasteful, err = x.wasteful(n.log, r); err != nil {
			return err
		}
		if n.cfg.Archiving.Archive != nil {
			if r.turns, err = x.turns(); err != nil {
				return err
			}
		}
		if open := n.log.End().Segment(); slices.Contains(r.wasteful, open) || (open != 0 && r.seal == open) {
			r.wasteful, r.sealed = nil, n.log.Roll() == nil // a failure comes up again at the next append
		}
	}
	r.dropErr = n.release(r.freed) // one that stays is found wasteful again
	x.keepGapFile(n.cfg)
	r.complete, err = x.complete()
	return errors.Join(err, r.load.run(x))
}

func (r *round) enter(u *update) error {
	u.enterPacks(r.packs)
	u.unpack(r.broken)
	u.repack(r.restored)
	u.checkpoint.Striped, u.checkpoint.Added = r.striped, r.added
	r.writeOffNext = u.writeOff(r.writeOffFrom)
	for _, d := range r.debts {
		u.order(d)
	}
	for _, a := range r.unread {
		slot, isNew := u.replace(a)
		r.unreadTo, r.doubted = max(r.unreadTo, slot), r.doubted || isNew
	}
	for _, f := range r.found {
		u.recover(f)
	}
	for _, c := range r.changes {
		if c.apply != nil {
			c.apply(u)
		}
	}
	for i := range r.held {
		u.hold(r.held[i].Root, r.held[i].location())
	}
	r.waste = u.holdOwed(r.dropped, r.life)
	unread := u.checkpoint.unread(u.checkpoint.releasable(r.readable))
	for i := range r.waste {
		b := &r.waste[i]
		u.usage(b.at).Dead += uint64(b.bytes())
		if unread.Overlaps(slots{After: b.LastSlot - min(b.LastSlot, r.life+1), Until: b.LastSlot}) { // such a slot may have ordered it
			u.recover(unclaimed(b.at, b.label))
			u.checkpoint.Unclaimed = max(u.checkpoint.Unclaimed, b.LastSlot)
		}
	}
	r.freed = slices.DeleteFunc(slices.Clone(r.emptied), func(segment disklog.Segment) bool {
		return !u.spares(&u.checkpoint, *u.usage(segment.Start()), r.oldReceiptsExpired)
	})
	for _, segment := range r.freed {
		u.forget(segment)
	}
	if u.checkpoint.marks = r.marks; r.doubted {
		u.checkpoint.Unswept, u.checkpoint.Doubted = true, true
	}
	u.checkpoint.Head, u.checkpoint.From, u.checkpoint.ScrubAt = r.head, r.from, r.scrubAt
	u.checkpoint.HeadTime, u.checkpoint.LastSlice = r.headMark.Time, r.headMark.LastSlice
	if r.oldReceiptsExpired && r.head != 0 { // the records of a log that was given up name later slots
		u.checkpoint.Unclaimed = min(u.checkpoint.Unclaimed, r.head)
	}
	return u.commit()
}

func (n *Node) conclude(r *round) {
	k := &n.books
	if r.flush {
		k.flushed, k.unflushed = n.cfg.Now(), r.sealed
		if n.flushed(r); r.sealed && r.seal != 0 { // others wait for that segment, which the next flush settles
			k.flushed = time.Time{}
		}
	}
	if r.dropErr != nil {
		n.cfg.Log.Warn("deleting a rewritten segment failed; trying again later", "error", r.dropErr)
	} else {
		n.metrics.freedSegments.Add(float64(len(r.freed)))
	}
	if len(r.damages)+len(r.unread) > 0 {
		n.salvage.complete = false
	}
	if r.doubted {
		n.sweep.due, n.sweep.doubted = true, true
	}
	n.standing.unreadTo = max(n.standing.unreadTo, r.unreadTo)
	scanned := k.checkpoint.scanning() && !n.index.checkpoint.scanning()
	moreLost := n.index.checkpoint.Lost > k.checkpoint.Lost
	k.checkpoint, k.complete = n.index.checkpoint, r.complete
	k.doubts, n.reach = k.doubts-r.doubts, max(n.reach, r.reach)
	n.closing.durable = max(n.closing.durable, r.closed)
	for _, c := range r.changes {
		if c.applied != nil {
			c.applied()
		}
	}
	n.metrics.dropped.Add(float64(len(r.waste)))
	n.noteDamaged(r.damaged)
	if r.writeOffFrom != nil {
		n.writeOff.cursor = r.writeOffNext
		n.dropWrittenOff()
	}
	n.queueRepairs(r.load, moreLost)
	n.judge()
	if n.pace(); scanned {
		n.rereadOverview()
	} else if k.again || k.checkpoint.scanning() || (moreLost && r.load == nil) {
		n.settle()
	}
	n.backfillOn()
	n.releaseOn()
}

func (n *Node) noteDamaged(batches int) {
	if batches > 0 {
		n.cfg.Log.Warn("the disk has lost shards; rebuilding them from the other nodes", "batches", batches)
		n.metrics.damaged.Add(float64(batches))
	}
}
