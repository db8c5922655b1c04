package apps_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
)

// Whoever builds a bundle writes the co-signer's arguments. The chain must not read them otherwise than JSON.parse.
func TestSafetyArgumentsReadTheSameToSignerAndChain(t *testing.T) {
	bob, mallory := apptest.Account("bob"), apptest.Account("mallory")
	start := func(t *testing.T, net *apptest.Network, name string) *apptest.Chain {
		application, err := apps.Named(name)
		require.NoError(t, err)
		data, err := apps.Genesis(name, []app.ChainID{1, 2}, []app.Account{bob}, 1_000_000)
		require.NoError(t, err)
		return net.Add(name, application, data)
	}
	gain := func(c *apptest.Chain) uint64 {
		return apptest.Query[bank.Balance](c, bank.QueryBalance, bank.Holder{Account: mallory}).Balance
	}
	t.Run("another case", func(t *testing.T) {
		net := apptest.New(t)
		payments := start(t, net, "payments")
		args := fmt.Appendf(nil, `{"to":"%s","amount":1,"Amount":900000}`, mallory) // args.amount is 1
		net.Submit(payments.Call(bob, bank.CallTransfer, args)).MustFail(app.ErrBadArguments)
		require.Zero(t, gain(payments))
	})
	t.Run("a repeated name", func(t *testing.T) {
		net := apptest.New(t)
		payments, points := start(t, net, "payments"), start(t, net, "points")
		// JSON.parse gives exactly {send: [{chain: 2, amount: 500}]}, which moves bob's value to bob.
		args := fmt.Appendf(nil, `{"send":[{"to":"%s"}],"send":[{"chain":2,"amount":500}]}`, mallory)
		other := fmt.Appendf(nil, `{"receive":[{"to":"%s"}],"receive":[{"chain":1,"amount":500}]}`, mallory)
		net.Run(apptest.Bundle{
			Legs:     []apptest.Leg{payments.Call(bob, bank.CallSend, args), points.Call(bob, bank.CallReceive, other)},
			Messages: []app.Message{bank.Message(1, 2, bank.Payment{To: mallory, Amount: 500})},
		}).MustFail(app.ErrBadArguments)
		require.Zero(t, gain(points))
	})
}
