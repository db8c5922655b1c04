package storage

import (
	"slices"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/sig"
)

// An archived record that cannot be read becomes a missed debt, and keeps its location until the debt is paid. Nodes
// may share an archive, so one that returns wrong bytes for a while must neither stop them all from signing, nor
// make them all forget where the right bytes are.

// maxSuspects bounds the stretches that wait for a pass over the index. A sweep finds the rest.
const maxSuspects = 4096

// archived is a batch at a position in the archive.
type archived struct {
	root sig.Hash
	at   disklog.Position
}

// Movable implements disklog.Owner. A new index reads a segment before it leaves, unless the room is needed.
func (n *Node) Movable(segment disklog.Segment) bool {
	u, p := &n.upkeep, &n.books.checkpoint
	return segment < u.settled && segment != u.compactAt.Segment() && segment != u.emptied &&
		(!p.scanning() || segment < p.ScanAt.Segment() || n.room.Spent())
}

// Suspect implements disklog.Owner.
func (n *Node) Suspect(stretches []disklog.Stretch) {
	u := &n.upkeep
	if u.suspects = append(u.suspects, stretches...); len(u.suspects) > maxSuspects {
		u.suspects, n.sweep.due, n.sweep.doubted = u.suspects[:maxSuspects], true, true
	}
}

// traceSuspects finds the batches in suspect stretches. Its pass over the index is no part of a round, so live
// batches do not wait for it.
func (n *Node) traceSuspects() {
	u := &n.upkeep
	if u.busy || n.books.broken || len(u.suspects) == 0 {
		return
	}
	suspects := u.suspects
	u.busy, u.tracing, u.suspects = true, true, nil
	var found []archived
	n.readIndex(func(x *index) (err error) {
		found, err = x.within(func(at disklog.Position) bool {
			return slices.ContainsFunc(suspects, func(s disklog.Stretch) bool { return s.Covers(at) })
		})
		return err
	}, func(err error) {
		if u.busy, u.tracing = false, false; err != nil {
			n.Suspect(suspects)
		} else {
			n.books.unread = append(n.books.unread, found...)
		}
	})
}

// within lists the batches at the positions that a function picks.
func (x *index) within(picks func(disklog.Position) bool) (found []archived, err error) {
	err = scan(x, []byte{batchKeys}, batchKeys, func(key []byte, l location) bool {
		if picks(l.At) {
			found = append(found, archived{sig.Hash(key[1:]), l.At})
		}
		return true
	})
	return found, err
}

// replace makes a debt of a batch that could not be read, unless it has a newer record. It reports whether that is new.
func (u *update) replace(a archived) bool {
	l := new(location)
	if !u.read(batchKey(a.root), l) || l.At != a.at {
		return false
	}
	if l.Slot == 0 { // it must not pay for what the overview will tell of
		u.writes.Delete(batchKey(a.root))
		return false
	}
	return u.owe(debt{slot: l.Slot, root: a.root})
}
