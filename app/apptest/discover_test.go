package apptest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
)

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
