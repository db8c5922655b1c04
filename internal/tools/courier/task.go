package courier

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/turns"
)

// task is the effort to carry one errand.
type task struct {
	Attempt
	courier *Courier
	stop    context.CancelFunc
	heard   time.Time
	// The courier's lock guards these.
	begun   bool  // it is no longer left to others
	failure error // of its last attempt

	// These are of the last dry run.
	fuel   int64
	signer *Signer
	bundle *client.Submission // nil if the errand is over
}

// statedCost is what the errand's terms allow.
func (t *task) statedCost() turns.Cost {
	n, chains := t.courier.Client.Network(), slices.Sorted(slices.Values(t.Chains()))
	cost := turns.Cost{Route: fmt.Sprint(chains)}
	if at := slices.IndexFunc(chains, func(id client.ChainID) bool { return n.HasChain(id) && n.RunsEVM(id) }); at >= 0 {
		cost.Gas = n.UnpaidGas(chains[at], &wire.Leg{Method: errand.Call, Args: t.Bytes}, true)
	}
	return cost
}

func (t *task) cost() turns.Cost {
	cost := t.statedCost()
	cost.Gas = max(cost.Gas, uint64(t.fuel/turns.FuelPerGas))
	return cost
}

func (t *task) dryRun(ctx context.Context) (used uint64, err error) {
	c := t.courier
	if c.Passes != nil {
		if t.Passes, err = c.Passes(); err != nil {
			return 0, err
		}
	}
	if t.signer = c.Signer; t.signer == nil {
		key := sig.GenerateKey()
		t.signer = &Signer{key.Public(), func(digest client.Hash) (client.Signature, error) { return key.Sign(digest), nil }}
	}
	t.Signer = t.signer.Account
	var run *client.DryRun
	if t.bundle, run, err = t.Prepare(ctx, c.Client); run == nil {
		return 0, err
	}
	for _, leg := range run.Legs {
		t.fuel = max(t.fuel, leg.Fuel)
	}
	used = turns.Used(c.Client.Network(), t.Chains(), run)
	if run.Legs[slices.Index(t.Chains(), t.Home)].Code == app.ErrNoErrand.Code { // only the home is believed about that
		return used, nil
	}
	return used, err
}

func (t *task) submit(ctx context.Context) (err error) {
	if t.bundle == nil {
		return nil
	}
	if err := t.bundle.SignAt(client.Position{}, t.signer.Account, t.signer.Sign); err != nil { // errands have no order
		return err
	}
	var outcome *client.Outcome
	if c := t.courier; c.Submit != nil {
		outcome, err = c.Submit(ctx, t.Party, t.bundle)
	} else {
		outcome, err = c.Client.Submit(ctx, t.bundle)
	}
	if err == nil && !outcome.Committed() {
		err = fmt.Errorf("%s aborted it: %v", outcome.Culprit, outcome.Reason)
	}
	return err
}

func (t *task) failed(err error) {
	t.courier.mu.Lock()
	defer t.courier.mu.Unlock()
	t.failure = err
}
