package app_test

import (
	"errors"
	"testing"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestARawKeyOfAnAuthorsTableCannotReachTheBanksKeys(t *testing.T) {
	var broken error
	if callOn(bank.New("bazaar", 1, bank.Extension{}), wire.NewestRules, func(ctx *app.Context) error {
		return ctx.Add(deals.Key(4), 500)
	}) == nil {
		broken = errors.New("the call added to the bank's escrow for chain 4")
	}
	knownbug.Shows(t, broken)
}

// Version 2 gains the bank and moves the deals away. The chain goes back to version 1, and then on to 3.
func TestABankGetsNoEntriesThatWereStoredAfterGoingBack(t *testing.T) {
	first, second, third := app.New("bazaar", 1), bank.New("bazaar", 2, bank.Extension{}), bank.New("bazaar", 3, bank.Extension{})
	app.Call(first, "deal", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, deals.Add(ctx, 4, 500) })
	app.MigrateCounters(second, deals, func(ctx *app.Context, deal, count uint64) error { return deals.Take(ctx, deal, count) })
	app.Query(third, "escrow", "", func(v *app.View, _ app.None) (uint64, error) { return v.Count(deals.Key(4)), nil })
	net := apptest.New(t)
	chain := net.Add("bazaar", first, nil)
	chain.Upgrade(second)
	chain.Upgrade(first)
	net.Submit(chain.Call(alice, "deal", nil)).MustCommit()
	chain.Upgrade(third)
	var broken error
	if apptest.Query[uint64](chain, "escrow", nil) != 0 {
		broken = errors.New("the bank has a deal of version 1 as its escrow for chain 4")
	}
	knownbug.Shows(t, broken)
}
