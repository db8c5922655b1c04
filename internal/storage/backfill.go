package storage

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A node that is far behind leaps to the newest slot, and signs from there on. The slots in between are a gap, which the
// backfill closes, from its cheapest source to its dearest:
//
//  1. It adopts the pages in the node's archive (adopt.go).
//  2. It scans the archived segments that those do not account for, and enters their records as unclaimed.
//  3. It reads the overview of what is left of the gap, which claims those records and makes debts of the others.
//
// All of that is in the checkpoint, so it goes on after a crash. The node is complete only up to its first gap.

const (
	// archivePatience is how long the third step waits for an archive that fails the others.
	archivePatience = 10 * time.Second
	// The third also waits while it is so many debts ahead of the repairs, unless those have stood for repairPatience.
	debtsAhead, repairPatience = 2048, 2 * time.Second
	// placePatience is the ticks for which the first step waits for the newest slot.
	placePatience = 2 * ticksPerSecond
)

type (
	slots    = spans.Span[wire.Slot]
	segments = spans.Span[disklog.Segment]
)

// backfill takes one step at a time. It is replaced with the index, and the steps of an earlier one come to nothing.
type backfill struct {
	busy      bool
	stalledAt time.Time // since when the archive has failed, or zero
	restUntil time.Time
	pager     *follower.Pager

	adoption *adoption       // that waits for the sequencers
	folded   follower.Mark   // of the last fold, and so of the log
	foldAt   disklog.Segment // once the segments before this have left the disk
}

// newOverArchive reports whether the index is new, and has yet to learn what the archive holds.
func (p *checkpoint) newOverArchive() bool { return p.Head == 0 && len(p.Unscanned) > 0 }

// leap skips to the newest slot if the node is far behind it, or lost slots lie in between.
func (n *Node) leap() {
	s, k, head := &n.standing, &n.books, n.follower.Head()
	if k.broken {
		return
	} else if !s.placed {
		n.readUnplaced()
		return
	}
	if k.awaitsLeap {
		head = n.seatAdded()
	} else if barred := n.cfg.LostSlots.Overlaps(spans.Of(head, s.target-1)); !n.checkLog(barred) ||
		(!barred && s.target <= head+windowLives*n.cfg.Network.Params.BatchLife) {
		return
	}
	n.passOver(spans.Of(head, max(head, s.target-1)))
	n.follower.Wake(s.target)
}

// checkLog reports whether the follower has seen that the log is the one that the node has read. The first delivery starts that
// check, unless lost slots bar the way.
func (n *Node) checkLog(barred bool) bool {
	if s, f := &n.standing, n.follower; f.Time() == 0 && f.Mark().Slot != 0 && !s.markRequired {
		if !barred {
			return false
		}
		s.markRequired = true
		f.Require(f.Mark())
	}
	return !n.follower.Doubted()
}

// unplaceable reports whether the sequencers name no newest slot, as while they await a recovery. Its plan rests on what storage
// has. So the node scans all of its archive in place of adopting pages, and reads the overview from its start.
func (n *Node) unplaceable() bool {
	return !n.standing.placed && n.ticks-n.standing.soughtAt > placePatience
}

// readUnplaced stands in for the leap of a new index.
func (n *Node) readUnplaced() {
	p, stalledAt := &n.books.checkpoint, n.backfill.stalledAt
	archiveFails := !stalledAt.IsZero() && n.cfg.Now().Sub(stalledAt) >= archivePatience
	if !n.books.awaitsLeap || !n.unplaceable() || p.scanning() || (len(p.Unscanned) > 0 && !archiveFails) {
		return
	}
	unread := spans.Of(n.seatAdded(), n.seatAdded())
	for _, lost := range n.cfg.LostSlots {
		unread.Until = max(unread.Until, lost.Until)
	}
	if head := n.follower.Head(); head < unread.Until {
		n.follower.Skip(unread.Until)
		n.follower.Wake(unread.Until + 1)
	} else if head > unread.Until || unread.Until == unread.After { // a later slot shows that the lost ones are in the past
		n.passOver(unread)
	}
}

// passOver makes a gap, and follows the log from its end.
func (n *Node) passOver(gap slots) {
	s, k := &n.standing, &n.books
	k.awaitsLeap, k.leaptTo, s.missedTo = false, gap.Until, max(s.missedTo, gap.Until)
	k.changes = append(k.changes, change{apply: func(u *update) { u.addGap(gap) }})
	n.peers.loaded = max(n.peers.loaded, gap.Until)
	n.follower.Skip(gap.Until)
}

func (u *update) addGap(gap slots) {
	u.checkpoint.Gaps = u.checkpoint.Gaps.With(gap).Without(u.checkpoint.Paged...).Without(u.checkpoint.Packed...)
}

// hasGap reports whether there are slots before the head that the node has not accounted for.
func (n *Node) hasGap() bool {
	k := &n.books
	return len(n.openGaps()) > 0 || k.checkpoint.Head < k.leaptTo
}

