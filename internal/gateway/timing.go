package gateway

import (
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// delay is a moving average of how long something takes.
type delay struct {
	mean time.Duration
	// least is what the distance alone takes. It stands in for the mean until that has been learnt.
	least time.Duration
}

// gatherFor is how long a request waits for others to share a message with.
const gatherFor = time.Millisecond

// longestDelay caps each sample: an outage is no measure of a link, and must not slow the recovery from it.
const longestDelay = 400 * time.Millisecond

func (d *delay) observe(took time.Duration) { d.mean += (min(took, longestDelay) - d.mean) / 8 }

// observeUnlessOutage is for work that piles up during an outage, and so would give many capped samples at its end.
func (d *delay) observeUnlessOutage(took time.Duration) {
	if took < longestDelay {
		d.observe(took)
	}
}

// patience is how long to wait before trying again, after so many tries: twice the mean and at least least,
// doubling up to most. It never falls below twice the mean, however slow the links are.
func (d *delay) patience(tries int, least, most time.Duration) time.Duration {
	first := max(2*d.mean, 2*d.least, least)
	return max(min(first<<min(tries, 8), most), first)
}

// noteDistance tells each delay, and each chain's lag, how many round trips it has in it.
func (g *Gateway) noteDistance() {
	trip := g.follower.Reach()
	g.batcher.toCertify.least, g.batcher.toOrder.least, g.flights.toFinal.least = trip, 3*trip/2, 3*trip
	transit := min(wire.Slot(2*trip/g.net.Params.SlotInterval()), g.net.Params.ReportAge/4)
	for i := range g.admitter.chains {
		g.admitter.chains[i].Transit = transit
	}
}

// alarm is a timer that is set at most once at a time.
type alarm struct {
	env   node.Env
	event func()
	timer node.Timer
}

func (a *alarm) isSet() bool { return a.timer != nil }

// set schedules the event, unless it is scheduled already.
func (a *alarm) set(d time.Duration) {
	if a.timer == nil {
		a.timer = a.env.After(d, a.ring)
	}
}

// ring runs the event now, in place of any scheduled run.
func (a *alarm) ring() {
	if a.timer != nil {
		a.timer.Cancel()
		a.timer = nil
	}
	a.event()
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
