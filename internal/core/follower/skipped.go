package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A sequencer that is too slow to lead, as on a crowded host, is slow with its slices too. A bundle waits for several followers in each
// of its slots, so nearly every one would wait for that sequencer. Its followers therefore stay away for shunFor, and then return
// when it leads, so that all keep their share.
const shunFor = 10 * time.Second

type shunning struct {
	missed wire.View // the source's last view that made no slot
	// source is the first that was left for missing two in a row.
	source int
	since  time.Time // zero if there is none
}

// shuns takes the view of a slot and that of the one before, and reports whether it has changed the source.
func (f *Follower) shuns(before, view wire.View, now time.Time) bool {
	size, s := wire.View(f.cfg.Network.Sequencers().Size()), &f.shunned
	leader, turn := int(view%size), before+1+(wire.View(f.source)+size-(before+1)%size)%size
	switch {
	case f.Wide() && !f.Skips(f.Source()): // sequencers then do not lead in turn, and one skips itself only to leave
		return false
	case f.Skips(f.Source()) || (f.row > 0 && turn < view): // it says itself if blocks pass over it
		again := f.Skips(f.Source()) || s.missed+size == turn
		if s.missed = turn; !again {
			return false
		}
		if s.since.IsZero() {
			s.source, s.since = f.source, now
		}
		f.abandon()
	case !s.since.IsZero() && leader == s.source && !f.Skips(f.sequencer(leader)) && now.Sub(s.since).Abs() >= shunFor:
		f.leave()
		f.source, *s = leader, shunning{}
	default:
		return false
	}
	f.subscribe()
	return true
}
