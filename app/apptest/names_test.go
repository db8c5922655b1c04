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
