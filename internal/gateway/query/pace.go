package query

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/wire"
)

const (
	// lead is how long before the next slot's earliest arrival the questions about it leave.
	lead = 2 * time.Millisecond
	// A slot that takes longer than the best raises that by one part in transitRise of the difference, so about a tenth
	// of all slots come sooner than expected. A difference of over clockJump is taken at once.
	transitRise, clockJump = 32, time.Second
)

// pace says when waiting reads leave, along with a round of the barrier. That happens once a slot, so that any number
// of them share the cost.
//
// While slots keep coming, reads are asked ahead: about the next slot, just before it arrives, and without waking the
// executors. These find the questions when the slot wakes them, and answer under the signature that they make for it
// anyway. A read that comes after a silence leaves at once.
type pace struct {
	view *view.View

	last    time.Time // when reads last left
	covered wire.Slot // the slot that they asked about
	missed  bool      // the newest slot came before the reads that waited for it had left

	arrived  time.Time
	flowing  bool          // the last two slots came at the busy pace
	transit  time.Duration // from a slot's time to its arrival, at its best; the clocks' difference is in it
	proposed [2]wire.Time  // when the last two blocks were, as far as their leaders have said
	expected time.Time     // the earliest that the next slot is likely to come
}

// slot is told of each slot, and whether anything waits to leave.
func (p *pace) slot(waiting bool) {
	v := p.view
	p.flowing = v.Arrived.Sub(p.arrived) < 3*v.Interval && !v.Wide
	p.arrived = v.Arrived
	p.missed = waiting && p.covered < v.Header.Slot

	took := v.Arrived.Sub(v.Header.Time.Std())
	if excess := took - p.transit; excess < 0 || excess > clockJump {
		p.transit = took
	} else {
		p.transit += min(excess, v.Interval) / transitRise
	}
	p.expect()
}

// clock takes a leader's word that it has proposed a block. A lie costs only some wakeups, or part of a slot.
func (p *pace) clock(proposed wire.Time) {
	p.proposed = [2]wire.Time{p.proposed[1], proposed}
	p.expect()
}

// expect goes by the next block's proposal if that is known, and otherwise by the usual interval.
func (p *pace) expect() {
	v := p.view
	gap := v.Interval
	for _, proposed := range slices.Backward(p.proposed[:]) {
		if after := proposed.Std().Sub(v.Header.Time.Std()); after > v.Interval/2 {
			gap = min(after, 2*v.Interval)
		}
	}
	p.expected = v.Arrived.Add(gap + p.transit - v.Arrived.Sub(v.Header.Time.Std()))
}

// late is when reads that were asked ahead stop waiting for the next slot.
func (p *pace) late() time.Time {
	if p.expected.Before(p.arrived) { // slots are coming late, and the next may be as late as this one
		return p.arrived.Add(p.view.Interval)
	}
	return p.expected.Add(p.view.Interval / 2)
}

// next returns when waiting reads should leave, and whether they are then asked ahead.
func (p *pace) next(now time.Time) (at time.Time, ahead bool) {
	switch since := now.Sub(p.last); {
	case p.missed || since < 0 || since >= 2*p.view.Interval:
		return now, false
	case !p.flowing || !now.Before(p.late()):
		return p.last.Add(p.view.Interval), false
	case p.covered > p.view.Header.Slot:
		return p.late(), false
	default:
		return p.expected.Add(-lead), true
	}
}

func (p *pace) sent(now time.Time, ahead bool) {
	p.last, p.missed = now, false
	if p.covered = p.view.Header.Slot; ahead {
		p.covered++
	}
}
