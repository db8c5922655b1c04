package server

import (
	"context"
	"hash/maphash"
	"log/slog"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/tools/courier"
	"harborline.example/harborline/internal/tools/turns"
)

// carryErrands is the chain's courier until the context ends.
func (c *chain) carryErrands(ctx context.Context, cfg Config) {
	carrier := &courier.Courier{Client: c.client, Home: c.name, Wait: cfg.CourierWait, Tell: func(text string) { slog.Warn(text) }}
	parties := newPartyFailures(c.failures)
	carrier.Submit = func(open context.Context, party string, s *client.Submission) (*client.Outcome, error) {
		atStake, err := stakeOf(c.client.Network(), s.Bytes())
		if err != nil {
			return nil, err
		}
		// The news of a commit ends the courier's wait, and may come first. To hang up then would count as a failure.
		return parties.limit(open, party, atStake, func() (*client.Outcome, error) { return c.client.Submit(ctx, s) })
	}
	if cfg.Sponsor != nil { // a pass is for one key
		key := client.GenerateKey()
		carrier.Signer = &courier.Signer{Account: key.Public(), Sign: func(digest client.Hash) (client.Signature, error) { return key.Sign(digest), nil }}
		carrier.Passes = func() ([]client.Pass, error) { return c.passesOf(key.Public()) }
	}
	carrier.Run(ctx)
}

// partyFailures counts the courier's failed bundles like a caller's for each party, since gateways count them as the server's. Parties
// cost less than addresses, so only one of the courier's bundles on each route waits among the callers'.
type partyFailures struct {
	failures *failures
	seed     maphash.Seed
	waiting  *turns.Places[string]
}

func newPartyFailures(f *failures) *partyFailures {
	return &partyFailures{f, maphash.MakeSeed(), turns.NewPlaces[string](1)}
}

func (p *partyFailures) limit(ctx context.Context, party string, s stake, submit func() (*client.Outcome, error)) (*client.Outcome, error) {
	return p.failures.limitBehind(ctx, jsonrpc.Caller(maphash.String(p.seed, party)), s, func() (func(), error) {
		return p.waiting.Take(ctx, s.route, 1)
	}, submit)
}

type errandView struct {
	State client.ErrandState `json:"state"`
	// Bundle and Leg are there once it has committed. The leg is the one on this chain.
	Bundle *common.Hash `json:"bundle,omitempty"`
	Leg    *legOutcome  `json:"leg,omitempty"`
}

// GetErrand tells what has become of one of this chain's errands, or gives null. It asks the network, so it waits as dry runs do.
func (a bundlesAPI) GetErrand(ctx context.Context, id common.Hash) (*errandView, error) {
	var e *client.Errand
	err := a.dryRuns.run(ctx, turns.Cost{Route: routeOf(a.chain.id)}, func() (_ uint64, err error) {
		e, err = a.chain.client.Errand(ctx, a.chain.name, client.Hash(id))
		return 0, err
	})
	if client.CodeOf(err) == client.CodeNotFound {
		return nil, nil //nolint:nilnil // which is null
	} else if err != nil {
		return nil, err
	}
	view, o := &errandView{State: e.State}, &e.Outcome
	if e.State == client.ErrandCommitted {
		if view.Bundle, view.Leg = new(common.Hash(o.ID)), (&legOutcome{Chain: a.chain.name}); len(o.Result) > 0 {
			err = view.Leg.takeCalls(o.Result, o.ID, a.chain.rulesAt(o.Slot))
		}
	}
	return view, err
}
