package storage

import (
	"math"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Shards leave a node in one way: release deletes a segment that compact has gone through. That has copied each of its records, unless
//
//   - the index has another record of its batch;
//   - no slot can order the batch any more; or
//   - the slot that ordered it is releasable.
//
// The rest of this file only chooses when.

// releasable has the slots of ordered packs, as far as the node has held its own stripes. Their certificates alone bear the margin.
func (p *checkpoint) releasable() spans.Set[wire.Slot] {
	return p.Packed.Without(slots{After: p.Striped, Until: math.MaxUint64})
}

// release is the last step of a round, whose flush has made the index durable without any location in the segment.
func (n *Node) release(segment disklog.Segment) error { return n.log.Drop(segment) }

// allReleasable reports whether a segment's ordered batches would all go without a copy.
func (u usage) allReleasable(releasable spans.Set[wire.Slot]) bool {
	return u.Oldest != 0 && len(spans.Set[wire.Slot]{{After: u.Oldest - 1, Until: max(u.Oldest, u.Newest)}}.Without(releasable...)) == 0
}

// awaitsPacks reports whether shards stay where they are until they are packed. They do while there is room, or packs keep up.
// They may be far behind, as while the long history of an earlier release is packed, and the network must go on meanwhile.
func (n *Node) awaitsPacks() bool {
	return !n.room.Full() && (!n.room.Tight() || !n.packs.Behind())
}

// keptFrom is the first of the newest segments, which stay though they are packed, since they are quicker to read.
func (n *Node) keptFrom() disklog.Segment {
	next := n.log.End().Segment() + 1
	if n.room.Tight() {
		return next
	}
	return next - disklog.Segment(min(int64(next), 1+n.cfg.Archiving.KeepBytes/int64(n.log.SegmentBytes())))
}

// releaseOn takes the next step without waiting for a tick. Every segment goes this way, so small ones could not keep up otherwise.
func (n *Node) releaseOn() {
	if u := &n.upkeep; u.compactAt != 0 {
		n.compact()
	} else if u.emptied != 0 {
		n.settle()
	}
}

// forgetReleased has the next round drop the locations of the records that compact did not copy.
func (n *Node) forgetReleased(records []archived) {
	if len(records) == 0 {
		return
	}
	n.books.changes = append(n.books.changes, change{apply: func(u *update) {
		for _, a := range records {
			if u.location(a.root).At == a.at {
				u.unplace(a.root)
			}
		}
	}, applied: func() { n.metrics.released.Add(float64(len(records))) }})
}
