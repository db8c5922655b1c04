package bank

import (
	"harborline.example/harborline/app"
)

// An application without a bank can hold an asset in books of its own. The chain counts what comes and goes, for the audit of the
// asset's supply, and can never send more than it has.

// DeclareSupply declares QueryAssetSupply for an application without a bank.
func DeclareSupply(a *app.Application) {
	app.Query(a, QueryAssetSupply, "Returns how much of an asset this chain has.", supplyOf)
}

// ReceivePayment is the function of that name for a payment in the asset, which must come from its home. It refuses an amount over
// MaxClaim. The empty Asset is the banks' own unit.
func (a Asset) ReceivePayment(ctx *app.Context, from app.ChainID) (payee app.Account, amount app.Amount, _ error) {
	if a == ownUnit {
		return ReceivePayment(ctx, from)
	} else if err := a.routeAbroad(ctx, from); err != nil {
		return payee, amount, err
	}
	data, err := ctx.Receive(from)
	if err != nil {
		return payee, amount, err
	}
	n, ok := decodeNote(a, data)
	if !ok {
		return payee, amount, ErrWrongPayment.Withf("the message from chain %d is not a payment in %s", from, a)
	} else if amount, err = n.amount(ctx); err != nil {
		return payee, amount, err
	}
	claimed := min(ctx.Claim(0), MaxClaim)
	if err := claim(ctx, amount, &claimed); err != nil {
		return payee, amount, err
	}
	return n.To, amount, present.AddAmount(ctx, a, amount)
}

// SendPayment is the function of that name for a payment in the asset, which must go to its home.
func (a Asset) SendPayment(ctx *app.Context, to app.ChainID, payee app.Account, amount app.Amount) error {
	if a != ownUnit {
		if err := a.routeAbroad(ctx, to); err != nil {
			return err
		} else if present.TakeAmount(ctx, a, amount) != nil {
			return app.ErrInsufficient.Withf("this chain has too little of %s%s", a, boundNote(amount))
		}
	}
	return sendNote(ctx, to, note{To: payee, asset: a}, amount)
}

func (a Asset) routeAbroad(ctx *app.Context, other app.ChainID) error {
	atHome, err := a.route(ctx, other)
	if err == nil && atHome {
		return app.ErrBadArguments.Withf("on its home, %s is held in accounts: use Move", a)
	}
	return err
}
