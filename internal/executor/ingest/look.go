package ingest

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
)

// A look must be worth twice what it costs, which with cold caches is about 100 µs.
const leastWorth = 200 * time.Microsecond

// look is a turn between two beats' slots, in which the small pushes are read and checked.
//
// All executors get a slot at one moment, and then queue for the processors that they share. Checks are over half of that work.
// Their pushes have been here for about half a beat by then, while the machine was nearly idle. To be woken by each push would take
// a wakeup for each gateway, and part the signatures. A look takes one, however many gateways push.
type look struct {
	at    time.Time     // or zero
	worth time.Duration // the last slot's checks that nothing else would have made ahead
}

// ExpectBatches says that a slot with batches has come, and that the next is likely a beat from now.
func (in *Inbox) ExpectBatches(beat time.Duration) {
	in.look = look{at: in.cfg.Now().Add(beat * 5 / 8)}
}

// lookForPushes returns when it is due. A machine with time to spare has no queue to shorten.
func (in *Inbox) lookForPushes(now time.Time, mode Mode) (deadline time.Time) {
	switch l := &in.look; {
	case mode != Eager || l.worth < leastWorth || l.at.IsZero() || in.cfg.Spare():
		return time.Time{}
	case !timing.Due(l.at, now):
		return l.at
	}
	for _, p := range in.pushes.small {
		if p.body != nil && !p.body.started && len(in.queue) < backlogSlots && in.checker.hasRoomAhead() {
			in.checker.add(p.body)
		}
	}
	in.look, in.pushes.small = look{}, in.pushes.small[:0]
	return time.Time{}
}
