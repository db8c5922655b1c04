package main

import (
	"testing"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

func TestASessionsWagesKeepToItsCapAndPayees(t *testing.T) {
	const there = 2
	alice, key, shop := apptest.Account("alice"), apptest.Account("key"), apptest.Account("shop")
	n := apptest.New(t)
	payroll := n.Add("payroll", newPayroll(), nil)
	n.ChangeKeys(alice, alice, app.KeyChange{Add: []app.Grant{{
		Key: key, Role: app.SessionKey, Methods: []string{"pay"}, Expires: apptest.Start.Add(time.Hour).Unix(),
		Spend: 30, Payees: []app.Payee{{Account: shop, Chain: there}},
	}}}, payroll).MustCommit()
	pay := func(to app.Account, amount uint64) *apptest.Outcome {
		return n.Submit(payroll.Call(key, "pay", Wage{Chain: there, Payment: bank.Payment{To: to, Amount: amount}}).For(alice))
	}
	pay(key, 1).MustFail(app.ErrNotPayee)
	pay(shop, 20).MustCommit()
	pay(shop, 11).MustFail(app.ErrOverCap)
}
