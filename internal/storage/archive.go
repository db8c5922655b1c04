package storage

import (
	"cmp"
	"slices"
	"sort"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// An archived record that cannot be read becomes a missed debt, and keeps its location until the debt is paid. Nodes
// may share an archive, so one that returns wrong bytes for a while must neither stop them all from signing, nor
// make them all forget where the right bytes are. The node is not ready until the debt is paid.

// traceBatches bounds what one step of a trace finds, and so what one round makes debts of.
const traceBatches = 8192

// tracing finds the batches in suspect stretches. Its pass over the index is no part of a round, so live batches do not
// wait for it.
type tracing struct {
	busy     bool
	waiting  []disklog.Stretch // for the next pass
	suspects []disklog.Stretch // of this one: in order, and apart
	cursor   []byte
	// The archiver names a lost segment again each time that it comes by, and only the first time is news.
	known []disklog.Stretch // in order, and apart
	news  bool              // some of the open ones are
}

func (t *tracing) open() bool { return len(t.waiting)+len(t.suspects) > 0 }

// archived is a batch at a position in the archive.
type archived struct {
	root sig.Hash
	at   disklog.Position
}

// archiveFault reports whether the archive keeps the node from being ready.
func (n *Node) archiveFault() bool {
	return n.cfg.Archiving.Archive != nil && (!n.archiveHolds() || n.doubtsLocations() || n.owesUnread())
}

// Movable implements disklog.Owner. A new index reads a segment before it leaves, unless the room is needed.
func (n *Node) Movable(segment disklog.Segment) bool {
	u, p := &n.upkeep, &n.books.checkpoint
	return segment < u.settled && segment != u.compactAt.Segment() && segment != u.emptied &&
		(!p.scanning() || segment < p.ScanAt.Segment() || n.room.Spent())
}

// Suspect implements disklog.Owner.
func (n *Node) Suspect(stretches []disklog.Stretch) {
	t := &n.tracing
	known := merge(slices.Concat(t.known, stretches))
	t.news = (t.news && t.open()) || !slices.Equal(known, t.known)
	t.known, t.waiting = known, append(t.waiting, stretches...)
}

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
	if t.busy = true; len(t.suspects) == 0 {
		t.suspects, t.waiting, t.cursor = merge(t.waiting), nil, []byte{batchKeys}
	}
	suspects, from := t.suspects, t.cursor
	var found []archived
	var next []byte
	n.readIndex(func(x *index) error {
		return scan(x, from, batchKeys, func(key []byte, l location) bool {
			if len(found) == traceBatches {
				next = slices.Clone(key)
				return false
			}
			i := sort.Search(len(suspects), func(i int) bool { return suspects[i].To > l.At })
			if i < len(suspects) && suspects[i].Covers(l.At) {
				found = append(found, archived{sig.Hash(key[1:]), l.At})
			}
			return true
		})
	}, func(err error) {
		if t.busy = false; err != nil {
			return
		}
		if n.books.unread, t.cursor = append(n.books.unread, found...), next; next == nil {
			t.suspects = nil
		}
	})
}

// replace makes a debt of a batch that could not be read, unless it has a newer record. It returns the debt's slot, or
// zero, and whether the debt is new.
func (u *update) replace(a archived) (slot wire.Slot, isNew bool) {
	l := u.location(a.root)
	if l.At != a.at {
		return 0, false
	}
	if l.Slot == 0 { // it must not pay for what the overview will tell of
		u.unplace(a.root)
		return 0, false
	}
	return l.Slot, u.owe(debt{slot: l.Slot, root: a.root})
}
