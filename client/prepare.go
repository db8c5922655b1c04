package client

import (
	"context"
	"slices"

	"harborline.example/harborline/app"
)

// Prepare is Build after a dry run, which completes the draft. It finds the messages if Messages is nil, and a deciding
// leg that works if Decider is empty. If a leg fails all the same, it makes nothing: it returns the dry run, and an
// error with CodeWouldAbort.
//
// It takes a few reads. To send many bundles of one kind, prepare the first, and Build the others with its Decider.
func (c *Client) Prepare(ctx context.Context, d Draft, keys ...*Key) (*Submission, *DryRun, error) {
	var best *DryRun
	var tried []string
	for attempt := d; ; {
		s, err := Build(c.Network(), attempt, keys...)
		if err != nil {
			return nil, nil, err
		}
		run, err := c.dryRun(ctx, s, d.Messages == nil && len(d.Legs) > 1)
		if err != nil {
			return nil, nil, err
		}
		if best == nil || run.Failure() < 0 || (best.lacksTurn() && !run.lacksTurn()) {
			best = run
		}
		tried = append(tried, run.Decider)
		next := s.betterDecider(run)
		if d.Decider != "" || next < 0 || slices.Contains(tried, d.Legs[next].Chain) {
			break
		}
		attempt.Decider = d.Legs[next].Chain
	}
	if at := best.Failure(); at >= 0 {
		leg := best.Legs[at]
		e := refused(CodeWouldAbort, "in a dry run the leg on %s fails with %s: %s", d.Legs[at].Chain, leg.Code, leg.Detail)
		return nil, best, e
	}
	d.Messages, d.Decider = best.Messages, best.Decider
	s, err := Build(c.Network(), d, keys...)
	return s, best, err
}

// lacksTurn reports whether the run failed only because a leg was not the deciding one.
func (d *DryRun) lacksTurn() bool {
	at := d.Failure()
	return at >= 0 && (d.Legs[at].Code == NoHold.String() || d.Legs[at].Code == app.ErrUnknownAmount.Code)
}

// betterDecider returns the position of a leg that might do better as the deciding one, or -1.
func (s *Submission) betterDecider(run *DryRun) int {
	h := &s.body.Header
	if at := run.Failure(); at >= 0 {
		if run.lacksTurn() || len(h.Amounts) > 0 { // a deciding leg needs no room for an amount's worst case
			return at
		}
		return -1
	}
	if at := h.LegOn(h.Decider); at < 0 || len(run.Legs[at].Holds) > 0 {
		return -1
	}
	for i, leg := range run.Legs { // the deciding leg has no hot key, and this one may
		if len(leg.Holds) > 0 && s.network.Chain(h.Legs[i].Chain).Contended {
			return i
		}
	}
	return -1
}
