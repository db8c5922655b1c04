package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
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
	// rival is a source that was left for a short silence, or a near one for any, and is still subscribed to. Mostly it
	// is the whole log that has paused, and then the rival has the next slot first.
	rival *rival
}

type rival struct {
	source   int
	leastAge time.Duration
	pace     wire.Pace
}

func (f *Follower) sequencer(index int) wire.NodeID { return f.cfg.Network.Sequencers().Nodes[index] }

// hedge moves on from a silent source, but keeps a near one as a rival.
func (f *Follower) hedge() {
	if trip := f.cfg.RoundTrip(f.Source()); f.rival == nil && trip > 0 && trip+nearerBy < f.reach/2 {
		f.rival = &rival{f.source, f.leastAge, f.pace}
	}
	f.move()
}

// settleRivalry stays with the rival if it has brought the next slice, and leaves it otherwise.
func (f *Follower) settleRivalry(first wire.NodeID) {
	r := f.rival
	switch f.rival = nil; {
	case r == nil || r.source == f.source:
	case first == f.sequencer(r.source):
		f.leave()
		delete(f.left, r.source)
		f.source, f.leastAge, f.pace = r.source, r.leastAge, r.pace
		f.renew(false)
	default:
		f.cfg.Send(&wire.Unfollow{}, f.sequencer(r.source))
	}
}

func (f *Follower) leave() {
	if f.rival == nil || f.rival.source != f.source {
		f.cfg.Send(&wire.Unfollow{}, f.Source())
	}
}

// Reach is the round trip to a quorum of the sequencers, as last measured.
func (f *Follower) Reach() time.Duration { return f.reach }

// Wide reports whether that is more than a slot interval, so that a hop saved is worth some messages.
func (f *Follower) Wide() bool { return f.reach > f.cfg.Network.Params.SlotInterval() }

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
		nearer = f.betterInZone(now)
	}
	if len(nearer) == 0 {
		f.lookPause /= 2
		return false
	}
	f.leave()
	f.left[f.source] = now // or its neighbours would call it back
	f.source, f.lookPause = nearer[f.cfg.Rand().IntN(len(nearer))],
		min(2*max(f.lookPause, leastLookPause), mostLookPause)
	f.subscribe()
	return true
}

// betterInZone lists the sequencers of the follower's zone if its source is in another, since bytes between zones cost money. They
// must have voted for the last slot, and not have been left lately.
func (f *Follower) betterInZone(now time.Time) (better []int) {
	if theirs := f.cfg.ZoneOf; f.cfg.Zone != "" && !f.Wide() && theirs(f.Source()) != f.cfg.Zone {
		for i, id := range f.cfg.Network.Sequencers().Nodes {
			if theirs(id) == f.cfg.Zone && f.voters.Has(id.Index) && !f.Skips(id) && now.Sub(f.left[i]).Abs() >= shunFor {
				better = append(better, i)
			}
		}
	}
	return better
}
