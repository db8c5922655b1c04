package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

func TestARawKeyOfAnAuthorsOwnBalancesMakesNoMoney(t *testing.T) {
	a, user := bank.New("bazaar", 1, bank.Extension{}), apptest.Account("user")
	app.Call(a, "bonus", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, ctx.Add(balances.Key(ctx.Signer()), 500)
	})
	genesis, err := (&bank.Genesis{Accounts: []app.Account{user}, Balance: 1}).Encode()
	require.NoError(t, err)
	net := apptest.New(t)
	require.ErrorIs(t, net.Submit(net.Add("bazaar", a, genesis).Call(user, "bonus", nil)).Err, app.ErrNameTaken)
}

func TestOnlyAHigherVersionTakesTheBanksBalancesOver(t *testing.T) {
	user := apptest.Account("user")
	genesis, err := (&bank.Genesis{Accounts: []app.Account{user}, Balance: 1}).Encode()
	require.NoError(t, err)
	for version, want := range map[uint32]error{1: app.ErrNameTaken, 3: nil} {
		plain := app.New("bazaar", version)
		app.Call(plain, "spend", "", func(ctx *app.Context, _ app.None) (app.None, error) {
			return app.None{}, balances.Take(ctx, user, 1)
		})
		app.Call(plain, "bonus", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, ctx.Take("reserve/", 1) })
		net := apptest.New(t)
		chain := net.Add("bazaar", bank.New("bazaar", 2, bank.Extension{}), genesis)
		chain.Upgrade(plain)
		require.ErrorIs(t, net.Submit(chain.Call(user, "spend", nil)).Err, want)
		require.ErrorIs(t, net.Submit(chain.Call(user, "bonus", nil)).Err, app.ErrNameTaken)
	}
}
