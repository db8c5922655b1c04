package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
)

const funds = 1_000_000

type world struct {
	*apptest.Network
	users                        []app.Account
	payments, points, pool, lend *apptest.Chain
}

// newOracle stands in for the pool. Each appraisal is one higher than the last.
func newOracle() *app.Application {
	a, calls := app.New("oracle", 1), app.NewTable[app.None, uint64]("calls")
	app.Call(a, "appraise", "", func(ctx *app.Context, p Appraisal) (app.None, error) {
		before, _ := calls.Get(ctx, app.None{})
		calls.Set(ctx, app.None{}, before+1)
		if _, err := ctx.SetAmount(p.Open, p.Amount+before); err != nil {
			return app.None{}, err
		}
		return app.None{}, ctx.SendJSON(4, p)
	})
	declareSwap(a)
	return a
}

func newWorld(t *testing.T) world { return newWorldWith(t, newMarket()) }

func newWorldWith(t *testing.T, market *app.Application) world {
	w := world{Network: apptest.New(t)}
	for i := range 100 {
		w.users = append(w.users, apptest.Account(fmt.Sprint(i)))
	}
	data, err := (&bank.Genesis{Accounts: w.users, Balance: funds}).Encode()
	require.NoError(t, err)
	w.payments, w.points = w.Add("payments", payments.New(), data), w.Add("points", payments.New(), data)
	w.pool = w.Add("pool", newOracle(), nil, apptest.Contended())
	w.lend = w.Add("lend", market, []byte(`{"asset": 2, "collateral": 1, "pool": 3}`))
	return w
}

// pay adds a bank's leg, and its message.
func (w world) pay(b *apptest.Bundle, who app.Account, chain *apptest.Chain, call string, r bank.Remittance) {
	r.Chain = w.lend.ID
	flow, from, to := bank.Flow{Send: []bank.Remittance{r}}, chain.ID, w.lend.ID
	if call == bank.CallReceive {
		flow, from, to = bank.Flow{Receive: flow.Send}, to, from
	}
	message := bank.Message(from, to, bank.Payment{To: who, Amount: r.Amount})
	if r.Open != "" {
		message = bank.OpenMessage(from, to, who, r.Open)
	}
	b.Legs, b.Messages = append(b.Legs, chain.Call(who, call, flow)), append(b.Messages, message)
}

func (w world) supplyAll(who app.Account) apptest.Bundle {
	b := apptest.Bundle{Legs: []apptest.Leg{w.lend.Call(who, "supply", nil)}}
	b.Amounts = []app.OpenAmount{w.points.Sets("all", 1, 2*funds)}
	w.pay(&b, who, w.points, bank.CallSend, bank.Remittance{Open: "all", All: true})
	return b
}

func (w world) supply(who app.Account, amount uint64) apptest.Bundle {
	b := apptest.Bundle{Legs: []apptest.Leg{w.lend.Call(who, "supply", nil)}}
	w.pay(&b, who, w.points, bank.CallSend, bank.Remittance{Amount: amount})
	return b
}

func (w world) borrow(who app.Account, pledged, most uint64) apptest.Bundle {
	appraisal := Appraisal{w.payments.ID, 1000, "loan"}
	b := apptest.Bundle{
		Legs:     []apptest.Leg{w.lend.Call(who, "borrow", nil), w.pool.Call(who, "appraise", appraisal)},
		Messages: []app.Message{w.pool.Message(w.lend, appraisal)},
		Amounts:  []app.OpenAmount{w.pool.Sets("loan", 900, most)}, Decider: w.pool,
	}
	w.pay(&b, who, w.payments, bank.CallSend, bank.Remittance{Amount: pledged})
	w.pay(&b, who, w.points, bank.CallReceive, bank.Remittance{Open: "loan"})
	return b
}

func (w world) repay(who app.Account) apptest.Bundle {
	b := apptest.Bundle{
		Legs:    []apptest.Leg{w.lend.Call(who, "repay", Repayment{"debt", "pledged"})},
		Amounts: []app.OpenAmount{w.lend.Sets("debt", 1, 1200), w.lend.Sets("pledged", 2000, 2000)},
	}
	w.pay(&b, who, w.points, bank.CallSend, bank.Remittance{Open: "debt"})
	w.pay(&b, who, w.payments, bank.CallReceive, bank.Remittance{Open: "pledged"})
	return b
}

func (w world) withdraw(who app.Account, decider *apptest.Chain) apptest.Bundle {
	b := apptest.Bundle{
		Legs:    []apptest.Leg{w.lend.Call(who, "withdraw", Withdrawal{"all"})},
		Amounts: []app.OpenAmount{w.lend.Sets("all", 1, 2*funds)}, Decider: decider,
	}
	w.pay(&b, who, w.points, bank.CallReceive, bank.Remittance{Open: "all"})
	return b
}

func balance(chain *apptest.Chain, who app.Account) uint64 {
	return apptest.Query[bank.Balance](chain, bank.QueryBalance, bank.Holder{Account: who}).Balance
}

