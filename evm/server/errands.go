package server

import (
	"context"
	"log/slog"

	"github.com/ethereum/go-ethereum/common"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/courier"
)

// carryErrands is the chain's courier until the context ends.
func (c *chain) carryErrands(ctx context.Context, cfg Config) {
	carrier := &courier.Courier{Client: c.client, Home: c.name, Wait: cfg.CourierWait, Tell: func(text string) { slog.Warn(text) }}
	if cfg.Sponsor != nil { // a pass is for one key
		key := client.GenerateKey()
		carrier.Signer = &courier.Signer{Account: key.Public(), Sign: func(digest client.Hash) (client.Signature, error) { return key.Sign(digest), nil }}
		carrier.Passes = func() ([]client.Pass, error) { return c.passesOf(key.Public()) }
	}
	carrier.Run(ctx)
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
	err := a.dryRuns.run(ctx, []string{a.chain.name}, func() (err error) {
		e, err = a.chain.client.Errand(ctx, a.chain.name, client.Hash(id))
		return err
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
