package apptest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

var (
	alice, bob = apptest.Account("alice"), apptest.Account("bob")
	balances   = app.NewCounters[app.Account]("balance")
	price      = app.NewConstants[app.None, uint64]("price")
	nextSeat   = app.NewTable[app.None, uint32]("next")
)

// shop serves as both chains: the one that is paid on, and the one that sells numbered seats.
func shop() *app.Application {
	a := app.New("shop", 1)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		price.Set(ctx, app.None{}, 6)
		_ = balances.Add(ctx, alice, 10)
		return balances.Add(ctx, bob, 10)
	})
	app.Call(a, "pay", "", func(ctx *app.Context, to app.ChainID) (app.None, error) {
		amount, _ := price.Get(ctx, app.None{})
		if err := balances.Take(ctx, ctx.Signer(), amount); err != nil {
			return app.None{}, err
		}
		return app.None{}, ctx.SendJSON(to, amount)
	})
	app.Call(a, "buy", "", func(ctx *app.Context, from app.ChainID) (uint32, error) {
		seat, _ := nextSeat.Get(ctx, app.None{})
		nextSeat.Set(ctx, app.None{}, seat+1)
		return seat + 1, ctx.ReceiveJSON(from, new(uint64))
	})
	app.Query(a, "balance", "", func(v *app.View, of app.Account) (uint64, error) { return balances.Get(v, of), nil })
	return a
}

func purchase(coins, seats *apptest.Chain, buyer app.Account) apptest.Bundle {
	return apptest.Bundle{
		Legs:     []apptest.Leg{coins.Call(buyer, "pay", seats.ID), seats.Call(buyer, "buy", coins.ID)},
		Messages: []app.Message{coins.Message(seats, 6)},
	}
}

func TestQueriesAndDryRunsSeeTheAdvancedTime(t *testing.T) {
	a := app.New("clock", 1)
	app.Query(a, "now", "", func(v *app.View, _ app.None) (int64, error) { return v.Time().Unix(), nil })
	app.Call(a, "tell", "", func(ctx *app.Context, _ app.None) (int64, error) { return ctx.Time().Unix(), nil })
	net := apptest.New(t)
	clock := net.Add("clock", a, nil)
	require.Equal(t, apptest.Start.Unix(), apptest.Query[int64](clock, "now", nil))

	net.Advance(time.Hour)
	want := apptest.Start.Add(time.Hour).Unix()
	require.Equal(t, want, apptest.Query[int64](clock, "now", nil))
	tried := apptest.Query[app.Tried](clock, app.TryQuery, app.Trial{Signer: alice, Call: "tell"})
	require.Equal(t, fmt.Sprint(want), string(tried.Result))
	require.Equal(t, want, apptest.Result[int64](net.Submit(clock.Call(alice, "tell", nil)), 0))
}

func TestABundleLandsOnAllChainsOrNone(t *testing.T) {
	net := apptest.New(t)
	coins, seats := net.Add("coins", shop(), nil), net.Add("seats", shop(), nil)
	first := net.Run(purchase(coins, seats, alice))
	require.EqualValues(t, 1, apptest.Result[uint32](first, 1))
	require.Equal(t, []apptest.Hold{{Key: balances.Key(alice), Mode: apptest.Count}}, first.Legs[0].Holds)
	require.Equal(t, []apptest.Hold{{Key: "next/", Mode: apptest.Exclusive}}, first.Legs[1].Holds)

	require.Same(t, coins, net.Run(purchase(coins, seats, alice)).MustFail(app.ErrInsufficient).Culprit)
	net.Submit(seats.Call(bob, "buy", coins.ID)).MustFail(app.ErrMessages)
	require.EqualValues(t, 4, apptest.Query[uint64](coins, "balance", alice))
	require.Empty(t, net.HotKeys())

	require.EqualValues(t, 2, apptest.Result[uint32](net.Run(purchase(coins, seats, bob)), 1))
	require.Equal(t, []apptest.HotKey{{Chain: seats, Key: "next/", Method: "buy"}}, net.HotKeys())
	require.Contains(t, net.HotKeys()[0].String(), "seats: buy holds next/")
}

func TestADecidingLegHoldsNothing(t *testing.T) {
	net := apptest.New(t)
	coins, seats := net.Add("coins", shop(), nil, apptest.Contended()),
		net.Add("seats", shop(), nil, apptest.Contended())
	net.Run(purchase(coins, seats, alice)).MustFail(app.NewError("no_hold", ""))
	for _, buyer := range []app.Account{alice, bob} {
		bundle := purchase(coins, seats, buyer)
		bundle.Decider = seats
		require.Empty(t, net.Run(bundle).MustCommit().Legs[1].Holds)
	}
	require.Empty(t, net.HotKeys())
}

// fatal turns a test's failure into a panic that can be looked at.
type fatal struct{}

func (fatal) Helper()                           {}
func (fatal) Fatalf(format string, args ...any) { panic(fmt.Errorf(format, args...)) }

func failureOf(f func(net *apptest.Network)) (err error) {
	defer func() { err, _ = recover().(error) }()
	f(apptest.New(fatal{}))
	return nil
}

func TestNondeterminismIsCaught(t *testing.T) {
	var runs byte
	leak := func(ctx *app.Context) {
		runs++
		ctx.Set("a", []byte{runs})
	}
	a := app.New("leaky", 1)
	a.Genesis(func(ctx *app.Context, data []byte) error {
		if data != nil {
			leak(ctx)
		}
		return nil
	})
	app.Call(a, "write", "", func(ctx *app.Context, _ app.None) (app.None, error) { leak(ctx); return app.None{}, nil })
	app.Call(a, "answer", "", func(*app.Context, app.None) (byte, error) { runs++; return runs, nil })
	app.Query(a, "ask", "", func(*app.View, app.None) (byte, error) { runs++; return runs, nil })
	for _, f := range []func(*apptest.Network){
		func(net *apptest.Network) { net.Add("c", a, []byte{1}) },
		func(net *apptest.Network) { net.Submit(net.Add("c", a, nil).Call(alice, "write", nil)) },
		func(net *apptest.Network) { net.Submit(net.Add("c", a, nil).Call(alice, "answer", nil)) },
		func(net *apptest.Network) { _, _ = net.Add("c", a, nil).Ask("ask", nil) },
	} {
		require.ErrorContains(t, failureOf(f), "not deterministic")
	}
}

func TestMistakesInATestAreNamed(t *testing.T) {
	for want, f := range map[string]func(*apptest.Network, *apptest.Chain, apptest.Leg){
		"1 to 8 legs":        func(n *apptest.Network, _ *apptest.Chain, _ apptest.Leg) { n.Submit() },
		"a chain of its own": func(n *apptest.Network, _ *apptest.Chain, l apptest.Leg) { n.Submit(l, l) },
		"c refused":          func(n *apptest.Network, _ *apptest.Chain, l apptest.Leg) { n.Submit(l).MustCommit() },
		"one of several legs": func(n *apptest.Network, c *apptest.Chain, l apptest.Leg) {
			n.Run(apptest.Bundle{Legs: []apptest.Leg{l}, Decider: c})
		},
	} {
		require.ErrorContains(t, failureOf(func(net *apptest.Network) {
			c := net.Add("c", shop(), nil)
			f(net, c, c.Call(alice, "buy", 2))
		}), want)
	}
}
