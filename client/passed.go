package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// A later call can get ahead of a request that a failed gateway may have ordered. If that gateway has not, a copy would only abort as
// overtaken, and use up the id. So the client looks the id up first. One that is not in the log behind a saved call that keeps it out
// can no longer commit, and ends with its refusal. It is not declined unless the failed gateway has refused it too.
//
// The dispatcher's methods run with its mutex held, unless they take it.

// maxInquiries bounds those that are made at once.
const maxInquiries = 32

// passing is what a request knows of the later calls that have gone ahead of it.
type passing struct {
	passedOn ChainID // zero until there is one whose position keeps it out
	keptOut  bool    // one of them is saved
	gaveWay  *Error  // the refusal for which it let them go, if any
	mayGo    bool    // its last inquiry allows one attempt
	// stopInquiry is set while its id is looked up.
	stopInquiry context.CancelFunc
}

// setAside takes a request that may be ordered out of its queues.
func (d *dispatcher) setAside(r *request, now time.Duration) {
	d.leaveQueues(r, now)
	d.book.SetAside(r.call)
}

// rejoin returns it to them, once they are empty.
func (d *dispatcher) rejoin(r *request) {
	d.book.Rejoin(r.call)
	r.takeNumber()
	for _, q := range r.queues {
		q.sent++
	}
}

// notePassed tells the earlier requests of a line that the one at a spot is saved.
func (d *dispatcher) notePassed(saved *spot, now time.Duration) {
	tell := func(s *spot) {
		if r := requestOf(s); !r.keptOut && saved.KeepsOut(s) {
			if r.passedOn, r.keptOut = s.Chain, true; r.link == nil && r.exposed() {
				d.schedule(r, now)
			}
		}
	}
	for s := saved.Before(); s != nil && !requestOf(s).keptOut; s = s.Before() {
		tell(s)
	}
	for s := range saved.Line().Aside {
		tell(s)
	}
}

// inquires reports whether a request that is due has its id looked up in place of an attempt. An expired one is never ordered.
func (d *dispatcher) inquires(r *request, now time.Duration) bool {
	if r.stopInquiry == nil {
		if r.passedOn == 0 || !r.exposed() || r.taken || r.mayGo || r.submission.body.Header.Expiry < wire.TimeOf(Now(d.network)) {
			return false
		}
		if r.spots() != nil {
			d.setAside(r, now)
		}
		r.stopInquiry = d.inquire(r, r.passedOn, r.keptOut)
	}
	d.schedule(r, r.deadline)
	return true
}

// inquire asks first the chain on which a request was passed, and its others if that one cannot answer.
func (c *Client) inquire(r *request, first ChainID, keptOut bool) context.CancelFunc {
	ctx, stop := context.WithCancel(c.ctx)
	c.running.Go(func() {
		defer stop()
		select {
		case c.inquiries <- struct{}{}:
			defer func() { <-c.inquiries }()
		case <-ctx.Done():
			return
		}
		e := c.seek(ctx, r.submission.id, first)
		for _, chain := range r.chains {
			if e != nil && e.Code != CodeNotFound && e.Chain != "" && chain != first {
				e = c.seek(ctx, r.submission.id, chain)
			}
		}
		c.dispatcher.endInquiry(r, keptOut, e)
	})
	return stop
}

// seek returns nil if a chain has placed an id. CodeNotFound is the word of all sound gateways, and waits for no other.
func (c *Client) seek(ctx context.Context, id ID, chain ChainID) *Error {
	d, denying := c.dispatcher, map[*link]bool{}
	denial, err := call(ctx, c.caller, c.routeTo(chain), func(ctx context.Context, l *link) (*Error, error) {
		_, err := c.verifier.lookup(ctx, l, id, []ChainID{chain})
		if e := refusalIn(err); e != nil && e.Code == CodeNotFound {
			now := d.lock()
			defer d.unlock()
			denying[l] = true
			if !slices.ContainsFunc(d.fleet().links, func(other *link) bool { return !denying[other] && other.condition(now) > silent }) {
				return e, nil
			}
		}
		return nil, err
	})
	if e, failed := errors.AsType[*Error](err); failed && e.Code != CodePending {
		return e
	}
	return denial
}

// endInquiry takes seek's answer, and whether the request was kept out before it was asked for.
func (d *dispatcher) endInquiry(r *request, keptOut bool, e *Error) {
	now := d.lock()
	defer d.unlock()
	if r.stopInquiry = nil; r.finished || r.link != nil {
		return
	}
	switch absent := e != nil && e.Code == CodeNotFound; {
	case absent && keptOut:
		if r.persistent = r.unanswered > 0; r.exposed() { // or else the gateways that seemed to have lost it were only late
			r.submission.calls.Add(-1) // so that the next signs a new position
		}
		d.failAsPassed(r, r.gaveWay, now)
	case absent && r.keptOut:
		d.schedule(r, now)
	case absent && d.firstInQueues(r) == 0: // those that went ahead have ended unsaved
		if r.passing = (passing{}); r.call.State() == order.Aside {
			d.rejoin(r)
		}
		d.schedule(r, now)
	case absent || (e != nil && !e.final() && (e.Chain == "" || e.shed())):
		d.schedule(r, now+backoff(r.retries, min(e.RetryAfter, maxRetryAfter)))
		r.retries++
	default: // it has its place, or none of its chains can tell. A gateway then searches the log
		r.mayGo = true
		d.schedule(r, now)
	}
}

// failAsPassed ends a request that is not in the log. Its refusal is nil if none was heard.
func (d *dispatcher) failAsPassed(r *request, refusal *Error, now time.Duration) {
	last := newError(CodeUnavailable, "a gateway has lost the submission").after(firstBackoff)
	if refusal != nil {
		*last = *refusal
	}
	last.Message += "; it was not sent again, since a later submission of its signer has gone ahead"
	last.passed = true
	d.fail(r, last, now)
}
