package storage

import (
	"slices"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/sig"
)

// An archived record that cannot be read becomes a missed debt, and keeps its location until the debt is paid. Nodes
// may share an archive, so one that returns wrong bytes for a while must neither stop them all from signing, nor
// make them all forget where the right bytes are.

// maxSuspects bounds the stretches that wait for a pass over the index. The rest is found again.
const maxSuspects = 4096

// archived is a batch at a position in the archive.
type archived struct {
	root sig.Hash
	at   disklog.Position
}

// Movable implements disklog.Owner.
func (n *Node) Movable(segment disklog.Segment) bool {
	u := &n.upkeep
	return segment < u.settled && segment != u.compactAt.Segment() && segment != u.emptied &&
		!n.books.broken && !n.books.checkpoint.reindexing()
}

// Suspect implements disklog.Owner.
func (n *Node) Suspect(stretches []disklog.Stretch) {
	u := &n.upkeep
	u.suspects = append(u.suspects, stretches[:min(len(stretches), maxSuspects-len(u.suspects))]...)
}

// traceSuspects finds the batches in suspect stretches. Its pass over the index is no part of a round, so live
// batches do not wait for it.
func (n *Node) traceSuspects() {
	u := &n.upkeep
	if u.busy || n.books.broken || len(u.suspects) == 0 {
		return
	}
	suspects, x := u.suspects, n.index
	u.busy, u.suspects = true, nil
	var found []archived
	var err error
	n.cfg.Work(func() {
		err = scan(x, []byte{batchKeys}, batchKeys, func(key []byte, l location) bool {
			if slices.ContainsFunc(suspects, func(s disklog.Stretch) bool { return s.Covers(l.At) }) {
				found = append(found, archived{sig.Hash(key[1:]), l.At})
			}
			return true
		})
	}, func() {
		if u.busy = false; err != nil {
			n.indexFailed(err)
		} else {
			n.books.unread = append(n.books.unread, found...)
		}
	})
}

// replace makes a debt of an archived batch, unless it has a newer record.
func (u *update) replace(a archived) {
	if l := new(location); u.read(batchKey(a.root), l) && l.At == a.at && l.Slot != 0 {
		u.owe(debt{slot: l.Slot, root: a.root})
	}
}
