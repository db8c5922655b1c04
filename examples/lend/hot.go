package main

import "harborline.example/harborline/app"

var hot = app.NewTable[app.None, Market]("hot")

// supplyHot is supply as it is usually written: with the totals in one key, which every call writes.
func supplyHot(ctx *app.Context, _ app.None) (app.None, error) {
	amount, err := receive(ctx, chainsOf(ctx).Asset)
	if err != nil {
		return app.None{}, err
	}
	paid, err := amount.Value()
	if err != nil {
		return app.None{}, err
	}
	m, _ := hot.Get(ctx, app.None{})
	gained := paid * (m.Shares + 1) / (m.Cash + 1)
	m.Cash, m.Shares = m.Cash+paid, m.Shares+gained
	hot.Set(ctx, app.None{}, m)
	if err := cash.Add(ctx, app.None{}, paid); err != nil {
		return app.None{}, err
	}
	return app.None{}, shares.Add(ctx, ctx.Signer(), gained)
}
