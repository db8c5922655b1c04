package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

var oraclePercent = app.NewTable[app.None, uint64]("percent")

// declareSwap has the oracle buy collateral at a price that anyone sets, in percent.
func declareSwap(a *app.Application) {
	app.Call(a, "set", "", func(ctx *app.Context, percent uint64) (app.None, error) {
		oraclePercent.Set(ctx, app.None{}, percent)
		_, _, err := bank.ReceivePayment(ctx, 2)
		return app.None{}, err
	})
	app.Call(a, "swap", "", func(ctx *app.Context, s swap) (app.None, error) {
		_, paid, err := bank.ReceivePayment(ctx, s.From)
		if err != nil {
			return app.None{}, err
		}
		percent, _ := oraclePercent.Get(ctx, app.None{})
		out, err := ctx.SetAmount(s.Open, paid.Scale(percent, 100).Max())
		if err != nil {
			return app.None{}, err
		}
		return app.None{}, bank.SendPayment(ctx, 2, ctx.Signer(), out)
	})
}

// setPrice also gives the oracle points to pay with.
func (w world) setPrice(percent uint64) {
	funding := bank.Flow{Send: []bank.Remittance{{Chain: w.pool.ID, Amount: 5000}}}
	w.Run(w.Prepare(apptest.Bundle{Legs: []apptest.Leg{
		w.points.Call(w.users[9], bank.CallSend, funding), w.pool.Call(w.users[9], "set", percent),
	}})).MustCommit()
}

func TestALoanIsLiquidatedOnceAndOnlyWhileItIsUnsafe(t *testing.T) {
	w := newWorld(t)
	lender, ann, bob := w.users[0], w.users[1], w.users[2]
	w.Run(w.supply(lender, 10_000)).MustCommit()
	w.Run(w.borrow(ann, 2000, 1100)).MustCommit() // she owes 1,010
	w.Run(w.borrow(bob, 2000, 1100)).MustCommit()
	w.setPrice(64)
	for range 3 {
		w.Advance(errandLife)
		outcomes := w.Carry()
		require.Len(t, outcomes, 2, "each loan has one errand")
		outcomes[0].MustFail(app.ErrOutOfBounds)
	}
	w.Submit(w.lend.Call(ann, "liquidate", loanIn(w, bob))).MustFail(app.ErrNotAuthorized)

	w.Run(w.Prepare(w.repay(bob))).MustCommit()
	w.setPrice(60)
	outcomes := w.Carry()
	if outcomes[0].Err != nil { // the errands have no order
		outcomes[0], outcomes[1] = outcomes[1], outcomes[0]
	}
	outcomes[0].MustCommit()
	outcomes[1].MustFail(ErrLoanChanged)
	require.Equal(t, Loan{Account: ann}, loanIn(w, ann))
	w.Advance(errandLife)
	require.Empty(t, w.Errands())

	w.Run(w.Prepare(w.withdraw(lender, nil))).MustCommit()
	require.EqualValues(t, funds+200+11, balance(w.points, lender), "with 1,200 for Ann's 1,000, and Bob's fee")
	require.Empty(t, w.Advance(time.Hour))
}

func loanIn(w world, account app.Account) Loan {
	p := apptest.Query[Position](w.lend, "position", bank.Holder{Account: account})
	return Loan{account, p.Debt, p.Collateral}
}
