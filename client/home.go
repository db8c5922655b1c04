package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// A light client keeps one stream, to its home, so a network has room for as many as all its gateways together. Streams to other
// gateways open when they are needed, and close soon after. A busy client keeps one to each, and gives each chain's traffic to that
// chain's usual gateway.
//
// The home is at first any near gateway. The first request settles it on that request's usual gateway. From then on it moves only
// when the client has had to turn to another.
//
// All of this runs with the dispatcher's mutex held, unless it takes it.

const (
	// A client is busy for busyFor after it has made busyRequests within a second.
	busyRequests, busyFor = 50, time.Minute
	// unusedFor is how long a light client's other streams stay open unused, at least.
	unusedFor = 500 * time.Millisecond
)

var errUnused = errors.New("the stream is not needed")

// usage counts requests, to tell whether the client is busy.
type usage struct {
	since, busyUntil time.Duration
	requests         int
	surveyed         bool // it has opened all streams once, to find the near gateways
}

// changeFleet replaces the fleet with an edited copy, and opens the streams that it is to keep.
func (d *dispatcher) changeFleet(edit func(*fleet)) {
	f := *d.fleet()
	if edit(&f); !slices.Contains(f.links, f.home.home) {
		f.leaveHome()
	}
	d.current.Store(&f)
	for _, l := range f.links {
		if f.keeps(l) {
			l.open()
		}
	}
}

func (f *fleet) leaveHome() {
	f.home, f.settled = route{home: f.usual()[rand.N(len(f.usual()))], step: rand.N(1 << 16)}, false
}

func (f *fleet) keeps(l *link) bool { return f.busy || l == f.home.home }

// noteRequest follows the start of a submission or a read.
func (d *dispatcher) noteRequest(r *request, now time.Duration) {
	u := &d.usage
	if now-u.since > time.Second {
		u.since, u.requests = now, 0
	}
	if u.requests++; u.requests == busyRequests {
		if u.busyUntil = now + busyFor; !d.fleet().busy {
			d.changeFleet(func(f *fleet) { f.busy = true })
		}
	}
	if !r.placed && !d.fleet().settled {
		d.changeFleet(func(f *fleet) { f.home, f.settled = r.route, true })
	}
}

// routeForWatch spreads the watchers that have a filter over all gateways, since they cost only their connections.
func (d *dispatcher) routeForWatch(chain ChainID, filtered bool) route {
	d.lock()
	defer d.unlock()
	r := d.fleet().home
	if !filtered {
		r = d.fleet().routeFor(chain, 0)
	}
	if !d.fleet().settled {
		d.changeFleet(func(f *fleet) { f.home, f.settled = r, true })
	}
	return r
}

// use precedes any work for a gateway, which takes the place of a home that fails.
func (d *dispatcher) use(l *link, now time.Duration) {
	l.open()
	if home := d.fleet().home.home; home.condition(now) < sound || now < home.refusingUntil {
		d.moveHome(l)
	}
}

func (d *dispatcher) moveHome(l *link) {
	if f := d.fleet(); !f.busy && f.home.home != l {
		d.changeFleet(func(f *fleet) { f.home.home = l })
	}
}

// survey has all gateways measured, once the first has turned out not to be next door.
func (d *dispatcher) survey(first *link) {
	if first.far() && !d.usage.surveyed {
		d.usage.surveyed = true
		for _, l := range d.fleet().links {
			l.open()
		}
	}
}

// closeIfUnused reports whether a stream is to be closed, because it has had no work since the last call.
func (d *dispatcher) closeIfUnused(l *link) bool {
	now := d.lock()
	defer d.unlock()
	if d.fleet().busy && now > d.usage.busyUntil && !d.options.AllGateways {
		d.changeFleet(func(f *fleet) { f.busy = false })
	}
	working := len(l.attempts)+len(l.earlier)+len(l.outrun)+len(l.calls)+len(l.subscriptions) > 0 || l.trips < farTrips
	if !l.used && !working && !d.fleet().keeps(l) {
		l.rest()
	}
	l.used = working
	return l.resting
}

// giveUpOn lets a link that has failed rest, as if it had never been tried, if the client has a stream to its home.
func (d *dispatcher) giveUpOn(l *link) {
	d.lock()
	defer d.unlock()
	if f := d.fleet(); l.resting || (!f.keeps(l) && f.home.home.socket.Load() != nil) { // it may have failed as it was being closed
		l.rest()
	}
}

// open ends the link's rest.
func (l *link) open() {
	if l.used = true; l.resting {
		l.resting = false
		close(l.wanted)
	}
}

func (l *link) rest() {
	l.resting, l.wanted = true, make(chan struct{})
	l.connected, l.isSilent, l.probed, l.opening = true, false, false, 0
}
