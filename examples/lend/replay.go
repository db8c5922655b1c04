package main

import "harborline.example/harborline/app"

// replayOldSlots serves only the chains that ran this example under earlier releases. Until 0.5.0 it never liquidated, and
// under 0.2.0 it traded at the posted price. Leave this file out of a chain of your own.
func replayOldSlots(a *app.Application) {
	unwatched := app.New(a.Name(), a.Version())
	app.Call(unwatched, "supply", "", supply)
	app.Call(unwatched, "withdraw", "", withdraw)
	app.Call(unwatched, "borrow", "", borrowUnwatched)
	app.Call(unwatched, "repay", "", repay)
	app.Call(unwatched, "accrue", "", accrue)
	a.ReplayWith(5, unwatched)

	old := app.New(a.Name(), a.Version())
	app.Call(old, "supply", "", func(ctx *app.Context, _ app.None) (Supplied, error) {
		paid, err := receive(ctx, chainsOf(ctx).Asset)
		if err != nil {
			return Supplied{}, err
		}
		return issueShares(ctx, paid, paid.Scale(priceUnit, priceOf(ctx)))
	})
	app.Call(old, "withdraw", "", func(ctx *app.Context, w Withdrawal) (app.None, error) {
		own := shares.Get(ctx, ctx.Signer())
		return app.None{}, redeemShares(ctx, own, priceOf(ctx), w.Open)
	})
	app.Call(old, "borrow", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		loan, pledged, err := receivePledge(ctx)
		if err != nil {
			return app.None{}, err
		}
		return app.None{}, lend(ctx, loan, pledged)
	})
	app.Call(old, "repay", "", repay)
	app.Call(old, "accrue", "", func(ctx *app.Context, _ app.None) (Market, error) {
		m := marketOf(ctx)
		if m.Shares > 0 {
			m.Price, _ = app.Fixed(m.Cash+m.Debt).Scale(priceUnit, m.Shares).Value()
			sharePrice.Set(ctx, app.None{}, m.Price)
		}
		return m, nil
	})
	a.ReplayWith(2, old)
}
