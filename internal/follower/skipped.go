package follower

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

// A sequencer that is too slow to lead, as on a crowded host, is slow with its slices too. A bundle waits for several followers in each
// of its slots, so nearly every one would wait for that sequencer. Its followers therefore stay away for shunFor, and then return
// when it leads, so that all keep their share.
const shunFor = 10 * time.Second

// shunning is the source that was first left because its view made no slot.
type shunning struct {
	source int
	since  time.Time // zero if there is none
}

// shuns takes the view of a slot and that of the one before, and reports whether it has changed the source.
func (f *Follower) shuns(before, view wire.View, now time.Time) bool {
	size, s := wire.View(f.cfg.Network.Sequencers().Size()), &f.shunned
	leader, skipped := int(view%size), view-before-1
	switch {
	case f.Wide(): // sequencers then do not lead in turn
		return false
	case f.inRow && skipped < size && (wire.View(f.source)+size-(before+1)%size)%size < skipped:
		if s.since.IsZero() {
			*s = shunning{f.source, now}
		}
		f.leave()
		f.source = f.nextSource()
	case !s.since.IsZero() && leader == s.source && now.Sub(s.since).Abs() >= shunFor:
		f.leave()
		f.source, *s = leader, shunning{}
	default:
		return false
	}
	f.subscribe()
	return true
}
