package client

import (
	"time"

	"harborline.example/harborline/internal/api/frame"
)

// A machine that has lost its processors for a moment is likely to lose them again. So a busy client leaves a gateway that has missed
// a few heartbeats, and stays away for a while. That costs nothing while machines are calm. When many gateways stutter, or some are
// overloaded, the others have no room to spare, and none is left.

const (
	// A gateway stutters if it is silent for stutterAfter beyond its heartbeat and two round trips.
	stutterAfter = 20 * time.Millisecond
	stutterFor   = 5 * time.Second
	// A client leaves one gateway for that, or one in stutterOneIn.
	stutterOneIn = 4
	// More than mostMoved requests at one gateway are a backlog, which another would not get through sooner.
	mostMoved = 4096
)

// judgeStutter is one check of all gateways. It runs with mu held.
func (d *dispatcher) judgeStutter(now time.Duration) {
	f := d.fleet()
	stuttering, room := 0, f.busy
	for _, l := range f.links {
		if l.leastOpen = min(l.leastOpen, len(l.attempts)); l.quiet <= checkEvery {
			l.leastOpen = len(l.attempts)
		}
		// Half of those may not have reached the gateway.
		if l.quiet > frame.Heartbeat(l.leastOpen/2)+stutterAfter+2*l.leastTrip+l.slack && l.socket.Load() != nil {
			l.stuttersUntil = now + stutterFor
		}
		if now < l.stuttersUntil || !l.connected {
			stuttering++
		}
		room = room && len(l.attempts) <= mostMoved && (l.pauses.until == 0 || now > l.pauses.until+stutterFor)
	}
	for _, l := range f.links {
		if l.leftUntil = 0; room && stuttering <= max(len(f.usual())/stutterOneIn, min(len(f.usual())-1, 1)) {
			l.leftUntil = l.stuttersUntil
		}
	}
}
