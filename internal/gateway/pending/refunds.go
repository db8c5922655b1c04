package pending

import (
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/wire"
)

// Until its chain has answered, any leg in a batch may be a stranger's copy, whose charge will be given back. So a flight that finds its pass
// used up waits for those answers before it is refused. No more wait than there are such legs, so a pass that is overdrawn builds no queue.

// refunds has the passes with such legs.
type refunds map[pass.Count]prospect

// prospect counts one pass's legs that await their chain's word, and those that wait for them.
type prospect struct{ open, waiting int }

func (d refunds) add(charges []pass.Charge, by prospect) {
	for i := range charges {
		count := charges[i].Count()
		if sum := (prospect{d[count].open + by.open, d[count].waiting + by.waiting}); sum != (prospect{}) {
			d[count] = sum
		} else {
			delete(d, count)
		}
	}
}

// begin takes a flight that enters its first batch. One that is parked does not count, since it may be behind the one that waits.
func (d refunds) begin(f *flight) {
	if f.passes.counted = !f.over; f.passes.counted {
		d.add(f.passes.open, prospect{open: 1})
	}
}

func (d refunds) wait(p *passes) {
	p.waits = true
	d.add(p.charges, prospect{waiting: 1})
}

func (d refunds) stopWaiting(p *passes) {
	if p.awaitsRefund() {
		p.waits = false
		d.add(p.charges, prospect{waiting: -1})
	}
}

// forget takes the passes of a flight that ends. What is still open stays charged.
func (d refunds) forget(p *passes) {
	if p != nil && p.counted {
		p.counted = false
		d.add(p.open, prospect{open: -1})
	}
}

func (p *passes) awaitsRefund() bool { return p != nil && p.waits }

// mayAwaitRefund reports whether each pass has room, or may get some back.
func (t *Table) mayAwaitRefund(charges []pass.Charge, now wire.Time) bool {
	for i := range charges {
		if d := t.refunds[charges[i].Count()]; d.waiting >= d.open && t.meter.Refusal(charges[i:i+1], now) != nil {
			return false
		}
	}
	return true
}
