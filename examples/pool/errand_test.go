package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

// newTreasury sells 1,000 of chain x for chain y's value in the pool, at a set time and with nobody's key. docs/build/errands.md shows it.
func newTreasury(x, y, pool app.ChainID) *app.Application {
	a := app.New("treasury", 1)
	app.Call(a, "plan", "Plans the sale.", func(ctx *app.Context, at time.Time) (app.None, error) {
		return app.None{}, ctx.Schedule("sale", at, "sell", uint64(1000))
	})
	app.Scheduled(a, "sell", "Sells in the pool.", func(ctx *app.Context, amount uint64) error {
		return ctx.PlaceErrand(app.Errand{
			Party: "treasury", Within: 5 * time.Second, Decider: pool,
			Amounts: []app.OpenAmount{{Name: "proceeds", Setter: pool, Min: 900, Max: 1100}},
			Legs: []app.ErrandLeg{
				app.On(x, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: pool, Amount: amount}}}),
				app.On(pool, "swap", Swap{From: x, Open: "proceeds"}),
				app.On(y, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: pool, Open: "proceeds"}}}),
			},
			Lapsed: app.Later("sell", amount), // try again
		})
	})
	return a
}

func TestAProgramSellsInThePoolOnceThePriceAllows(t *testing.T) {
	w := newWorld(t, apptest.New(t))
	home := w.Add("treasury", newTreasury(w.banks[0].ID, w.banks[1].ID, w.pool.ID), nil)
	party := app.PartyAccount(home.ID, "treasury")
	w.add(alice, 100_000, 100_000, 1).MustCommit()
	w.Submit(w.banks[0].Call(alice, bank.CallTransfer, bank.Payment{To: party, Amount: 1500})).MustCommit()
	w.Submit(home.Call(alice, "plan", apptest.Start.Add(time.Hour))).MustCommit()
	w.Advance(time.Hour)

	w.swap(bob, 0, 20_000, 16_000).MustCommit()
	w.Carry()[0].MustFail(app.ErrOutOfBounds)
	w.Advance(5 * time.Second)[0].MustCommit()
	require.Equal(t, []uint64{1500, 0}, []uint64{w.balance(0, party), w.balance(1, party)})

	w.swap(bob, 1, 16_000, 1).MustCommit()
	prepared := w.Errands()[0]
	w.swap(bob, 1, 1000, 1).MustCommit() // the price moves after the dry run
	worth := apptest.Query[Amount](w.pool, "quote", Amount{w.banks[0].ID, 1000})
	require.Equal(t, 2, w.Run(prepared).MustCommit().Slots)
	require.Equal(t, []uint64{500, worth.Amount}, []uint64{w.balance(0, party), w.balance(1, party)})
	require.Empty(t, w.Advance(time.Hour))
}
