package client

import (
	"context"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/proof"
)

// An abort with a silent chain takes many reads of the log in a row, and all but the newest can be made before the deadline.

// readAheadDue is when a saved bundle has waited for half its deadline, or else the request's own end.
func (d *dispatcher) readAheadDue(r *request) time.Duration {
	if r.readsAhead || r.savedAt == 0 || len(r.chains) < 2 {
		return r.deadline
	}
	return r.savedAt + time.Duration(d.network.Params.Deadline)*d.network.Params.SlotInterval()/2
}

// readAhead fills the cache for each of a bundle's chains that a gateway calls stopped. Nothing rests on that word, or on the place.
func (c *Client) readAhead(s *Submission, place Place) {
	c.running.Go(func() {
		p := c.network.Params
		ctx, cancel := context.WithTimeout(c.ctx, time.Duration(p.Deadline)*p.SlotInterval())
		defer cancel()
		status, err, _ := c.statusReads.Do("", func() (any, error) { return c.Status(ctx) })
		for _, chain := range s.body.Header.Chains() {
			stopped := func(own ChainStatus) bool { return own.Name == nameOf(c.network, chain) && own.Shed == 1 }
			if err == nil && slices.ContainsFunc(status.(*Status).Chains, stopped) {
				proof.ReadAhead(c.network, proof.SubjectOf(c.network, s.id, &s.body.Header), chain, place, c.verifier.log().reader(ctx))
			}
		}
	})
}
