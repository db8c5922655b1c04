package bank

import (
	"bytes"
	"errors"
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/quirk"
)

// A chain's unit may be an asset. Balances then holds that asset, so every call of the application deals in it unchanged. The chain
// starts with none, and trusts no chain. So all its payments take the path for untrusted chains, which alone looks for the unit, and
// there they become the asset's payments to and from its home.

// ErrIsUnit refuses a freeze.
var ErrIsUnit = app.NewError("is_unit", "an asset cannot be frozen on a chain whose unit it is")

var unit = app.NewConstants[app.None, Asset]("bank.unit")

// Unit returns the asset that Balances holds on this chain, or "" if the chain has a unit of its own.
func Unit(r app.Reader) (asset Asset) {
	view, isView := r.(*app.View)
	if !isView {
		view = &r.(*app.Context).View
	}
	if !quirk.Of(view).NoAssetUnits {
		asset, _ = unit.Get(view, app.None{})
	}
	return asset
}

func (a Asset) isUnit(r app.Reader) bool { return a != ownUnit && a == Unit(r) }

// takeUnit checks and stores Genesis.Unit, if there is one.
func (g *Genesis) takeUnit(ctx *app.Context) error {
	if g.Unit == ownUnit {
		if g.Operator != (app.Account{}) {
			return errors.New(`"operator" goes with "unit": otherwise the first account is the operator`)
		}
		return nil
	}
	switch home, err := g.Unit.Home(); {
	case err != nil:
		return fmt.Errorf("the unit: %w", err)
	case home == ctx.Chain():
		return fmt.Errorf("the unit %s must have another chain as its home", g.Unit)
	case g.Balance > 0 || g.Keyless > 0 || len(g.Accounts) > 0:
		return fmt.Errorf("all of %s comes from its home, so the chain can begin with no balances", g.Unit)
	case len(g.Trusted)+len(g.ReceiveOnly) > 0:
		return fmt.Errorf("all of %s comes from its home, so the chain can trust no other", g.Unit)
	}
	if unit.Set(ctx, app.None{}, g.Unit); g.Operator != (app.Account{}) {
		g.Accounts = []app.Account{g.Operator}
	}
	return nil
}

// acceptUnit takes a message that is no payment in the banks' own unit.
func acceptUnit(ctx *app.Context, from app.ChainID, data []byte, n note, amount app.Amount, claimed *uint64) error {
	if n.asset = Unit(ctx); n.asset == ownUnit || !bytes.Equal(data, n.encode(new(noteText))) {
		return ErrWrongPayment
	}
	if _, err := n.asset.route(ctx, from); err != nil {
		return err
	}
	if err := claim(ctx, amount, claimed); err != nil {
		return err
	}
	return issue(ctx, from, n, amount)
}
