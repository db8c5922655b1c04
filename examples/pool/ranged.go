package main

import (
	"errors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// What swapRanged has put in and taken out, beside rangedBase on each side. It trades only from the first chain.
var rangedIn, rangedOut = app.NewCounters[app.None]("ranged-in"), app.NewCounters[app.None]("ranged-out")

const rangedBase = 500_000

// swapRanged prices a swap as if all open ones commit, so it holds only counters and need not decide.
func swapRanged(ctx *app.Context, s Swap) (app.None, error) {
	amount, err := receive(ctx, s.From)
	if err != nil {
		return app.None{}, err
	}
	_, in := rangedIn.Range(ctx, app.None{})
	_, out := rangedOut.Range(ctx, app.None{})
	gained, err := ctx.SetAmount(s.Open, Pool{Reserves: [2]uint64{rangedBase + in, rangedBase - out}}.gain(0, amount))
	if err != nil {
		return app.None{}, err
	}
	return app.None{}, errors.Join(
		rangedIn.Add(ctx, app.None{}, amount),
		rangedOut.AddAmount(ctx, app.None{}, gained),
		bank.SendPayment(ctx, pairOf(ctx)[1], ctx.Signer(), gained),
	)
}
