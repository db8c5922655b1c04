package client

import (
	"context"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/dryrun"
)

// Prepare is Build after a dry run, which completes the draft. It finds the messages if Messages is nil, and a deciding
// leg that works if Decider is empty. If a leg fails all the same, it makes nothing: it returns the dry run, and an
// error with CodeWouldAbort.
//
// A draft with both Expiry and Salt is not completed, since its id must not depend on the state. If it lacks something,
// the error has CodeMalformed, and the dry run says what.
//
// It takes a few reads. To send many bundles of one kind, prepare the first, and Build the others with its Decider.
func (c *Client) Prepare(ctx context.Context, d Draft, keys ...*Key) (*Submission, *DryRun, error) {
	s, run, err := c.prepare(ctx, d, keys)
	return s, run, d.unbuilt(err)
}

func (c *Client) prepare(ctx context.Context, d Draft, keys []*Key) (*Submission, *DryRun, error) {
	given, err := Build(c.Network(), d, keys...)
	if err != nil {
		return nil, nil, err
	}
	best, err := c.bestRun(ctx, d, given)
	if err != nil {
		return nil, nil, err
	}
	if at := best.Failure(); at >= 0 {
		leg := best.Legs[at]
		e := newError(CodeWouldAbort, "in a dry run the leg on %s fails with %s: %s", d.Legs[at].Chain, leg.Code, leg.Detail)
		return nil, best, e
	}
	d.Messages, d.Decider = best.Messages, best.Decider
	s, err := Build(c.Network(), d, keys...)
	if err == nil && d.repeatable() && s.id != given.id {
		return nil, best, newError(CodeMalformed, "a draft with a salt and an expiry must have its own messages and "+
			"decider, so that its id never changes: a dry run gives %d messages and the decider %q", len(d.Messages), d.Decider)
	}
	return s, best, err
}

// bestRun tries a draft, built as s, with its own deciding leg, or else with the one that works best.
func (c *Client) bestRun(ctx context.Context, d Draft, s *Submission) (*DryRun, error) {
	n, discover := c.Network(), d.Messages == nil && len(d.Legs) > 1
	if d.Decider != "" {
		return c.dryRun(ctx, s, discover)
	}
	runs := map[ChainID]*DryRun{}
	best, err := dryrun.ChooseDecider(&s.body.Header, n.Chain, d.repeatable(), func(decider ChainID) ([]app.Tried, error) {
		attempt := &Submission{network: n, body: s.body} // a dry run needs no id or signatures
		attempt.body.Header.Decider = decider
		run, err := c.dryRun(ctx, attempt, discover)
		if err != nil {
			return nil, err
		}
		runs[decider] = run
		return run.Legs, nil
	})
	return runs[best], err
}
