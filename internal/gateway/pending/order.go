package pending

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/batching"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain aborts a call that reaches the log after a later one of its sender. To cause no such abort, a gateway saves a
// sender's flights on one chain in the order in which it admitted them. The log keeps the order within each of the batcher's
// lanes, and no other. So a flight enters a batch only once its senders' earlier ones are saved, or are in its lane and sure
// to be valid. Until then it is parked.

// order links each sender's unsaved flights through their legs. It has the newest of each, by admission.Claim.Sender.
type order map[uint64]*flight

// add puts a flight behind its senders' others.
func (o order) add(f *flight) {
	f.inOrder = true
	for i, claim := range f.claims {
		l := &f.legs[i]
		if l.before = o[claim.Sender()]; l.before != nil {
			l.before.legOn(l.chain).after = f
		}
		o[claim.Sender()] = f
	}
}

// remove does nothing to a flight that is not in the order.
func (o order) remove(f *flight) {
	if !f.inOrder {
		return
	}
	f.inOrder, f.lastLarge = false, nil
	for i, claim := range f.claims {
		l := &f.legs[i]
		if l.before != nil {
			l.before.legOn(l.chain).after = l.after
		}
		switch {
		case l.after != nil:
			l.after.legOn(l.chain).before = l.before
		case l.before != nil:
			o[claim.Sender()] = l.before
		default:
			delete(o, claim.Sender())
		}
		l.before, l.after = nil, nil
	}
}

// takePlace puts an admitted flight in the order. One that is dated far ahead would hold up its senders' later ones, so it is left
// out, unless it has a signed position. Both the log and the gateway's clock must say so, since the newest slot may be an old one.
func (t *Table) takePlace(f *flight, now time.Time) {
	v := t.cfg.View
	hasPosition := slices.ContainsFunc(f.Legs, func(l wire.RawLeg) bool { return l.Lane != 0 })
	if !hasPosition && f.validFrom > v.Header.Time.Add(now.Sub(v.Arrived)+mostHoldUp) {
		if f.validFrom.Std().After(now.Add(mostHoldUp)) {
			return
		}
		f.doubted = true
	}
	t.order.add(f)
}

// reviewPlace takes a doubted flight out of the order if a slot that is much later than the log's end still finds it not
// valid. Then the gateway's clock is ahead of the log. Only a barrier shows that end: a slot that comes late may be an old one.
func (t *Table) reviewPlace(f *flight) {
	switch v := t.cfg.View; {
	case f.validFrom <= v.Header.Time:
	case f.doubted:
		f.doubted = false
		t.cfg.Log.Barrier(func(passed bool) {
			if f.doubted = !passed; passed {
				f.keptUntil = v.Header.Time.Add(mostHoldUp / 2)
			}
		})
	case f.keptUntil != 0 && v.Header.Time >= f.keptUntil:
		t.order.remove(f)
	}
}

// chooseLane gives a flight its lane, and reports whether it would pass none of its senders' earlier ones there. A small
// one follows an unsaved large one into that lane, so a sender who mixes sizes does not wait for each in turn.
func (t *Table) chooseLane(f *flight) bool {
	f.lastLarge = nil
	for i := range f.legs {
		if before := f.legs[i].before; before != nil && before.lastLarge != nil && before.lastLarge.inOrder {
			f.lastLarge = before.lastLarge
		}
	}
	if f.Size > batching.LargeBytes {
		f.lastLarge = f
	}
	f.FollowsLarge = f.lastLarge != nil
	for i := range f.legs {
		before := f.legs[i].before
		if before != nil && (before.state != batched || before.FollowsLarge != f.FollowsLarge || before.validFrom > t.cfg.View.Header.Time) {
			return false
		}
	}
	return true
}
