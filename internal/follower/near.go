package follower

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// A follower moves to a sequencer that is under half as far as its own, by at least nearerBy. So those of one data
	// centre all count as near, and share their followers.
	nearerBy = 5 * time.Millisecond
	// The pause between looks for a nearer sequencer doubles with each move, in case the near ones are at fault.
	leastLookPause, mostLookPause = time.Second, 16 * time.Second
)

type nearness struct {
	reach     time.Duration // the round trip to a quorum of the sequencers, by which slots may be later
	lookedAt  time.Time
	lookPause time.Duration
}

// goesNearer leaves a far sequencer for a near one, which saves the way there for each slice and each report.
func (f *Follower) goesNearer(now time.Time) bool {
	if now.Sub(f.lookedAt).Abs() < max(f.lookPause, leastLookPause) {
		return false
	}
	sequencers, own := f.cfg.Network.Sequencers(), f.cfg.RoundTrip(f.Source())
	f.lookedAt, f.reach = now, f.cfg.Reach(sequencers)
	var nearer []int
	for i, id := range sequencers.Nodes {
		if trip := f.cfg.RoundTrip(id); trip > 0 && trip+nearerBy < own/2 {
			nearer = append(nearer, i)
		}
	}
	if len(nearer) == 0 {
		f.lookPause /= 2
		return false
	}
	f.cfg.Send(&wire.Unfollow{}, f.Source())
	f.source, f.lookPause = nearer[f.cfg.Rand().IntN(len(nearer))],
		min(2*max(f.lookPause, leastLookPause), mostLookPause)
	f.subscribe()
	return true
}
