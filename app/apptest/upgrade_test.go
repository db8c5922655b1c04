package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

type seat struct {
	Row     string
	Account app.Account
}

var (
	dollars = app.NewCounters[app.Account]("dollars")
	cents   = app.NewCounters[seat]("cents")
	fee     = app.NewConstants[app.None, uint64]("fee")
)

func till(version uint32) *app.Application {
	a := app.New("till", version)
	app.Call(a, "earn", "", func(ctx *app.Context, amount uint64) (app.None, error) {
		return app.None{}, dollars.Add(ctx, ctx.Signer(), amount)
	})
	app.Query(a, "cents", "", func(v *app.View, of app.Account) (uint64, error) {
		return cents.Get(v, seat{"front", of}), nil
	})
	return a
}

func TestAnUpgradeRunsItsMigration(t *testing.T) {
	next := till(2)
	app.Migrate(next, func(ctx *app.Context) error {
		fee.Set(ctx, app.None{}, 5)
		return nil
	})
	app.MigrateCounters(next, dollars, func(ctx *app.Context, of app.Account, count uint64) error {
		return cents.Add(ctx, seat{"front", of}, 100*count)
	})
	app.MigrateCounters(next, cents, func(ctx *app.Context, s seat, _ uint64) error {
		charge, _ := fee.Get(ctx, app.None{})
		return cents.Take(ctx, s, charge)
	})

	net, ann := apptest.New(t), apptest.Account("ann")
	shop, other := net.Add("shop", till(1), nil), net.Add("other", till(1), nil)
	net.Submit(shop.Call(ann, "earn", 3), other.Call(ann, "earn", 1)).MustCommit()
	require.Equal(t, 1, shop.Upgrade(next))
	require.EqualValues(t, 295, apptest.Query[uint64](shop, "cents", ann))
	require.EqualValues(t, 2, apptest.Query[app.Description](shop, app.DescribeQuery, nil).Version)
	net.Submit(shop.Call(ann, "earn", 3), other.Call(ann, "earn", 1)).MustCommit()
}

func TestGoingBackAndOnAgainMigratesNothingTwice(t *testing.T) {
	second := till(2)
	app.MigrateCounters(second, dollars, func(ctx *app.Context, of app.Account, count uint64) error {
		return cents.Add(ctx, seat{"front", of}, 100*count)
	})
	net, ann := apptest.New(t), apptest.Account("ann")
	shop := net.Add("shop", till(1), nil)
	net.Submit(shop.Call(ann, "earn", 7)).MustCommit()
	for _, next := range []*app.Application{second, till(3), second, till(1), second} {
		shop.Upgrade(next)
		require.EqualValues(t, 700, apptest.Query[uint64](shop, "cents", ann))
	}
}
