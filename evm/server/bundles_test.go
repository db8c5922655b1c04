package server

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestALegThatOnlyTheLogProvesSaysSo(t *testing.T) {
	view, err := bundlesAPI{}.viewOutcome(&client.Outcome{Legs: []client.LegOutcome{
		{Chain: "bank", Method: "pay", Result: []byte("5")}, {Chain: "exchange", Method: "sell", FromLog: true},
	}})
	require.NoError(t, err)
	legs, err := json.Marshal(view.Legs)
	require.NoError(t, err)
	require.JSONEq(t, `[{"chain": "bank", "result": 5}, {"chain": "exchange", "fromLog": true}]`, string(legs))
}
