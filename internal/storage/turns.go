package storage

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A restore from archives ends before the first batch that they lack. Compaction and repair put old batches at the log's
// end, so segments leave in the order of their oldest slots, which the index keeps, and not in that of their numbers.

// turns has the oldest slot that each segment holds, as of the last flush. It is nil until the first.
type turns map[disklog.Segment]wire.Slot

func (x *index) turns() (turns, error) {
	all := turns{}
	return all, x.scanSegments(func(segment disklog.Segment, u usage) bool {
		all[segment] = u.Oldest
		return true
	})
}

// sorted puts segments in their turn, and returns the slot of each. One without a known slot follows all earlier ones.
func (t turns) sorted(segments []disklog.Segment) ([]disklog.Segment, turns) {
	slotOf, latest := make(turns, len(segments)), wire.Slot(0)
	for _, segment := range segments {
		slotOf[segment] = cmp.Or(t[segment], latest)
		latest = max(latest, slotOf[segment])
	}
	return slices.SortedStableFunc(slices.Values(segments), func(a, b disklog.Segment) int { return cmp.Compare(slotOf[a], slotOf[b]) }), slotOf
}

// InTurn implements disklog.Rewriter. A segment is also due, whatever is to be kept, if a later one has left already.
func (n *Node) InTurn(segments []disklog.Segment, due int, urgent bool) (going []disklog.Segment) {
	u, passed, open := &n.upkeep, n.books.checkpoint.Passed, segments[len(segments)-1]
	if (u.turns == nil && !urgent) || n.awaitsPacks() {
		return nil
	}
	order, slotOf := u.turns.sorted(segments)
	for i, segment := range order {
		if overdue := u.turns[segment] != 0 && u.turns[segment] < passed; i >= due && !overdue {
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
