package storage

import (
	"cmp"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// An archived record that cannot be read becomes a missed debt, and keeps its location until the debt is paid. Nodes
// may share an archive, so one that returns wrong bytes for a while must neither stop them all from signing, nor
// make them all forget where the right bytes are. The node is not ready until the debt is paid.

// traceBatches bounds what one step of a trace finds, and so what one round makes debts of.
const traceBatches = 8192

// tracing finds the batches in suspect stretches. Its pass over the index is no part of a round, so live batches do not
// wait for it.
type tracing struct {
	busy          bool
	shards, pages suspects
	cursor        []byte // nil between two passes
	news          bool   // some of the open suspects are
}

// suspects are stretches of one log.
type suspects struct {
	waiting []disklog.Stretch // for the next pass
	traced  []disklog.Stretch // by this one: in order, and apart
	// The archiver names a lost segment again each time that it comes by, and only the first time is news.
	known []disklog.Stretch // in order, and apart
}

func (t *tracing) open() bool {
	return t.cursor != nil || len(t.shards.waiting)+len(t.pages.waiting) > 0
}

func (t *tracing) add(to *suspects, stretches []disklog.Stretch) {
	known := merge(slices.Concat(to.known, stretches))
	t.news = (t.news && t.open()) || !slices.Equal(known, to.known)
	to.known, to.waiting = known, append(to.waiting, stretches...)
}

// archived is a batch at a position in the archive. If the index has no such entry, it stands for the page of its slot.
type archived struct {
	root sig.Hash
	at   disklog.Position
	slot wire.Slot
}

// archiveFault reports whether the archive keeps the node from being ready.
func (n *Node) archiveFault() bool {
	return n.cfg.Archiving.Archive != nil && (!n.archiveHolds() || n.doubtsLocations() || n.owesUnread() || n.packs.ArchiveFault())
}

// Movable implements disklog.Owner. A new index reads a segment before it leaves, unless the room is needed.
func (n *Node) Movable(segment disklog.Segment) bool {
	u, p := &n.upkeep, &n.books.checkpoint
	return segment < u.settled && segment != u.compactAt.Segment() && !slices.Contains(u.emptied, segment) &&
		(!p.scanning() || segment < p.ScanAt.Segment() || n.room.Spent())
}

// Suspect implements disklog.Owner.
func (n *Node) Suspect(stretches []disklog.Stretch) { n.tracing.add(&n.tracing.shards, stretches) }

// merge sorts stretches, and joins those that touch.
func merge(stretches []disklog.Stretch) (merged []disklog.Stretch) {
	slices.SortFunc(stretches, func(a, b disklog.Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, s := range stretches {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// traceSuspects takes a tick's step, once a round has taken what the last one found.
func (n *Node) traceSuspects() {
	t := &n.tracing
	if t.busy || n.books.broken || !t.open() || len(n.books.unread) >= traceBatches {
		return
	}
	if t.busy = true; t.cursor == nil {
		t.cursor = []byte{batchKeys}
		for _, s := range []*suspects{&t.shards, &t.pages} {
			s.traced, s.waiting = merge(s.waiting), nil
		}
	}
	step := &traceStep{shards: t.shards.traced, pages: t.pages.traced, log: n.pages}
	from := t.cursor
	n.readIndex(func(x *index) error { return step.run(x, from) }, func(err error) {
		if t.busy = false; err == nil {
			n.books.unread, t.cursor = append(n.books.unread, step.found...), step.next
		}
	})
}

// traceStep goes through the batches, and then the pages, which may have taken some of them meanwhile.
type traceStep struct {
	shards, pages []disklog.Stretch
	log           pageLog
	found         []archived
	next          []byte
}

func (s *traceStep) run(x *index, from []byte) error {
	goesOn := func(key []byte) bool {
		if len(s.found) == traceBatches {
			s.next = slices.Clone(key)
		}
		return s.next == nil
	}
	if from[0] == batchKeys {
		err := scan(x, from, batchKeys, func(key []byte, l location) bool {
			if goesOn(key) && touched(s.shards, disklog.Stretch{From: l.At, To: l.At + 1}) {
				s.found = append(s.found, archived{sig.Hash(key[1:]), l.At, l.Slot})
			}
			return s.next == nil
		})
		if from = []byte{pageKeys}; err != nil || s.next != nil {
			return err
		}
	}
	return scan(x, from, pageKeys, func(key []byte, r pageRef) bool {
		if goesOn(key) && s.suspects(r) {
			s.found = append(s.found, archived{slot: r.Slots.Until})
		}
		return s.next == nil
	})
}

// suspects reads a page that points into a suspect segment, since it may have been made after the damage was mended.
func (s *traceStep) suspects(r pageRef) bool {
	if touched(s.pages, r.Record.Stretch()) {
		return true
	}
	if !slices.ContainsFunc(r.Segments, func(in segments) bool {
		return touched(s.shards, disklog.Stretch{From: (in.After + 1).Start(), To: (in.Until + 1).Start()})
	}) {
		return false
	}
	p, err := s.log.read(r.at())
	return err != nil || slices.ContainsFunc(p.Batches, func(f located) bool { return touched(s.shards, disklog.Stretch{From: f.At, To: f.At + 1}) })
}

// touched reports whether a stretch overlaps any of some, which are in order and apart.
func touched(by []disklog.Stretch, s disklog.Stretch) bool {
	i := sort.Search(len(by), func(i int) bool { return by[i].To > s.From })
	return i < len(by) && by[i].Overlaps(s)
}

func segmentsOf(s disklog.Stretch) segments {
	return segments{After: max(s.From.Segment(), 1) - 1, Until: (s.To - 1).Segment()}
}

// replace makes a debt of a batch that could not be read, unless it has a newer record, or else doubts its page. It returns the
// last slot that the node must make up for, or zero, and whether that is news.
func (u *update) replace(a archived) (slot wire.Slot, isNew bool) {
	l := u.location(a.root)
	if l.Slot != 0 {
		if l.At != a.at {
			return 0, false
		}
		return l.Slot, u.owe(debt{slot: l.Slot, root: a.root})
	}
	if l.At != 0 && l.At == a.at { // it must not pay for what the overview will tell of
		u.unplace(a.root)
	}
	if a.slot != 0 {
		_, slot = u.doubtPages(slots{After: a.slot - 1, Until: a.slot})
	}
	return slot, slot != 0
}
