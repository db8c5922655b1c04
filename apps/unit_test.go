package apps_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/testing/pinned"
)

// addInUSD adds a chain whose unit is usd, and checks all books at the end.
func (w *world) addInUSD(application *app.Application, options ...apptest.Option) *apptest.Chain {
	genesis, err := (&bank.Genesis{Unit: usd, Operator: operator}).Encode()
	require.NoError(w.t, err)
	c := w.Add(application.Name()+"-usd", application, genesis, options...)
	w.inUSD = append(w.inUSD, c)
	w.t.Cleanup(func() {
		own := w.booksOf("")
		require.Empty(w.t, append(own.Faults, own.Unchecked...))
	})
	return c
}

// withUSD is a bundle whose second leg gets usd from its home.
func (w *world) withUSD(who app.Account, amount uint64, to *apptest.Chain, method string, args any) *apptest.Outcome {
	pay := w.payments.Call(who, bank.CallAssetSend, bank.AssetFlow{Asset: usd, Send: []bank.Remittance{{Chain: to.ID, Amount: amount}}})
	return w.Run(w.Prepare(apptest.Bundle{Legs: []apptest.Leg{pay, to.Call(who, method, args)}}))
}

func TestAnExchangeTradesInAnAsset(t *testing.T) {
	w := newAssetWorld(t)
	perps := w.addInUSD(exchange.New(), apptest.Contended())
	w.Submit(w.mint(operator, carol, 500, "")).MustCommit()
	buy := exchange.Order{Ticket: exchange.Ticket{Side: exchange.Buy, Price: 1000}, Size: 2, FillOrKill: true, Flow: receive(w.payments, 300)}
	w.withUSD(alice, 300, perps, exchange.CallOrder, buy).MustFail(exchange.ErrNotFilled) // the operator has no money to quote with
	sell := exchange.Order{Ticket: exchange.Ticket{Side: exchange.Sell, Price: 1000}, Size: 3, Flow: receive(w.payments, 500)}
	w.withUSD(carol, 500, perps, exchange.CallOrder, sell).MustCommit()
	w.withUSD(alice, 300, perps, exchange.CallOrder, buy).MustCommit()
	w.Submit(perps.Call(operator, exchange.CallSetMark, exchange.Mark{Price: 1010})).MustCommit()
	require.Equal(t, []int{700, 100, 100}, []int{holding(w.payments, alice), holding(perps, alice), balance(perps, alice)})
	require.Equal(t, "800", w.books().Chains[5].Found.String(), "with positions and the order")

	w.Run(w.Prepare(apptest.Bundle{Amounts: []app.OpenAmount{perps.Sets("all", 1, 800)}, Legs: []apptest.Leg{
		perps.Call(alice, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: w.payments.ID, Open: "all", All: true}}}),
		w.payments.Call(alice, bank.CallAssetReceive, bank.AssetFlow{Asset: usd, Receive: []bank.Remittance{{Chain: perps.ID, Open: "all"}}}),
	}})).MustCommit()
	require.Equal(t, []int{800, 0}, []int{holding(w.payments, alice), balance(perps, alice)})
}

func TestATableTakesAnAssetAndItsCallsStayTheSame(t *testing.T) {
	w := newAssetWorld(t)
	tables := w.addInUSD(cards.New())
	w.withUSD(alice, 60, tables, cards.CallBuyIn, cards.BuyIn{Table: 3, Amount: 50, Flow: receive(w.payments, 60)}).MustCommit()
	w.Run(moveUSD(alice, 40, w.payments, tables)).MustCommit()
	w.Submit(payUSD(tables, alice, carol, 45)).MustCommit()
	w.Submit(payUSD(tables, alice, carol, 6)).MustFail(app.ErrInsufficient)
	w.Submit(tables.Call(carol, bank.CallTransfer, bank.Payment{To: bob, Amount: 5})).MustCommit()
	w.Run(moveUSD(carol, 40, tables, w.payments, w.points)).MustCommit()
	require.Equal(t, []int{5, 5, 40}, []int{balance(tables, alice), holding(tables, bob), holding(w.points, carol)})
}