func TestALoanFollowsThePriceAndItsFeeGoesToTheSupplier(t *testing.T) {
	w := newWorld(t)
	carol, bob := w.users[0], w.users[1]
	supplied := w.Run(w.supplyAll(carol)).MustCommit()
	require.JSONEq(t, `{"shares": 1000000}`, string(supplied.Legs[0].Result))
	w.Run(w.borrow(bob, 1999, 1100)).MustFail(ErrCollateral)
	w.Run(w.borrow(bob, 2000, 999)).MustFail(app.ErrOutOfBounds)
	lent := w.Run(w.borrow(bob, 2000, 1100)).MustCommit()
	require.JSONEq(t, `{"asset": 1000, "collateral": 2000}`, string(lent.Legs[0].Events[0].Data))
	require.Equal(t, Position{Debt: 1010, Collateral: 2000},
		apptest.Query[Position](w.lend, "position", bank.Holder{Account: bob}))

	w.Run(w.withdraw(carol, w.points)).MustFail(ErrNoCash)
	w.Run(w.repay(bob)).MustCommit()
	w.Submit(w.lend.Call(bob, "accrue", nil)).MustCommit()
	w.Run(w.withdraw(carol, nil)).MustFail(bank.ErrUntrusted) // the market could not pay the upper bound
	w.Run(w.Prepare(w.withdraw(carol, nil))).MustCommit()     // the leg on points decides, and so needs only the value
	require.Equal(t, []uint64{funds + 10, funds - 10, funds},
		[]uint64{balance(w.points, carol), balance(w.points, bob), balance(w.payments, bob)})
	require.Equal(t, Market{Price: 1_000_010}, apptest.Query[Market](w.lend, "market", nil))
}

func TestWhoeverSuppliesAfterALoanGetsNoneOfItsFee(t *testing.T) {
	w := newWorld(t)
	carol, alice, bob := w.users[0], w.users[1], w.users[2]
	w.Run(w.supply(carol, 1000)).MustCommit()
	w.Run(w.borrow(alice, 2000, 1000)).MustCommit()
	w.Run(w.repay(alice)).MustCommit()
	w.Run(w.supply(bob, 909_000)).MustCommit()
	w.Submit(w.lend.Call(bob, "accrue", nil)).MustCommit()
	w.Run(w.Prepare(w.withdraw(bob, nil))).MustCommit()
	w.Run(w.Prepare(w.withdraw(carol, nil))).MustCommit()
	require.Equal(t, []uint64{funds + 10, funds}, []uint64{balance(w.points, carol), balance(w.points, bob)})
}

func TestADearShareTakesNobodysSupplyAndShutsNobodyOut(t *testing.T) {
	w := newWorld(t)
	carol, bob := w.users[0], w.users[1]
	w.Run(w.supply(bob, 1)).MustCommit()
	for i := range uint64(3) { // each fee of 1 goes to Bob's one share
		appraisal := Appraisal{w.payments.ID, 1, "loan"}
		loan := w.borrow(bob, 2000, 1+i)
		loan.Legs[1], loan.Messages[0], loan.Amounts[0].Min = w.pool.Call(bob, "appraise", appraisal), w.pool.Message(w.lend, appraisal), 1
		w.Run(loan).MustCommit()
		w.Run(w.Prepare(w.repay(bob))).MustCommit()
	}
	w.Run(w.supply(carol, 3)).MustFail(ErrFewShares) // it would buy nothing, and raise the price
	require.JSONEq(t, `{"shares": 2}`, string(w.Run(w.supply(carol, 8)).MustCommit().Legs[0].Result))

	w.Run(w.Prepare(w.withdraw(carol, nil))).MustCommit()
	w.Run(w.Prepare(w.withdraw(bob, nil))).MustCommit()
	w.Submit(w.lend.Call(bob, "accrue", nil)).MustCommit()
	require.Equal(t, Market{Price: priceUnit}, apptest.Query[Market](w.lend, "market", nil))
}

func TestLoansAtAMovingPriceDoNotWaitForEachOther(t *testing.T) {
	w := newWorld(t)
	w.Run(w.supplyAll(w.users[0])).MustCommit()
	var bundles []apptest.Bundle
	for _, who := range w.users[1:] {
		bundles = append(bundles, w.borrow(who, 2000, 1100))
	}
	for i, outcome := range w.RunTogether(bundles...) {
		require.Equal(t, 2, outcome.MustCommit().Slots)
		require.EqualValues(t, funds+1000+i, balance(w.points, w.users[1+i]))
		var holds []apptest.Hold
		for _, leg := range outcome.Legs {
			holds = append(holds, leg.Holds...)
		}
		require.Contains(t, holds, apptest.Hold{Key: unposted.Key(app.None{}), Mode: apptest.Count}, "no key is hot among loans")
	}
	hot := w.HotKeys()
	require.Len(t, hot, 1)
	require.Equal(t, unposted.Key(app.None{}), hot[0].Key, "only the supply reads what loans count")
}

func TestRepayingADebtIsNoSpendingOnTheMarket(t *testing.T) {
	w := newWorld(t)
	who, key := w.users[1], apptest.Account("session")
	w.Run(w.supply(w.users[0], funds)).MustCommit()
	w.Run(w.borrow(who, 2000, 1100)).MustCommit()
	grant := app.Grant{Key: key, Role: app.SessionKey, Methods: []string{"repay"}, Spend: 2000, Expires: apptest.Start.Unix() + 3600}
	w.ChangeKeys(who, who, app.KeyChange{Add: []app.Grant{grant}}, w.lend).MustCommit()
	b := w.repay(who)
	b.Legs[0] = w.lend.Call(key, "repay", Repayment{"debt", "pledged"}).For(who)
	w.Run(b).MustCommit()
}
