package main

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
)

const funds = 4 * maxAmount

var alice, bob = apptest.Account("alice"), apptest.Account("bob")

type world struct {
	*apptest.Network
	banks [2]*apptest.Chain
	pool  *apptest.Chain
}

func newWorld(t require.TestingT, net *apptest.Network) world {
	data, err := (&bank.Genesis{Accounts: []app.Account{alice, bob}, Balance: funds}).Encode()
	require.NoError(t, err)
	w := world{
		Network: net, banks: [2]*apptest.Chain{net.Add("x", payments.New(), data), net.Add("y", payments.New(), data)},
	}
	w.pool = net.Add("pool", newPool(), []byte(`{"pair": [1, 2]}`), apptest.Contended())
	return w
}

// run calls the pool, with an amount coming in from or going out to each bank where it is not zero.
func (w world) run(who app.Account, call string, args any, in, out [2]uint64) *apptest.Outcome {
	b := apptest.Bundle{Legs: []apptest.Leg{w.pool.Call(who, call, args)}, Decider: w.pool}
	for side, chain := range w.banks {
		list := []bank.Remittance{{Chain: w.pool.ID, Amount: in[side] + out[side]}}
		payment := bank.Payment{To: who, Amount: list[0].Amount}
		if in[side] > 0 {
			b.Legs = append(b.Legs, chain.Call(who, bank.CallSend, bank.Flow{Send: list}))
			b.Messages = append(b.Messages, bank.Message(chain.ID, w.pool.ID, payment))
		} else if out[side] > 0 {
			b.Legs = append(b.Legs, chain.Call(who, bank.CallReceive, bank.Flow{Receive: list}))
			b.Messages = append(b.Messages, bank.Message(w.pool.ID, chain.ID, payment))
		}
	}
	return w.Run(b)
}

func (w world) add(who app.Account, x, y, least uint64) *apptest.Outcome {
	return w.run(who, "add", Shares{least}, [2]uint64{x, y}, [2]uint64{})
}

func (w world) swap(who app.Account, side int, amount, least uint64) *apptest.Outcome {
	var in, out [2]uint64
	in[side], out[1-side] = amount, least
	return w.run(who, "swap", Swap{From: w.banks[side].ID, Out: least}, in, out)
}

func (w world) balance(side int, who app.Account) uint64 {
	return apptest.Query[bank.Balance](w.banks[side], bank.QueryBalance, bank.Holder{Account: who}).Balance
}

func (w world) holdings(who app.Account) Holdings {
	return apptest.Query[Holdings](w.pool, "holdings", bank.Holder{Account: who})
}

func TestASwapPaysWhatWasSignedAndKeepsTheRestAsCredit(t *testing.T) {
	w := newWorld(t, apptest.New(t))
	w.swap(bob, 0, 1000, 1).MustFail(bank.ErrUntrusted) // an empty pool has nothing to return
	w.add(alice, 10_000, 10_000, 10_000).MustCommit()
	w.add(bob, 100, 200, 101).MustFail(ErrSlippage)
	require.Equal(t, Amount{2, 906}, apptest.Query[Amount](w.pool, "quote", Amount{1, 1000}))
	w.swap(bob, 0, 1000, 907).MustFail(ErrSlippage)
	w.swap(bob, 0, 1000, 900).MustCommit()
	require.Equal(t, []uint64{funds - 1000, funds + 900}, []uint64{w.balance(0, bob), w.balance(1, bob)})
	require.Equal(t, Holdings{Credits: [2]uint64{0, 6}}, w.holdings(bob))

	w.run(bob, "withdraw", Amount{2, 7}, [2]uint64{}, [2]uint64{0, 7}).MustFail(app.ErrInsufficient)
	w.run(bob, "withdraw", Amount{2, 6}, [2]uint64{}, [2]uint64{0, 6}).MustCommit()
	w.Submit(w.pool.Call(alice, "remove", Shares{10_000})).MustCommit()
	require.Equal(t, Holdings{Credits: [2]uint64{11_000, 9094}}, w.holdings(alice))
	require.Empty(t, w.HotKeys())
}

func TestSwapsAtAMovingPriceSendOnAllThatTheyGain(t *testing.T) {
	w := newWorld(t, apptest.New(t))
	w.add(alice, 10_000, 10_000, 10_000).MustCommit()
	x, y := w.banks[0], w.banks[1]
	swap := apptest.Bundle{
		Legs: []apptest.Leg{
			x.Call(bob, bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: w.pool.ID, Amount: 1000}}}),
			w.pool.Call(bob, "swap", Swap{From: x.ID, Open: "gain"}),
			y.Call(bob, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: w.pool.ID, Open: "gain"}}}),
		},
		Messages: []app.Message{
			bank.Message(x.ID, w.pool.ID, bank.Payment{To: bob, Amount: 1000}), bank.OpenMessage(w.pool.ID, y.ID, bob, "gain"),
		},
		Amounts: []app.OpenAmount{w.pool.Sets("gain", 700, 1000)}, Decider: w.pool,
	}
	outcomes := w.RunTogether(swap, swap, swap)
	require.Equal(t, Amount{2, 906}, apptest.Result[Amount](outcomes[0], 1))
	require.Equal(t, Amount{2, 755}, apptest.Result[Amount](outcomes[1], 1))
	outcomes[2].MustFail(app.ErrOutOfBounds)
	require.EqualValues(t, funds+906+755, w.balance(1, bob))
	require.Zero(t, w.holdings(bob))
}

func TestValueIsConservedAndNoSwapLowersTheProduct(t *testing.T) {
	product := func(p Pool) *big.Int {
		return new(big.Int).Mul(new(big.Int).SetUint64(p.Reserves[0]), new(big.Int).SetUint64(p.Reserves[1]))
	}
	rapid.Check(t, func(t *rapid.T) {
		w, amounts := newWorld(t, apptest.New(t)), rapid.Uint64Range(1, maxAmount+1)
		for range 12 {
			who, amount := rapid.SampledFrom([]app.Account{alice, bob}).Draw(t, "who"), amounts.Draw(t, "amount")
			before := apptest.Query[Pool](w.pool, "pool", nil)
			var outcome *apptest.Outcome
			switch step := rapid.IntRange(0, 3).Draw(t, "step"); step {
			case 0, 1:
				outcome = w.swap(who, step, amount, 1)
				require.GreaterOrEqual(t, product(apptest.Query[Pool](w.pool, "pool", nil)).Cmp(product(before)), 0)
			case 2:
				outcome = w.add(who, amount, amounts.Draw(t, "other"), 0)
			default:
				outcome = w.Submit(w.pool.Call(who, "remove", Shares{min(amount, w.holdings(who).Shares)}))
			}
			require.Empty(t, outcome.Panic)
			for side, total := range apptest.Query[Pool](w.pool, "pool", nil).Reserves {
				total += w.balance(side, alice) + w.holdings(alice).Credits[side]
				require.EqualValues(t, 2*funds, total+w.balance(side, bob)+w.holdings(bob).Credits[side])
			}
		}
	})
}