// keepGapFile tells backups whether the node lacks a part of its past. After a failure the next round tries again.
func (x *index) keepGapFile(cfg node.Config) {
	p, path := &x.checkpoint, cfg.FS.PathJoin(cfg.Dir, node.GapFile)
	lacks := len(x.openGaps()) > 0 || p.Lost > 0 || (p.Rebuilding && p.Missed > 0)
	if x.hasGapFile != nil && *x.hasGapFile == lacks {
		return
	}
	var err error
	if lacks {
		err = durable.Write(cfg.FS, path, func(vfs.File) error { return nil })
	} else if _, err = cfg.FS.Stat(path); err == nil {
		err = cfg.FS.Remove(path)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		x.hasGapFile = &lacks
	}
}

// backfillOn takes the next step, if there is one.
func (n *Node) backfillOn() {
	b, p, now := n.backfill, &n.books.checkpoint, n.cfg.Now()
	if b.busy || n.books.broken || p.scanning() || n.room.Spent() || n.pages.takingUp {
		return
	}
	unadopted, rested := n.pages.log != nil && p.AdoptAt < n.pages.log.End(), !now.Before(b.restUntil)
	caughtUp, gaps := n.standing.placed && p.Head >= n.standing.target, n.openGaps()
	switch {
	case unadopted && !caughtUp && !n.unplaceable():
	case unadopted && caughtUp && rested:
		n.readPages()
	case len(p.Unscanned) > 0 && rested:
		n.scanArchive()
	case (!caughtUp && !n.unplaceable()) || (!rested && now.Sub(b.stalledAt) < archivePatience):
	case n.packs.Learning(): // packs may close the gap
	case len(gaps) > 0 && (p.owed() < debtsAhead || now.Sub(n.repairs.paid) > repairPatience):
		n.readGap(gaps[0])
	case rested && caughtUp:
		n.foldIfDue()
	}
}

// endStep has the next round make a step's change, and then takes the next step.
func (n *Node) endStep(b *backfill, c change) {
	if b != n.backfill {
		return
	}
	n.books.changes = append(n.books.changes, c, change{applied: func() { b.busy = false }})
	n.settle()
}

// noteArchive takes what kept a step from reading the archive, or nil.
func (n *Node) noteArchive(b *backfill, err error) {
	now := n.cfg.Now()
	if err == nil {
		b.stalledAt = time.Time{}
		return
	}
	if b.stalledAt.IsZero() {
		b.stalledAt = now
		n.cfg.Log.Warn("the index waits for files that cannot be read; if the archive stays away, "+
			"any batches that the node lacks are rebuilt from the others", "error", err)
	}
	if b.restUntil = now.Add(time.Second); now.Sub(b.stalledAt) >= archivePatience {
		b.restUntil = now.Add(archivePatience)
	}
}

// scanArchive enters the records of the next segments that are unscanned.
func (n *Node) scanArchive() {
	b, due := n.backfill, n.books.checkpoint.Unscanned[0]
	b.busy = true
	var found []located
	var copies []archived // of batches that were ordered before they were written
	var err error
	done := spans.Of(due.After, due.After)
	n.cfg.LongWork(func() {
		for s := n.newStep(0, 0, upkeepStepBytes); err == nil && s.budget > 0 && done.Until < due.Until; {
			left := s.budget
			s.at, s.end, s.budget = (done.Until + 1).Start(), (done.Until + 2).Start(), wholeSegment
			if err = s.read(n.log.WithArchive(), func(e disklog.Entry, l label) error {
				found = append(found, unclaimed(e.At, l))
				if l.Slot != 0 {
					copies = append(copies, archived{l.Root, e.At, l.Slot})
				}
				return nil
			}); err == nil {
				done.Until, s.budget = done.Until+1, left-(wholeSegment-s.budget)-damageBytes
			}
		}
	}, func() {
		n.noteArchive(b, err)
		n.endStep(b, change{apply: func(u *update) {
			for _, f := range found {
				u.recover(f)
			}
			for _, a := range copies {
				u.doubtOutdated(a)
			}
			u.checkpoint.Unscanned = u.checkpoint.Unscanned.Without(done)
		}})
	})
}

// readGap enters the batches of a gap's next slots.
func (n *Node) readGap(gap slots) {
	b := n.backfill
	if b.busy = true; b.pager == nil || b.pager.Head() != gap.After || b.pager.Until() != gap.Until {
		b.pager = follower.NewPager(n.cfg, wire.Overview, gap.After, gap.Until)
	}
	b.pager.Next(func(page []*wire.ProvenSlice) {
		read := spans.Of(gap.After, b.pager.Head())
		var ordered []debt
		for _, p := range page {
			ordered = append(ordered, n.batchesIn(p)...)
		}
		var lost wire.Slot
		n.endStep(b, change{apply: func(u *update) {
			for _, d := range ordered {
				if u.order(d) && d.lost {
					lost = d.slot
				}
			}
			u.checkpoint.Gaps = u.checkpoint.Gaps.Without(read)
		}, ordered: ordered, applied: func() {
			if lost != 0 && n.books.checkpoint.Lost > 0 {
				n.lostReceipt(lost)
			}
		}})
	})
}
