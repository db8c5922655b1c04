package storage

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A restore from archives ends before the first batch that they lack. Compaction and repair put old batches at the log's
// end, so segments leave in the order of their oldest slots, which the index keeps, and not in that of their numbers.

// turns has the usage of each segment, as of the last flush. It is nil until the first.
type turns map[disklog.Segment]usage

func (x *index) turns() (turns, error) {
	all := turns{}
	return all, x.scanSegments(func(segment disklog.Segment, u usage) bool {
		all[segment] = u
		return true
	})
}

// sorted puts segments in their turn, and returns the slot of each. One without a known slot follows all earlier ones.
func (t turns) sorted(segments []disklog.Segment) ([]disklog.Segment, map[disklog.Segment]wire.Slot) {
	slotOf, latest := make(map[disklog.Segment]wire.Slot, len(segments)), wire.Slot(0)
	for _, segment := range segments {
		slotOf[segment] = cmp.Or(t[segment].Oldest, latest)
		latest = max(latest, slotOf[segment])
	}
	return slices.SortedStableFunc(slices.Values(segments), func(a, b disklog.Segment) int { return cmp.Compare(slotOf[a], slotOf[b]) }), slotOf
}

// InTurn implements disklog.Rewriter. A segment is also due, whatever is to be kept, if a later one has left already.
func (n *Node) InTurn(segments []disklog.Segment, due int, urgent bool) (going []disklog.Segment) {
	u, passed, open := &n.upkeep, n.books.checkpoint.Passed, segments[len(segments)-1]
	if n.awaitsPacks() {
		return n.passedByPacks(segments)
	} else if u.turns == nil && !urgent {
		return nil
	}
	order, slotOf := u.turns.sorted(segments)
	for i, segment := range order {
		if oldest := u.turns[segment].Oldest; i >= due && (oldest == 0 || oldest >= passed) {
			continue
		}
		if segment == open {
			// While older batches are still owed the archive has a hole anyway, and their repairs would make many small files.
			if n.books.complete < max(passed, slotOf[order[min(i+1, len(order)-1)]]) {
				continue
			}
			u.seal = open
		} else {
			going = append(going, segment)
		}
		// The others wait until this one can go. If it holds old batches, they wait until it has gone.
		early := i+1 < len(order) && order[i+1] < segment
		if !urgent && (early || !n.Movable(segment)) {
			break
		}
	}
	return going
}

// passedByPacks returns the sealed segments with slots whose pack is empty or broken, or leaves out a batch. No other pack will have
// those, and the later packs are in the archive already.
func (n *Node) passedByPacks(segments []disklog.Segment) (going []disklog.Segment) {
	u, unpacked := &n.upkeep, n.books.checkpoint.unpacked()
	for i, segment := range segments {
		switch held := u.turns[segment]; {
		case held.Oldest == 0 || !unpacked.Overlaps(held.slots()):
		case i < len(segments)-1:
			going = append(going, segment)
		case n.books.complete >= unpacked[len(unpacked)-1].Until: // or repairs would make many small files
			u.seal = segment
		}
	}
	return going
}
