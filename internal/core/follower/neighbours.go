package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The seats of a shared executor get a slot in one message, and answer it in one round, only while they have one source. Each leaves a
// source by itself. So a seat prefers the sources of its neighbours, apart from those that it has lately left.

// left has the time at which each sequencer was last left for a fault, or for a nearer one.
type left map[int]time.Time

// neighbourly returns the source that this seat should have in place of one.
func (f *Follower) neighbourly(source int, now time.Time) int {
	if f.cfg.Commons == nil || f.Wide() {
		return source
	}
	shunned := f.pace.Skipped
	for sequencer, at := range f.left {
		if now.Sub(at).Abs() < shunFor {
			shunned.Add(uint8(sequencer))
		}
	}
	return int(f.cfg.Commons.Source(uint8(source), f.head, shunned))
}

// joinsNeighbours takes a slot that has come from a sequencer, and reports whether it has changed the source.
func (f *Follower) joinsNeighbours(from wire.NodeID, now time.Time) bool {
	if from != f.Source() {
		return false
	}
	theirs := f.neighbourly(f.source, now)
	if theirs == f.source {
		return false
	}
	f.leave()
	f.source = theirs
	f.subscribe()
	return true
}

// servesNeighbours reports whether the source is bringing other seats new slots. Most likely the log then has nothing for this one.
func (f *Follower) servesNeighbours(now time.Time) bool {
	return f.cfg.Commons != nil && now.Sub(f.cfg.Commons.Heard(uint8(f.source))).Abs() < f.patience/2
}
