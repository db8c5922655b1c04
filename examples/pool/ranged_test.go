package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
)

func TestAnUnfundedSwapMovesTheRangedPrice(t *testing.T) {
	for call, want := range map[string]uint64{"swap": 995, "swap_ranged": 249} {
		w := newWorld(t, apptest.New(t))
		w.add(alice, 500_000, 500_000, 1).MustCommit()
		x, y := w.banks[0], w.banks[1]
		swap := func(who app.Account, amount uint64) apptest.Bundle {
			b := apptest.Bundle{
				Legs: []apptest.Leg{
					x.Call(who, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: w.pool.ID, Amount: amount}}}),
					w.pool.Call(who, call, Swap{From: x.ID, Open: "gain"}),
					y.Call(who, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: w.pool.ID, Open: "gain"}}}),
				},
				Messages: []app.Message{
					bank.Message(x.ID, w.pool.ID, bank.Payment{To: who, Amount: amount}), bank.OpenMessage(w.pool.ID, y.ID, who, "gain"),
				},
				Amounts: []app.OpenAmount{w.pool.Sets("gain", 1, amount/2+500)}, Decider: y,
			}
			if call == "swap" {
				b.Decider = w.pool
			}
			return b
		}
		outcomes := w.RunTogether(swap(apptest.Account("nobody"), 500_000), swap(bob, 1000))
		outcomes[0].MustFail(app.ErrInsufficient)
		require.Equal(t, want, w.balance(1, bob)-funds, call)
	}
}
