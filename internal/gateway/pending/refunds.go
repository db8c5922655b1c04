package pending

import (
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/wire"
)

// Until its chain has answered, any leg in a batch may be a stranger's copy, whose charge will be given back. So a flight that finds its pass
// used up waits for those answers before it is refused. No more wait than the refunds would make room for, so a pass that is overdrawn builds no queue.

// refunds has the passes with such legs.
type refunds map[pass.Count]prospect

// prospect sums one pass's legs that await their chain's word, and those that wait for them.
type prospect struct{ open, waiting pass.Sum }

// add counts charges so many more times as open, and as waiting.
func (r refunds) add(charges []pass.Charge, open, waiting int) {
	for i := range charges {
		c := &charges[i]
		p := r[c.Count()]
		if p = (prospect{p.open.With(c, open), p.waiting.With(c, waiting)}); p != (prospect{}) {
			r[c.Count()] = p
		} else {
			delete(r, c.Count())
		}
	}
}

// begin takes a flight that enters its first batch. One that is parked does not count, since it may be behind the one that waits.
func (r refunds) begin(f *flight) {
	if f.passes.counted = !f.over; f.passes.counted {
		r.add(f.passes.open, 1, 0)
	}
}

func (r refunds) wait(p *passes) {
	p.waits = true
	r.add(p.charges, 0, 1)
}

func (r refunds) stopWaiting(p *passes) {
	if p.awaitsRefund() {
		p.waits = false
		r.add(p.charges, 0, -1)
	}
}

// forget takes the passes of a flight that ends. What is still open stays charged.
func (r refunds) forget(p *passes) {
	if p != nil && p.counted {
		p.counted = false
		r.add(p.open, -1, 0)
	}
}

func (p *passes) awaitsRefund() bool { return p != nil && p.waits }

// mayAwaitRefund reports whether each pass would have room after the refunds that are possible. A newcomer comes after those that wait.
func (t *Table) mayAwaitRefund(charges []pass.Charge, newcomer bool, now wire.Time) bool {
	for i := range charges {
		p := t.refunds[charges[i].Count()]
		if !newcomer {
			p.waiting = pass.Sum{}
		}
		if !t.meter.WouldFit(&charges[i], p.open, p.waiting, now) {
			return false
		}
	}
	return true
}
