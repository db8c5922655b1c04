package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
)

func TestPrepareFindsTheLegThatMustDecide(t *testing.T) {
	c := startNetwork(t).c
	// The second leg sends its balance, which by then has the first leg's in it.
	gather := func(most uint64, decider string) client.Draft {
		return client.Draft{
			Legs: []client.Leg{
				{Chain: "pay-0", Method: bank.CallSend, Args: bank.Flow{Send: []bank.Remittance{{Chain: 2, Open: "one", All: true}}}},
				{Chain: "pay-1", Method: bank.CallSend, Args: bank.Flow{
					Receive: []bank.Remittance{{Chain: 1, Open: "one"}}, Send: []bank.Remittance{{Chain: 3, Open: "both", All: true}},
				}},
				{Chain: "pay-2", Method: bank.CallReceive, Args: bank.Flow{Receive: []bank.Remittance{{Chain: 2, Open: "both"}}}},
			},
			Amounts: []client.Amount{{Name: "one", Setter: "pay-0", Max: 5000}, {Name: "both", Setter: "pay-1", Max: most}},
			Decider: decider,
		}
	}
	for code, draft := range map[string]client.Draft{
		app.ErrOutOfBounds.Code: gather(1999, ""), app.ErrUnknownAmount.Code: gather(2000, client.NoDecider),
	} {
		_, run, err := c.Prepare(t.Context(), draft, alice)
		requireError(t, err, client.CodeWouldAbort, true)
		require.Equal(t, code, run.Legs[run.Failure()].Code)
	}
	s, run, err := c.Prepare(t.Context(), gather(3000, ""), alice)
	require.NoError(t, err)
	require.Equal(t, "pay-1", s.Draft().Decider)
	outcome, err := c.Submit(t.Context(), s)
	require.NoError(t, err)
	require.True(t, outcome.Committed())
	require.Contains(t, string(outcome.Legs[2].Events[0].Data), `"amount":2000`)
	require.JSONEq(t, string(run.Legs[2].Events[0].Data), string(outcome.Legs[2].Events[0].Data))
}

func TestAChainThatMigratesIsWorthAskingAgain(t *testing.T) {
	for refusal, retryable := range map[*app.Error]bool{app.ErrMigrating: true, app.ErrBadArguments: false} {
		reading := client.Reading{Chain: "notes", Reason: client.Reason{Cause: client.Failed, Name: refusal.Code}}
		var e *client.Error
		require.ErrorAs(t, reading.Decode(new(any)), &e)
		require.EqualValues(t, refusal.Code, e.Code)
		require.Equal(t, retryable, e.Retryable)
	}
}
