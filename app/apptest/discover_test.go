package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
)

func TestPrepareChoosesTheDecidingLeg(t *testing.T) {
	counting, writing := app.New("counting", 1), app.New("writing", 1)
	app.Call(counting, "go", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, bank.Balances.Add(ctx, ctx.Signer(), 1)
	})
	last := app.NewTable[app.None, app.Account]("last_caller")
	app.Call(writing, "go", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		last.Set(ctx, app.None{}, ctx.Signer())
		return app.None{}, nil
	})
	net, ann := apptest.New(t), apptest.Account("ann")
	first := net.Add("first", counting, nil, apptest.Contended())
	second := net.Add("second", writing, nil, apptest.Contended())
	b := apptest.Bundle{Legs: []apptest.Leg{first.Call(ann, "go", nil), second.Call(ann, "go", nil)}}
	require.Same(t, second, net.Prepare(b).Decider, "the first only counts")
	net.Run(net.Prepare(b)).MustCommit()

	b.Decider = first
	net.Run(net.Prepare(b)).MustFail(&app.Error{Code: "no_hold"})

	calm := []apptest.Leg{net.Add("third", counting, nil).Call(ann, "go", nil), net.Add("fourth", writing, nil).Call(ann, "go", nil)}
	require.Equal(t, "fourth", net.Prepare(apptest.Bundle{Legs: calm}).Decider.Name, "all callers write one key there")
	calm[1] = net.Add("fifth", counting, nil).Call(ann, "go", nil)
	require.Nil(t, net.Prepare(apptest.Bundle{Legs: calm}).Decider, "without one it ends a slot sooner")
}

func TestDiscoverFollowsValueThroughThreeChains(t *testing.T) {
	net, ann := apptest.New(t), apptest.Account("ann")
	genesis, err := (&bank.Genesis{Trusted: []app.ChainID{1, 2, 3}, Accounts: []app.Account{ann}, Balance: 10}).Encode()
	require.NoError(t, err)
	var chains [3]*apptest.Chain
	for i, name := range []string{"first", "second", "third"} {
		chains[i] = net.Add(name, payments.New(), genesis)
	}
	move := func(chain app.ChainID, amount uint64) []bank.Remittance {
		return []bank.Remittance{{Chain: chain, Amount: amount}}
	}
	relay := apptest.Bundle{Legs: []apptest.Leg{
		chains[2].Call(ann, "receive", bank.Flow{Receive: move(2, 15)}),
		chains[1].Call(ann, "send", bank.Flow{Receive: move(1, 8), Send: move(3, 15)}),
		chains[0].Call(ann, "send", bank.Flow{Send: move(2, 8)}),
	}}
	net.Run(relay).MustFail(app.ErrMessages)
	net.Run(net.Discover(relay)).MustCommit()
	require.EqualValues(t, 25, apptest.Query[bank.Balance](chains[2], "balance", bank.Holder{Account: ann}).Balance)

	all := apptest.Bundle{Amounts: []app.OpenAmount{chains[2].Sets("all", 1, 100)}, Decider: chains[2], Legs: []apptest.Leg{
		chains[2].Call(ann, "send", bank.Flow{Send: []bank.Remittance{{Chain: 1, Open: "all", All: true}}}),
		chains[0].Call(ann, "receive", bank.Flow{Receive: []bank.Remittance{{Chain: 3, Open: "all"}}}),
	}}
	net.Run(net.Discover(all)).MustCommit()
	require.EqualValues(t, 27, apptest.Query[bank.Balance](chains[0], "balance", bank.Holder{Account: ann}).Balance)
}

func TestALegThatLacksAFailedLegsMessageIsNotBlamed(t *testing.T) {
	net, ann := apptest.New(t), apptest.Account("ann")
	genesis, err := (&bank.Genesis{Trusted: []app.ChainID{1, 2}}).Encode()
	require.NoError(t, err)
	soldOut, selling := &app.Error{Code: "sold_out"}, app.New("market", 1)
	app.Call(selling, "buy", "", func(*app.Context, app.None) (app.None, error) { return app.None{}, soldOut })
	points, market := net.Add("points", payments.New(), genesis), net.Add("market", selling, nil, apptest.Contended())
	b := apptest.Bundle{Legs: []apptest.Leg{
		points.Call(ann, "receive", bank.Flow{Receive: []bank.Remittance{{Chain: market.ID, Amount: 5}}}),
		market.Call(ann, "buy", nil),
	}}
	require.Same(t, market, net.Run(net.Prepare(b)).MustFail(soldOut).Culprit)
	require.Same(t, market, net.Run(net.Discover(b)).MustFail(soldOut).Culprit)
}
