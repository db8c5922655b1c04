package storage

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Shards leave a node in one way: release deletes a segment that skim or compact has gone through. They leave an archive only if its
// operator asks (prune.go). All three ask deletion.fateOf about each record. The rest of this file only chooses when.

// fate says whether a record may be deleted, and why.
type fate uint8

const (
	fateNeeded    fate = iota // a slot has ordered it, and no pack stands in for it
	fateUndecided             // a slot that the node has not read may have ordered it
	fateSpare                 // the index has another record of its batch, or has found that no slot has ordered it
	fatePacked                // the slot that ordered it is releasable
	fateUnordered             // each slot that could order it has been read, or is releasable
)

func (f fate) goes() bool { return f >= fateSpare }

// deletion is what a node knows at one moment of the shards that may go.
type deletion struct{ releasable, unread spans.Set[wire.Slot] }

func (p *checkpoint) deletion(readable spans.Set[wire.Slot]) deletion {
	releasable := p.releasable(readable)
	return deletion{releasable, p.unread(releasable)}
}

// anySlot could have ordered a record whose label has not been read.
var anySlot = slots{Until: math.MaxUint64}

// fateOf is given a record's position, what the index has of its batch, and the slots that could order that.
func (d deletion) fateOf(at disklog.Position, held location, mayOrder slots) fate {
	switch {
	case held.At != at:
		return fateSpare
	case held.Slot == 0:
		return d.fateOfUnclaimed(mayOrder)
	case d.covers(slots{After: held.Slot - 1, Until: held.Slot}):
		return fatePacked
	}
	return fateNeeded
}

func (d deletion) fateOfUnclaimed(mayOrder slots) fate {
	if d.unread.Overlaps(mayOrder) {
		return fateUndecided
	}
	return fateUnordered
}

// covers reports whether every record that some slots have ordered may go.
func (d deletion) covers(ordering slots) bool { return within(d.releasable, ordering) }

// within is asked about each record, so it allocates nothing. The spans of a set never touch.
func within(set spans.Set[wire.Slot], s slots) bool {
	return s.Empty() || slices.ContainsFunc(set, func(in slots) bool { return in.After <= s.After && s.Until <= in.Until })
}

// releasable has the slots of ordered packs, as far as the node has held its own stripes, and enough members hold theirs now.
func (p *checkpoint) releasable(readable spans.Set[wire.Slot]) spans.Set[wire.Slot] {
	return spans.InAtLeast(2, p.striped(), readable)
}

func (p *checkpoint) striped() spans.Set[wire.Slot] {
	return p.Packed.Without(slots{After: p.Striped, Until: math.MaxUint64})
}

// unpacked has the slots of ordered packs whose shards must stay all the same.
func (p *checkpoint) unpacked() spans.Set[wire.Slot] {
	return spans.Set[wire.Slot]{}.With(slots{Until: p.PackedTo}).Without(p.Packed...)
}

// unread has the slots that may have ordered a record which no slot has claimed, and whose shards must stay. A node reads no packed slot.
func (p *checkpoint) unread(releasable spans.Set[wire.Slot]) spans.Set[wire.Slot] {
	return spans.InAtLeast(1, p.Gaps, p.Packed.Without(releasable...))
}

// release is the last step of a round, whose flush has made the index durable without any location in the segments.
func (n *Node) release(segments []disklog.Segment) (err error) {
	for _, segment := range segments {
		err = cmp.Or(err, n.log.Drop(segment))
	}
	return err
}

// allReleasable reports whether a segment's ordered batches would all go without a copy. An earlier release did not note their slots,
// which are thus likely to be packed once packs keep up.
func (u usage) allReleasable(releasable spans.Set[wire.Slot], packsKeepUp bool) bool {
	if u.Oldest == 0 {
		return u.Live > 0 && packsKeepUp && len(releasable) > 0
	}
	return within(releasable, u.slots())
}

// slots is for a usage that knows its oldest.
func (u usage) slots() slots { return slots{After: u.Oldest - 1, Until: max(u.Oldest, u.Newest)} }

// awaitsPacks reports whether shards stay on the disk until they are packed. They do while there is room, or packs keep up,
// but never in the room that their own pack needs. The history of an earlier release comes first and may take weeks, during which no backup could do without the archive.
func (n *Node) awaitsPacks() bool {
	earlier := !n.cfg.Network.RulesAt(n.packs.NextEnd()).Since6()
	return !n.room.Full() && !n.room.Pressed() && (!n.packs.Behind() || (!n.room.Tight() && !earlier))
}

// keptFrom is the first of the newest segments, which stay though they are packed, since they are quicker to read.
func (n *Node) keptFrom() disklog.Segment {
	next := n.log.End().Segment() + 1
	if n.room.Tight() {
		return next
	}
	return firstKept(next, n.cfg.Archiving.KeepBytes/int64(n.log.SegmentBytes()))
}

// firstKept keeps the open segment, some sealed ones, and up to one part in keptSlack more. Each release scans the index of all that is
// kept, so it must take a share of that, or its cost for each segment would grow with the setting.
func firstKept(next disklog.Segment, sealed int64) disklog.Segment {
	const keptSlack = 16
	first := max(int64(next)-1-sealed, 0)
	return disklog.Segment(first - first%(1+sealed/keptSlack))
}

// skim empties the wasteful segments in which the index has only releasable batches, without reading them. It leaves the others to compact.
func (n *Node) skim() {
	u := &n.upkeep
	if u.skimming = !n.books.broken; !u.skimming {
		return
	}
	segments, rule := u.wasteful, n.books.checkpoint.deletion(n.packs.Readable())
	released, mixed := make([][]archived, len(segments)), make([]bool, len(segments))
	n.readIndexBy(n.cfg.LongWork, func(x *index) error {
		return x.scanLocated(segments, func(i int, root sig.Hash, l location) {
			if rule.fateOf(l.At, l, anySlot) == fatePacked {
				released[i] = append(released[i], archived{root: root, at: l.At})
			} else {
				mixed[i] = true
			}
		})
	}, func(err error) {
		u.skimming, u.wasteful = false, nil
		onDisk := n.log.Segments()
		for i := 0; i < len(segments) && err == nil; i++ {
			if mixed[i] {
				u.wasteful = append(u.wasteful, segments[i])
			} else if n.mayEmpty(segments[i], onDisk) {
				n.forgetReleased(released[i])
				u.emptied = append(u.emptied, segments[i])
			}
		}
		n.nextCompaction()
		n.releaseOn()
	})
}

// releaseOn takes the next step without waiting for a tick. Every segment goes this way, so small ones could not keep up otherwise.
func (n *Node) releaseOn() {
	if u := &n.upkeep; u.compactAt != 0 {
		n.compact()
	} else if len(u.emptied) > 0 {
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
