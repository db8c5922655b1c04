package apps_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAWholeBalanceTravelsThroughAChain(t *testing.T) {
	ann, ben := apptest.Account("ann"), apptest.Account("ben")
	data, err := (&bank.Genesis{Trusted: []app.ChainID{1, 2, 3}, Accounts: []app.Account{ann}, Balance: 70}).Encode()
	require.NoError(t, err)
	net := apptest.New(t)
	from, via, to := net.Add("from", payments.New(), data), net.Add("via", payments.New(), data), net.Add("to", payments.New(), data)
	move := func(most uint64) *apptest.Outcome {
		open := func(other *apptest.Chain, all bool) []bank.Remittance {
			return []bank.Remittance{{Chain: other.ID, To: ben, Open: "rest", All: all}}
		}
		return net.Run(apptest.Bundle{
			Legs: []apptest.Leg{
				from.Call(ann, bank.CallSend, bank.Flow{Send: open(via, true)}),
				via.Call(ben, bank.CallSend, bank.Flow{Receive: open(from, false), Send: open(to, false)}),
				to.Call(ben, bank.CallReceive, bank.Flow{Receive: open(via, false)}),
			},
			Messages: []app.Message{bank.OpenMessage(from.ID, via.ID, ben, "rest"), bank.OpenMessage(via.ID, to.ID, ben, "rest")},
			Amounts:  []app.OpenAmount{from.Sets("rest", 1, most)},
		})
	}
	move(69).MustFail(app.ErrOutOfBounds)
	move(bank.MaxClaim + 1).MustFail(bank.ErrClaimLimit)
	require.JSONEq(t, `{"chain": 2, "to": "`+ben.String()+`", "amount": 70}`,
		string(move(bank.MaxClaim).MustCommit().Legs[2].Events[0].Data))
	balance := func(c *apptest.Chain, who app.Account) uint64 {
		return apptest.Query[bank.Balance](c, bank.QueryBalance, bank.Holder{Account: who}).Balance
	}
	require.Equal(t, []uint64{0, 0, 70}, []uint64{balance(from, ann), balance(via, ben), balance(to, ben)})
}

// The text is that of release 0.1.0, whose slots hash it.
func TestLegacyRulesKnowNoOpenAmount(t *testing.T) {
	for _, field := range []string{"open", "All"} {
		call := payments.New().Under(wire.LegacyRules).DecodeCall(bank.CallSend, []byte(`{"send":[{"`+field+`":null}]}`))
		require.Equal(t, app.ErrBadArguments.Withf("unknown field %q", field), call.Run(nil, app.Invocation{}).Err)
	}
}
