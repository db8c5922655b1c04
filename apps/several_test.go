package apps_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

func TestTheCallsOfALegTakeEffectTogether(t *testing.T) {
	w := newWorld(t)
	withFee := func(fee uint64) apptest.Leg {
		return w.payments.Call(alice, bank.CallTransfer, bank.Payment{To: bob, Amount: 30}).Then(bank.CallTransfer, bank.Payment{To: operator, Amount: fee})
	}
	require.ErrorContains(t, w.Submit(withFee(funds-29)).MustFail(app.ErrInsufficient).Err, "call 2, transfer: ")
	require.ErrorContains(t, w.Submit(withFee(1).Then("nothing", nil)).MustFail(app.ErrUnknownMethod).Err, "call 3, nothing: ")
	require.Equal(t, funds, balance(w.payments, bob))

	o := w.Run(w.Prepare(apptest.Bundle{Legs: []apptest.Leg{
		withFee(1).Then(bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: w.exchange.ID, Amount: 5}, {Chain: w.exchange.ID, Amount: 6}}}),
		w.exchange.Call(alice, bank.CallReceive, receive(w.payments, 5)).Then(bank.CallReceive, receive(w.payments, 6)),
	}})).MustCommit()
	require.Equal(t, []any{"[null,null,null]", 4}, []any{string(o.Legs[0].Result), len(o.Legs[0].Events)})
	require.Equal(t, []int{funds - 42, funds + 11}, []int{balance(w.payments, alice), balance(w.exchange, alice)})
}

func TestTheCallsOfALegShareItsLimitOnClaims(t *testing.T) {
	w := newWorld(t)
	books := app.New("books", 1)
	app.Call(books, bank.CallReceive, "", func(ctx *app.Context, _ bank.Flow) (app.None, error) {
		_, _, err := bank.ReceivePayment(ctx, w.payments.ID)
		return app.None{}, err
	})
	for _, chain := range []*apptest.Chain{w.points, w.Add("books", books, nil)} {
		claim, message := receive(w.payments, bank.MaxClaim), bank.Message(w.payments.ID, chain.ID, bank.Payment{To: bob, Amount: bank.MaxClaim})
		w.Run(apptest.Bundle{
			Legs:     []apptest.Leg{chain.Call(bob, bank.CallReceive, claim).Then(bank.CallReceive, claim), w.payments.Call(bob, bank.CallSend, nil)},
			Messages: []app.Message{message, message}, Decider: w.payments,
		}).MustFail(bank.ErrClaimLimit)
	}
}

func TestAPaymentOfNothingIsInNobodyElsesHistory(t *testing.T) {
	w, pauper := newWorld(t), apptest.Account("pauper")
	require.Empty(t, w.Submit(w.payments.Call(pauper, bank.CallTransfer, bank.Payment{To: bob})).MustCommit().Legs[0].Events)
	for _, open := range []string{"", "rest"} {
		b := apptest.Bundle{Legs: []apptest.Leg{
			w.payments.Call(pauper, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: w.points.ID, To: bob, Open: open, All: open != ""}}}),
			w.points.Call(pauper, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: w.payments.ID, To: bob, Open: open}}}),
		}}
		if open != "" {
			b.Amounts = []app.OpenAmount{w.payments.Sets(open, 0, 9)}
		}
		for _, leg := range w.Run(w.Discover(b)).MustCommit().Legs {
			for _, event := range leg.Events {
				require.NotContains(t, string(event.Data), bob.String())
			}
		}
	}
}

func TestPrepareLetsTheLegWithTheHotKeyDecide(t *testing.T) {
	w, auction := newWorld(t), app.New("auction", 1)
	app.Call(auction, "bid", "", func(ctx *app.Context, own bool) (app.None, error) {
		key, signer := "bids", ctx.Signer()
		if own {
			key += string(signer[:])
		}
		ctx.Set(key, append(ctx.Get(key), 1))
		return app.None{}, nil
	})
	market := w.Add("market", auction, nil)
	bid := func(bidder app.Account, own bool) apptest.Bundle {
		return w.Prepare(apptest.Bundle{Legs: []apptest.Leg{w.payments.Call(bidder, bank.CallTransfer, bank.Payment{To: bob}), market.Call(bidder, "bid", own)}})
	}
	require.Nil(t, bid(alice, true).Decider, "it would only take a slot longer")
	var bids []apptest.Bundle
	for i := range 200 {
		bids = append(bids, bid(app.Account{1, byte(i)}, false))
	}
	for _, o := range w.RunTogether(bids...) {
		o.MustCommit()
	}
}
