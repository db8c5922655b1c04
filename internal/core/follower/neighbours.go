package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The seats of a shared executor get a slot in one message, and answer it in one round, only while they have one source. Each leaves a
// source by itself. So a seat joins the source that brings the process its slots first, unless it has lately left that one.

// left has the time at which each sequencer was last left for a fault.
type left map[int]time.Time

// joinsNeighbours takes a slot that has come from a sequencer, and reports whether it has changed the source.
func (f *Follower) joinsNeighbours(from wire.NodeID, slot wire.Slot, now time.Time) bool {
	if f.cfg.Commons == nil || f.Wide() {
		return false
	}
	first := int(f.cfg.Commons.FirstSource(from.Index, slot))
	if first == f.source || now.Sub(f.left[first]).Abs() < shunFor {
		return false
	}
	f.leave()
	f.source = first
	f.subscribe()
	return true
}
