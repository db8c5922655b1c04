package server

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"harborline.example/harborline/client"
)

const (
	// carrierPassLife is that of the passes for the server's own keys. They are all renewed when half of it is over.
	carrierPassLife = time.Hour
	// A wallet may send so many bundles, and so many bytes of legs to this chain, in a minute.
	walletCalls, walletBytes = 60, 1 << 20
)

// sponsor gives passes for a chain that needs them. Without a key it gives none.
type sponsor struct {
	key *client.Key

	mu      sync.Mutex
	renewed time.Time
	passes  map[client.PublicKey][]client.Pass
}

// passesOf returns the passes of one of the server's own keys. They set no rate, since the pool has checked that each transaction pays.
func (c *chain) passesOf(carrier client.PublicKey) ([]client.Pass, error) {
	s, n := c.sponsor, c.client.Network()
	if s.key == nil {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := client.Now(n); now.Sub(s.renewed) > carrierPassLife/2 {
		s.renewed, s.passes = now, map[client.PublicKey][]client.Pass{}
	}
	if s.passes[carrier] == nil {
		pass, err := client.IssuePass(n, s.key, client.PassTerms{
			Chain: c.name, Signer: carrier, Expiry: s.renewed.Add(carrierPassLife), Calls: math.MaxUint32, Bytes: math.MaxUint32, Period: time.Second,
		})
		if err != nil {
			return nil, err
		}
		s.passes[carrier] = []client.Pass{pass}
	}
	return s.passes[carrier], nil
}

// submitBundle submits a wallet's bundle, with a pass for its leg on this chain if the server is a sponsor.
// An abort pays nothing, so only a bundle that succeeds in a dry run gets one.
func (c *chain) submitBundle(ctx context.Context, d *dryRuns, s *client.Submission, wallet client.PublicKey) (*client.Outcome, error) {
	if c.sponsor.key == nil {
		return c.client.Submit(ctx, s)
	}
	var run *client.DryRun
	if err := d.runOf(ctx, c.client.Network(), s, func() (_ *client.DryRun, err error) {
		run, err = c.client.Try(ctx, s)
		return run, err
	}); err != nil {
		return nil, err
	}
	if at := run.Failure(); at >= 0 {
		o, err := c.client.Submit(ctx, s) // one that has been saved before gets its outcome without a pass
		if leg := run.Legs[at]; client.CodeOf(err) == client.CodeNoPass {
			err = fmt.Errorf("in a dry run the leg on %s fails with %s: %s. So the server gives no pass: %w",
				s.Draft().Legs[at].Chain, leg.Code, leg.Detail, err)
		}
		return o, err
	}
	n := c.client.Network()
	pass, err := client.IssuePass(n, c.sponsor.key, client.PassTerms{
		Chain: c.name, Signer: wallet, Expiry: client.Now(n).Add(time.Minute), Calls: walletCalls, Bytes: walletBytes, Period: time.Minute,
	})
	if err != nil {
		return nil, err
	}
	if err := s.AddPasses(pass); err != nil {
		return nil, err
	}
	return c.client.Submit(ctx, s)
}
