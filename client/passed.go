package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A later call can get ahead of a request that a failed gateway may have ordered. If that gateway has not, a copy would only abort as
// overtaken, and use up the id. So the client looks the id up first. One that is not in the log behind a saved call that keeps it out
// can no longer commit, and ends with its refusal. It is not declined, since the failed gateway has not spoken.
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

// keepsOut reports whether an earlier request of a line can never commit once r is saved.
func (r *request) keepsOut(earlier *request, chain ChainID) bool {
	if len(r.positions) == 0 || len(earlier.positions) == 0 || r.submission.id == earlier.submission.id {
		return false
	}
	at := r.positions[slices.Index(r.chains, chain)]
	return at.keepsOutUntil(earlier.positions[slices.Index(earlier.chains, chain)], earlier.submission.body.Header.Expiry, &r.submission.body.Header)
}

// setAside takes a request that may be ordered out of its lines.
func (d *dispatcher) setAside(r *request, now time.Duration) {
	number := r.number
	for i := range r.spots {
		key := r.spots[i].line.key
		d.aside[key] = append(d.aside[key], r)
	}
	d.strays.noteEnd(r, nil)
	d.leaveLines(r, now)
	r.formerNumber = number
}

// forgetAside undoes that for a request that ends, or returns to its lines.
func (d *dispatcher) forgetAside(r *request) {
	for _, key := range r.submission.lineKeys {
		d.dropAside(key, func(other *request) bool { return other == r })
	}
}

func (d *dispatcher) dropAside(key lineKey, such func(*request) bool) {
	if rest := slices.DeleteFunc(d.aside[key], such); len(rest) > 0 {
		d.aside[key] = rest
	} else {
		delete(d.aside, key)
	}
}

// notePassed tells the earlier requests of a line that the one at a spot is saved.
func (d *dispatcher) notePassed(saved *spot, now time.Duration) {
	key := saved.line.key
	tell := func(r *request) bool {
		if !r.keptOut && saved.request.keepsOut(r, key.chain) {
			if r.passedOn, r.keptOut = key.chain, true; r.link == nil && r.exposed() {
				d.schedule(r, now)
			}
		}
		return r.keptOut
	}
	for s := saved.prev; s != nil && !s.request.keptOut; s = s.prev {
		tell(s.request)
	}
	if len(d.aside) > 0 {
		d.dropAside(key, tell)
	}
}

// inquires reports whether a request that is due has its id looked up in place of an attempt. An expired one is never ordered.
func (d *dispatcher) inquires(r *request, now time.Duration) bool {
	if r.stopInquiry == nil {
		if r.passedOn == 0 || !r.exposed() || r.taken || r.mayGo || r.submission.body.Header.Expiry < wire.TimeOf(Now(d.network)) {
			return false
		}
		if len(r.spots) > 0 {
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
		r.submission.calls.Add(-1) // so that the next signs a new position
		d.failAsPassed(r, r.gaveWay, now)
	case absent && r.keptOut:
		d.schedule(r, now)
	case absent && !d.hasLine(r.submission): // those that went ahead have ended unsaved
		d.forgetAside(r)
		r.passing, r.formerNumber = passing{}, 0
		d.join(r)
		d.schedule(r, now)
	case absent || (e != nil && !e.final() && (e.Chain == "" || e.shed())):
		d.schedule(r, now+backoff(r.retries, min(e.RetryAfter, maxRetryAfter)))
		r.retries++
	default: // it has its place, or none of its chains can tell. A gateway then searches the log
		r.mayGo = true
		d.schedule(r, now)
	}
}

func (d *dispatcher) hasLine(s *Submission) bool {
	for _, key := range s.lineKeys {
		if d.lines[key] != nil {
			return true
		}
	}
	return false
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
