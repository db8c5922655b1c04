package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// request is a submission or a read, from its start to its last callback. It has at most one attempt at a time.
type request struct {
	submission *Submission // or else read
	watch      Watch
	read       *read
	size       int
	route

	attempt
	rank      int  // of the gateway that it is at, or should try next
	exposed   bool // an earlier attempt may be ordered
	finished  bool
	overdue   int // attempts that were given up as too slow
	forgeries int // answers that failed verification
	refusals  int
	unknowns  int           // answers that its outcome is unknown
	retryEnd  time.Duration // zero before the first refusal
	deadline  time.Duration
	heldBack  *spell // in which it waits to retry
	entry

	// What it ended with.
	outcome  *Outcome
	snapshot *Snapshot
	err      error

	// telling orders the callbacks, since two gateways' answers may be handled at once.
	telling            sync.Mutex
	toldSaved, toldEnd bool
	toldLegs           uint8 // a bit for each leg
}

// attempt is a request's stay at one gateway. It is zero while the request waits to be retried.
type attempt struct {
	link  *link
	tag   uint64
	began time.Duration
	known uint32 // how many amendments the registry had then
	sent  bool   // its bytes may have left this process
	saved bool   // says the gateway
	// stopReading is set while the log is read to verify its answer.
	stopReading context.CancelFunc
}

// admit starts a request. It never ends one, so that no callback runs on the caller's goroutine.
func (c *Client) admit(r *request) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return errClosed()
	}
	if c.pending.count >= c.options.MaxPending || c.pendingBytes+r.size > c.options.MaxPendingBytes {
		return refused(CodeBufferFull, "too many submissions and reads are pending").after(firstBackoff)
	}
	now := c.now()
	if c.pending.count == 0 {
		wake(c.woken)
	}
	due := now
	r.deadline = now + c.options.Timeout
	if l, rank := c.choose(r.route, 0, now); l != nil {
		switch t := l.throttles.stopping(r); {
		case t == nil:
			r.link, r.rank = l, rank
			due = c.attach(r, now)
		case c.mayWait(t, now) && c.holdBack(r, &t.refusal, now):
			due, r.retryEnd, r.refusals = now+backoff(0, t.refusal.RetryAfter), now+c.options.RetryFor, 1
		default:
			return new(t.refusal)
		}
	}
	c.pendingBytes += r.size
	c.pending.add(r, min(due, r.deadline))
	return nil
}

// The methods below are called with mu held.

func (c *Client) reschedule(r *request, due time.Duration) {
	c.pending.remove(r)
	c.pending.add(r, min(due, r.deadline))
}

// attach begins an attempt at r.link, and returns when it will be overdue.
func (c *Client) attach(r *request, now time.Duration) time.Duration {
	c.lastTag++
	r.tag, r.began, r.known = c.lastTag, now, c.network.Registry().Changes
	r.link.add(r)
	return now + c.patience(r.link)<<min(r.overdue, maxDoublings)
}

// dispatch begins a new attempt at the best gateway from r.rank on.
func (c *Client) dispatch(r *request, now time.Duration) {
	r.stopHolding()
	if r.link, r.rank = c.choose(r.route, r.rank, now); r.link == nil {
		c.retry(r, unreachable(r.home.failure), now)
		return
	}
	c.reschedule(r, c.attach(r, now))
}

// release ends an attempt that its gateway has answered.
func (r *request) release() {
	if r.stopReading != nil {
		r.stopReading()
	}
	r.link.remove(r)
	r.attempt = attempt{}
}

// abandon ends an attempt that has no answer, if there is one.
func (r *request) abandon() {
	if r.link == nil {
		return
	}
	if r.sent {
		r.exposed = r.submission != nil
		r.link.cancel(r.tag)
	}
	r.release()
}

// move resends a request through the next gateway.
func (c *Client) move(r *request, now time.Duration) {
	r.abandon()
	r.rank++
	c.dispatch(r, now)
}

// refuse handles a gateway's refusal of r's attempt.
func (c *Client) refuse(r *request, e *Error, now time.Duration) {
	l := r.link
	if r.release(); l.submissions == 0 {
		l.starvedSince = 0
	}
	if e.Code == CodeOverloaded && e.Retryable {
		chain, _ := c.network.ChainNamed(e.Chain) // zero stands for none
		l.throttles.overloaded(r, chain, e, now)
	}
	if e.Code == CodeNotYetValid && e.Retryable && r.submission != nil && now+e.RetryAfter < r.deadline {
		// This machine's clock may be ahead. The submission waits for its time, and later ones allow for the lead.
		noteLogTime(c.network, r.submission.body.Header.NotBefore.Add(-e.RetryAfter))
		r.rank++ // the gateway's clock may be the wrong one
		c.reschedule(r, now+min(e.RetryAfter, maxBackoff))
		return
	}
	if e.Code == CodeOutcomeUnknown {
		r.exposed = true
		if r.unknowns++; r.unknowns < len(c.links()) { // another gateway may have a proof
			c.move(r, now)
		} else {
			c.fail(r, e)
		}
		return
	}
	if e.ofGateway() {
		l.refusingUntil = now + e.RetryAfter
		willing := func(other *link) bool { return other.connected && now >= other.refusingUntil }
		if r.rank++; r.refusals < len(c.links())-1 && slices.ContainsFunc(c.links(), willing) {
			r.refusals++
			c.dispatch(r, now)
			return
		}
	}
	if !r.exposed && !c.holdBack(r, e, now) {
		c.fail(r, e)
		return
	}
	c.retry(r, e, now)
}

// retry schedules another attempt after a refusal, or ends the request with it.
func (c *Client) retry(r *request, e *Error, now time.Duration) {
	if r.retryEnd == 0 {
		r.retryEnd = now + c.options.RetryFor
	}
	if !e.Retryable || (!r.exposed && now+e.RetryAfter > r.retryEnd) {
		c.fail(r, e)
		return
	}
	c.reschedule(r, now+backoff(r.refusals, e.RetryAfter))
	r.refusals++
}

// fail ends a request with an error, which says whether any of its attempts may be ordered.
func (c *Client) fail(r *request, e *Error) {
	r.abandon()
	if e.Refused, e.Declined = false, false; r.submission != nil && !r.exposed {
		r.submission.markTurnedAway(e)
	}
	c.finish(r, e)
}

func (c *Client) finish(r *request, err error) {
	r.abandon()
	r.finished, r.err = true, err
	c.pendingBytes -= r.size
	c.pending.remove(r)
	r.stopHolding()
	c.ended = append(c.ended, r)
}

// The methods below are called without mu.

func (r *request) tellSaved(place Place) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Saved != nil && !r.toldSaved && !r.toldEnd && r.toldLegs == 0 {
		r.toldSaved = true
		r.watch.Saved(place)
	}
}

func (r *request) tellProvisional(leg int, p Provisional) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Provisional != nil && r.toldLegs&(1<<leg) == 0 && !r.toldEnd {
		r.toldLegs |= 1 << leg
		r.watch.Provisional(p)
	}
}

func (r *request) tellEnd() {
	// Outcomes prove it even if no gateway said so, but one chain alone can name any place.
	if o := r.outcome; o != nil && len(o.Legs) == len(r.submission.body.Legs) &&
		!slices.ContainsFunc(o.Legs, func(leg LegOutcome) bool { return leg.Place != o.Place }) {
		r.tellSaved(o.Place)
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	r.toldEnd = true
	if r.read != nil {
		r.read.done(r.snapshot, r.err)
	} else if r.watch.Final != nil {
		r.watch.Final(r.outcome, r.err)
	}
}
