package apps_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/testing/pinned"
)

// subscription lets the key game spend 100, and 10 of usd, for a day.
func subscription(period int64, payees ...app.Payee) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{{
		Key: game, Role: app.SessionKey, Expires: apptest.Start.Add(24 * time.Hour).Unix(), Period: period, Payees: payees,
		Spend: 100, SpendAssets: map[string]uint64{string(usd): 10},
		Methods: []string{bank.CallTransfer, bank.CallSend, bank.CallAssetTransfer, bank.CallAssetSend, cards.CallBuyIn},
	}}}
}

// sendBy has the key game pay 5 of Alice's from payments to another chain.
func (w *world) sendBy(to *apptest.Chain, payee app.Account) apptest.Bundle {
	return w.Prepare(apptest.Bundle{Legs: []apptest.Leg{
		w.payments.Call(game, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: to.ID, To: payee, Amount: 5}}}).For(alice),
		to.Call(game, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: w.payments.ID, To: payee, Amount: 5}}}),
	}})
}

func TestASessionWithPayeesSpendsOnlyByPayingThem(t *testing.T) {
	w := newAssetWorld(t)
	w.change(alice, subscription(0, app.Payee{Account: bob}, app.Payee{Account: operator, Chain: w.cards.ID})).MustCommit()
	w.Submit(w.payBob(game, 10)).MustCommit()
	w.Submit(payUSD(w.payments, game, bob, 4).For(alice)).MustCommit()
	w.Run(w.sendBy(w.cards, operator)).MustCommit()

	toOperator := bank.Payment{To: operator, Amount: 1}
	for _, b := range []apptest.Bundle{
		{Legs: []apptest.Leg{w.payments.Call(game, bank.CallTransfer, toOperator).For(alice)}},
		{Legs: []apptest.Leg{w.payBob(game, 0).Then(bank.CallTransfer, toOperator)}},
		{Legs: []apptest.Leg{payUSD(w.payments, game, operator, 1).For(alice)}},
		{Legs: []apptest.Leg{w.cards.Call(game, cards.CallBuyIn, cards.BuyIn{Amount: 1}).For(alice)}},
		w.sendBy(w.cards, bob), w.sendBy(w.points, operator), w.sendBy(w.cards, alice),
		w.Prepare(apptest.Bundle{Legs: []apptest.Leg{
			w.payments.Call(game, bank.CallAssetSend, bank.AssetFlow{Asset: usd, Send: []bank.Remittance{{Chain: w.cards.ID, To: bob, Amount: 1}}}).For(alice),
			w.cards.Call(bob, bank.CallAssetReceive, bank.AssetFlow{Asset: usd, Receive: []bank.Remittance{{Chain: w.payments.ID, Amount: 1}}}),
		}}),
	} {
		w.Run(b).MustFail(app.ErrNotPayee)
	}
	w.Submit(w.payBob(game, 86)).MustFail(app.ErrOverCap)
	require.Equal(t, []app.Payee{{Account: bob, Chain: w.payments.ID}, {Account: operator, Chain: w.cards.ID}}, keysOf(w.payments)[1].Payees)

	w.change(alice, subscription(0)).MustCommit()
	w.Submit(w.payments.Call(game, bank.CallTransfer, toOperator).For(alice)).MustCommit()
	require.Empty(t, keysOf(w.payments)[1].Payees)
}

func TestASessionsCapsReturnInEachPeriod(t *testing.T) {
	w, sum := newAssetWorld(t), pinned.Sum(t, 6)
	w.change(alice, subscription(3600)).MustCommit()
	for range 2 {
		w.Submit(w.payBob(game, 90)).MustCommit()
		w.Submit(payUSD(w.payments, game, bob, 10).For(alice)).MustCommit()
		w.Advance(time.Hour - time.Second)
		w.Submit(w.payBob(game, 11)).MustFail(app.ErrOverCap)
		w.Submit(payUSD(w.payments, game, bob, 1).For(alice)).MustFail(app.ErrOverCap)
		require.EqualValues(t, 10, keysOf(w.payments)[1].Spend)
		w.Advance(time.Second)
		require.EqualValues(t, 100, keysOf(w.payments)[1].Spend)
	}
	w.Advance(5*time.Hour + time.Minute) // nothing is saved up, and the periods keep their times
	bundles := make([]apptest.Bundle, 22)
	for i := range bundles {
		bundles[i] = w.sendBy(w.cards, bob)
	}
	committed := 0
	for _, o := range w.RunTogether(bundles...) {
		if o.Err == nil {
			committed++
		}
	}
	require.Equal(t, 20, committed)
	w.Advance(59 * time.Minute)
	w.Submit(w.payBob(game, 100)).MustCommit()
	w.Advance(16 * time.Hour)
	w.Submit(w.payBob(game, 1)).MustFail(app.ErrNotAuthorized)
	_, _ = fmt.Fprintln(sum, w.payments.Digest())
}

func TestNoPaymentFollowsAChangeOfASessionsPayees(t *testing.T) {
	w := newWorld(t)
	w.change(alice, subscription(0, app.Payee{Account: bob, Chain: w.cards.ID})).MustCommit()
	narrowing := apptest.Bundle{Legs: []apptest.Leg{w.payments.Call(alice, app.SetKeysCall, subscription(0, app.Payee{Account: operator}))}}
	outcomes := w.RunTogether(w.sendBy(w.cards, bob), narrowing, w.sendBy(w.cards, bob))
	require.GreaterOrEqual(t, outcomes[1].MustCommit().Slots, outcomes[0].MustCommit().Slots)
	require.ErrorContains(t, outcomes[2].Err, "revokes its signer")
	w.Run(w.sendBy(w.cards, bob)).MustFail(app.ErrNotPayee)
}

func TestOnlyASessionUnderTodaysRulesHasPayeesOrAPeriod(t *testing.T) {
	w := newWorld(t)
	owner := grant(phone, app.OwnerKey)
	owner.Add[0].Period = 5
	for _, change := range []app.KeyChange{owner, subscription(-1), subscription(1 << 40), subscription(0, app.Payee{}), subscription(0, make([]app.Payee, 17)...)} {
		w.change(alice, change).MustFail(app.ErrBadArguments)
	}
	genesis, err := apps.Genesis(payments.Name, nil, nil, 0)
	require.NoError(t, err)
	old := w.Add("old", payments.New().Under(5), genesis)
	require.ErrorContains(t, w.Submit(old.Call(alice, app.SetKeysCall, subscription(5))).Err, `unknown field "period"`)
}