func TestNothingButItsHomesAssetBecomesAChainsUnit(t *testing.T) {
	w := newAssetWorld(t)
	c := w.addInUSD(payments.New())
	w.Run(moveUSD(alice, 100, w.payments, c)).MustCommit()
	w.Run(moveUSD(alice, 100, w.payments, w.cards)).MustCommit()
	pair := func(a, b apptest.Leg) *apptest.Outcome {
		return w.Run(w.Prepare(apptest.Bundle{Legs: []apptest.Leg{a, b}}))
	}
	to := func(other *apptest.Chain) []bank.Remittance { return []bank.Remittance{{Chain: other.ID, Amount: 5}} }
	taking := func(from *apptest.Chain) apptest.Leg { return c.Call(alice, bank.CallReceive, receive(from, 5)) }

	pair(w.payments.Call(alice, bank.CallSend, bank.Flow{Send: to(c)}), taking(w.payments)).MustFail(bank.ErrWrongPayment)
	pair(c.Call(alice, bank.CallSend, bank.Flow{Send: to(w.payments)}), w.payments.Call(alice, bank.CallReceive, receive(c, 5))).MustFail(bank.ErrWrongPayment)
	pair(c.Call(alice, bank.CallSend, bank.Flow{Send: to(w.cards)}), w.cards.Call(alice, bank.CallReceive, receive(c, 5))).MustFail(bank.ErrNotFromHome)

	w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "eur"})).MustCommit()
	w.Submit(w.payments.Call(operator, bank.CallAssetMint, bank.Mint{Asset: "eur@2", To: alice, Amount: 5})).MustCommit()
	pair(w.payments.Call(alice, bank.CallAssetSend, bank.AssetFlow{Asset: "eur@2", Send: to(c)}), taking(w.payments)).MustFail(bank.ErrWrongPayment)

	forger := app.New("forger", 1)
	app.Call(forger, "pay", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, ctx.Send(c.ID, usd.Note(bank.PaymentMessage{To: alice, Amount: 5}))
	})
	liar := w.Add("forger", forger, nil)
	pair(liar.Call(alice, "pay", nil), taking(liar)).MustFail(bank.ErrNotFromHome)

	freeze := bank.Freeze{Asset: usd, Account: alice, Chains: []app.ChainID{c.ID}}
	w.Run(w.same(operator, bank.CallAssetFreeze, freeze, w.payments, c)).MustFail(bank.ErrIsUnit)
	require.Equal(t, 100, balance(c, alice))
}

func TestAChainWhoseUnitIsAnAssetBeginsWithNone(t *testing.T) {
	for fields, want := range map[string]string{
		`"unit":"usd@2","balance":5`:             "no balances",
		`"unit":"usd@2","keyless":5`:             "no balances",
		`"unit":"usd@2","trusted":[2]`:           "trust no other",
		`"unit":"usd@2","receive_only":[3]`:      "trust no other",
		`"unit":"usd@1"`:                         "another chain",
		`"unit":"usd"`:                           "named as",
		`"operator":"` + operator.String() + `"`: "goes with",
	} {
		_, err := resolve.Genesis(payments.New(), 1, []byte(`{"version":1,`+fields+`}`))
		require.ErrorContains(t, err, want, fields)
	}
	generous := bank.New("generous", 1, bank.Extension{Genesis: func(ctx *app.Context, g *bank.Genesis) error { return g.Grant(ctx, alice, 1) }})
	_, err := resolve.Genesis(generous, 1, []byte(`{"version":1,"unit":"usd@2"}`))
	require.ErrorContains(t, err, "grant none")
}

func capped(spend, ofUSD uint64) app.KeyChange {
	change := session(game, spend, bank.CallTransfer, bank.CallAssetTransfer)
	change.Add[0].SpendAssets = map[string]uint64{string(usd): ofUSD, "eur@2": 7}
	return change
}

func TestASessionsCapForAChainsUnitBinds(t *testing.T) {
	for _, caps := range [][2]uint64{{900, 30}, {30, 900}, {0, 30}} {
		w := newAssetWorld(t)
		c := w.addInUSD(payments.New())
		w.Run(moveUSD(alice, 1000, w.payments, c)).MustCommit()
		w.ChangeKeys(alice, alice, capped(caps[0], caps[1]), c).MustCommit()
		w.Submit(payUSD(c, game, bob, 31).For(alice)).MustFail(app.ErrOverCap)
		w.Submit(payUSD(c, game, bob, 20).For(alice)).MustCommit()
		w.Submit(c.Call(game, bank.CallTransfer, bank.Payment{To: bob, Amount: 11}).For(alice)).MustFail(app.ErrOverCap)
		shown := keysOf(c)[1]
		require.Equal(t, []any{uint64(10), map[string]uint64{"eur@2": 7}}, []any{shown.Spend, shown.SpendAssets})
	}
}

func TestACapForAChainsUnitFromVersion6IsNotShown(t *testing.T) {
	w, sum := newAssetWorld(t), pinned.Sum(t, 6)
	c := w.addInUSD(payments.New().Under(6))
	w.Run(moveUSD(alice, 1000, w.payments, c)).MustCommit()
	w.ChangeKeys(alice, alice, capped(900, 30), c).MustCommit()
	w.Submit(payUSD(c, game, bob, 31).For(alice)).MustCommit()
	digest := c.Digest()
	sum.Write(digest[:])
	shown := keysOf(c)[1]
	require.Equal(t, []any{uint64(869), map[string]uint64{"eur@2": 7}}, []any{shown.Spend, shown.SpendAssets})
}
