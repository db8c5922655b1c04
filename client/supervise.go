package client

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	tick = 10 * time.Millisecond
	// leastSilence is how long a gateway with work may say nothing: over three of its heartbeats.
	leastSilence = 150 * time.Millisecond
	// reconnectAfter is the silence after which a connection is replaced, since TCP's own retries grow slow.
	reconnectAfter = 3 * time.Second
	pingEvery      = 200 * time.Millisecond

	leastPatience = 400 * time.Millisecond
	maxPatience   = 10 * time.Second
	// overloadedPatience is the least for a gateway that says it is overloaded, where slowness is no sign of a loss.
	overloadedPatience = 3 * time.Second

	// How long a gateway is avoided for making no progress, which doubles each time, and for a forgery.
	stallPenalty   = time.Second
	forgeryPenalty = time.Minute

	// Resends of overdue requests have a budget, so that a slow network does not get all its load twice: one a
	// tick, one for every ten answers, and at most maxResends at once.
	resendsPerAnswer = 0.1
	maxResends       = 256
)

// condition ranks gateways.
type condition int

const (
	down    condition = iota // not connected
	forged                   // it has lately failed verification
	silent                   // connected, but not heard from
	stalled                  // it has lately made no progress while others did
	sound
)

var errSilent = errors.New("the gateway is silent")

// health is what the client knows of a gateway.
type health struct {
	connected bool
	failure   error // why the last connection ended

	// quiet counts ticks, not time, so that a pause of this process is not taken for the gateway's.
	quiet     time.Duration
	isSilent  bool
	roundTrip time.Duration // smoothed
	leastTrip time.Duration // zero until measured
	trips     int           // how often it was
	hiccup    time.Duration // the longest recent silence that turned out to be nothing
	pinged    time.Duration

	progressed   time.Duration // when it last gave a verified outcome
	starvedSince time.Duration // when it was first given a submission after that, or zero
	suspected    time.Duration // since when others have done better, or zero
	stalls       int           // in a row
	stalledUntil time.Duration
	forgedUntil  time.Duration

	refusingUntil time.Duration // it has said that it is unavailable, and to come back then
}

func (h *health) condition(now time.Duration) condition {
	switch {
	case !h.connected:
		return down
	case now < h.forgedUntil:
		return forged
	case h.isSilent:
		return silent
	case now < h.stalledUntil:
		return stalled
	}
	return sound
}

func (l *link) silenceLimit() time.Duration {
	return leastSilence + 2*l.roundTrip + l.hiccup + l.c.options.Slack
}

// hear notes a message, which may answer a ping.
func (h *health) hear(pong, now time.Duration) {
	if h.isSilent && h.quiet < time.Second {
		h.hiccup = max(h.hiccup, h.quiet-leastSilence/2)
	}
	if pong > 0 && pong <= now {
		sample := min(now-pong, time.Second)
		h.leastTrip, h.trips = min(cmp.Or(h.leastTrip, sample), sample), h.trips+1
		if h.roundTrip == 0 {
			h.roundTrip = sample
		} else if !h.isSilent {
			h.roundTrip += (sample - h.roundTrip) / 8
		}
		h.hiccup -= h.hiccup / 8
	}
	h.connected, h.isSilent, h.quiet = true, false, 0
}

func (h *health) progress(now time.Duration) {
	h.progressed, h.starvedSince, h.suspected, h.stalls = now, 0, 0, 0
}

// patience is how long an attempt may take before it is overdue.
func (c *Client) patience(l *link) time.Duration {
	return min(max(leastPatience+8*max(l.roundTrip, c.span), 4*c.latency), maxPatience) + c.options.Slack
}

// supervise keeps the client's only clock. It sleeps while nothing is pending.
func (c *Client) supervise() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-c.ctx.Done():
			return
		}
		if c.step() {
			continue
		}
		ticker.Stop()
		select {
		case <-c.woken:
			ticker.Reset(tick)
		case <-c.ctx.Done():
			return
		}
	}
}

// step is one tick. It reports whether there is reason for another.
func (c *Client) step() (busy bool) {
	c.mu.Lock()
	defer c.unlock()
	now := c.now()
	c.resends = min(c.resends+1, maxResends)
	for _, l := range c.links() {
		busy = c.judgeSilence(l, now) || busy
		busy = l.throttles.step(now) || busy
		c.judgeProgress(l, now)
		if l.leastTrip > farBy && now-l.pinged > pingEvery { // it may only have been busy
			wake(l.woken)
		}
	}
	for _, l := range c.links() {
		if best, _ := c.choose(route{home: l}, 0, now); best != nil && best != l {
			c.leave(l, now)
		}
	}
	for _, r := range c.pending.overdue(now) {
		c.revisit(r, now)
	}
	return busy || c.pending.count > 0
}

// judgeSilence reports whether the gateway is expected to speak.
func (c *Client) judgeSilence(l *link, now time.Duration) bool {
	if !l.connected || (len(l.attempts)+len(l.calls) == 0 && !l.isSilent) {
		l.quiet = 0
		return false
	}
	if !l.handling.Load() {
		l.quiet += tick
	}
	l.isSilent = l.quiet > l.silenceLimit()
	if l.quiet > reconnectAfter+l.silenceLimit() {
		l.hangUp(errSilent)
	}
	if now-l.pinged > pingEvery {
		wake(l.woken)
	}
	return true
}

// judgeProgress finds a gateway that talks but gets nothing done. It takes another's progress meanwhile to show
// that the fault is not the network's, and some more time to rule out that the network has only just recovered.
func (c *Client) judgeProgress(l *link, now time.Duration) {
	patience := c.patience(l)
	if l.starvedSince == 0 || now-l.starvedSince < patience {
		return
	}
	outdone := func(other *link) bool { return other.progressed > l.starvedSince+patience/2 }
	switch {
	case l.suspected == 0 && slices.ContainsFunc(c.links(), outdone):
		l.suspected = now
	case l.suspected != 0 && now-l.suspected > l.silenceLimit():
		l.stalledUntil = now + stallPenalty<<min(l.stalls, maxDoublings/2)
		l.starvedSince, l.suspected = 0, 0
		l.stalls++
	}
}

// leave moves a gateway's requests to others, in the order in which they were sent.
func (c *Client) leave(l *link, now time.Duration) {
	for _, tag := range slices.Sorted(maps.Keys(l.attempts)) {
		c.move(l.attempts[tag], now)
	}
	for _, cancel := range l.calls {
		cancel()
	}
	l.starvedSince, l.suspected = 0, 0
}

// revisit handles a request whose due time has come. It leaves the request ended, or due later.
func (c *Client) revisit(r *request, now time.Duration) {
	switch {
	case now >= r.deadline:
		c.fail(r, newError(CodeTimeout, "no answer within %v", c.options.Timeout).after(firstBackoff))
	case r.link == nil:
		c.dispatch(r, now)
	case r.saved && now < r.began+c.resolution(r):
		c.reschedule(r, r.began+c.resolution(r))
	case c.resends < 1, r.link.throttles.holdFor(r) && now < r.began+overloadedPatience:
		c.reschedule(r, now+c.patience(r.link))
	default:
		c.resends--
		r.overdue++
		c.move(r, now)
	}
}

// resolution is how long an attempt that is saved may take: a submission is final within K + R slots.
func (c *Client) resolution(r *request) time.Duration {
	p := c.network.Params
	return time.Duration(p.Deadline+p.ReportAge)*p.SlotInterval() + c.patience(r.link)<<min(r.overdue, maxDoublings)
}
