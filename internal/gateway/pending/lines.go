package pending

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/protocol/wire"
)

// A client that keeps its senders' submissions in lines names those that each follows. A flight enters a batch only behind
// all that it follows, and is sent back otherwise. So no gateway has a call overtaken, however late or often it gets a line.
//
// Such a client is also told of a submission that waits in a queue, or for a search of the log. That would seem lost, and be sent through a second gateway.

// Line is what such a client says of a submission.
type Line struct {
	// Follows has the tags of the session's submissions that it must not pass. None of them may have been used twice.
	Follows []uint64
}

// inLine is a flight's part in its client's lines.
type inLine struct {
	follows []*flight // until it enters a batch, or has had its turn and is expired
	joined  *flight   // the copy that has taken it over
	left    bool      // its last watcher was such a client, and has gone
	heldUp  []*flight // are sent back once it is saved or has ended. If that were sooner, they would only come again
}

// mostHeldUp is above what the lines of one submission put behind it.
const mostHeldUp = 2 * wire.MaxLegs

// lostFlight stands for any that has ended unsaved.
var lostFlight = &flight{over: true}

// follow finds the flights with some tags. One that is neither open nor lost has been saved.
func (s *Session) follow(f *flight, tags []uint64) {
	f.follows = f.inline.follows[:0]
	for _, tag := range tags {
		if w, open := s.open[tag]; open {
			f.follows = append(f.follows, w.flight)
		} else if s.table.lostTags.has(s.losses, tag) {
			f.follows = append(f.follows, lostFlight)
		}
	}
}

func (f *flight) followNone() { f.follows, f.inline.follows[0] = nil, nil }

// obstacle returns a flight that f follows and would pass, or nil. One that has ended is preferred.
func (t *Table) obstacle(f *flight) (found *flight) {
	for _, ahead := range f.follows {
		for ahead.joined != nil {
			ahead = ahead.joined
		}
		switch {
		case ahead.place.Slot != 0:
		case ahead.over:
			return ahead
		case ahead.state.unsaved() && ahead.claims[0].Caller() == f.claims[0].Caller(): // order.go keeps f behind it
		case ahead.expiry != 0 && t.expired(ahead) && len(ahead.follows) == 0:
		default:
			found = ahead
		}
	}
	return found
}

// lostTurn sends a flight back if one that it follows has ended unsaved, and reports that. It must be in no batch.
// So it does with one that its client has left while it waited: later calls may have gone through another gateway.
func (t *Table) lostTurn(f *flight) bool {
	ahead := t.obstacle(f)
	if (ahead == nil || !ahead.over) && (!f.left || len(f.watchers) > 0) {
		return false
	}
	t.sendBack(f)
	return true
}

// forsaken reports whether a flight's client has left it, and no later one of its senders would be ordered without it.
func (f *flight) forsaken() bool {
	if !f.left || len(f.watchers) > 0 {
		return false
	}
	for i := range f.legs {
		if next := f.legs[i].after; next != nil && !slices.Contains(next.follows, f) {
			return false
		}
	}
	return true
}

// hasTurn reports whether a flight that is in no batch may go on toward one. If not, it has been dealt with.
func (t *Table) hasTurn(f *flight) bool {
	switch ahead := t.obstacle(f); {
	case f.forsaken():
		t.sendBack(f)
	case ahead == nil:
		return true
	case ahead.over || len(ahead.heldUp) >= mostHeldUp || f.state == parked: // copies could join that one
		t.sendBack(f)
	default:
		t.makePassive(f)
		ahead.heldUp = append(ahead.heldUp, f)
	}
	return false
}

func (t *Table) sendBack(f *flight) {
	t.unbatch(f)
	t.tell(f, &update.Update{Stage: update.OutOfTurn})
}

// leaveLine is for a flight that is saved, or has ended.
func (t *Table) leaveLine(f *flight) {
	t.outOfTurn, f.heldUp = append(t.outOfTurn, f.heldUp...), nil
	f.followNone()
}

// sendBackHeld ends the flights that are held up no longer. Each may add more.
func (t *Table) sendBackHeld() {
	for i := 0; i < len(t.outOfTurn); i++ {
		if f := t.outOfTurn[i]; !f.over {
			t.sendBack(f)
		}
	}
	t.outOfTurn = nil
}

// longWait is a flight that began to wait at some time.
type longWait struct {
	flight *flight
	since  time.Time
}

// tellWaits tells of the flights that have waited for long.
func (t *Table) tellWaits(now time.Time) {
	for len(t.longWaits) > 0 && now.Sub(t.longWaits[0].since).Abs() >= tellWaitAfter {
		f := t.longWaits[0].flight
		t.longWaits[0], t.longWaits = longWait{}, t.longWaits[1:]
		for _, w := range f.watchers {
			if w.inLine && (f.state == queued || (f.merelyAsked() && !f.over)) {
				w.tell(f, &update.Update{Stage: update.Waiting})
			}
		}
	}
}
