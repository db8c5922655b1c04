package server

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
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

func TestALegTellsOfItsLaterCallsThatFailed(t *testing.T) {
	result, err := json.Marshal(record.LegResult{
		Then: []record.CallResult{{Failed: true}, {Gas: 1}, {Failed: true, Gas: 1}}, Records: codec.Encode(new(record.Records)),
	})
	require.NoError(t, err)
	var leg legOutcome
	require.NoError(t, leg.takeCalls(result, client.ID{}, wire.NewestRules))
	require.Equal(t, []int{0, 2}, leg.FailedThen)
}

func TestAFieldThatABundleWouldLoseIsRefused(t *testing.T) {
	for _, text := range []string{
		`{"expiry": 5}`,
		`{"legs": [{"signer": "00"}]}`,
		`{"legs": [{"then": [{"chain": "bank"}]}]}`,
		`{"amounts": [{"unit": 10}]}`,
	} {
		require.ErrorContains(t, json.Unmarshal([]byte(text), new(bundleArgs)), "unknown field", text)
	}
	_, err := newEstimate(0, `{"deposit": true} {"calls": []}`)
	require.Error(t, err)
}

func TestNoFieldOfABundleIsDroppedForItsRepeat(t *testing.T) {
	for _, text := range []string{
		`{"legs":[{"chain":"a"}],"legs":[]}`, `{"legs":[{"then":[{"method":"fee"}],"Then":[]}]}`, `{"amounts":[{"min":"5","m\u0069n":"0"}]}`,
	} {
		require.ErrorContains(t, json.Unmarshal([]byte(text), new(bundleArgs)), "given twice", text)
	}
	_, err := newEstimate(0, `{"calls":[{"gas":1}],"calls":[]}`)
	require.ErrorContains(t, err, "given twice")
	require.NoError(t, json.Unmarshal([]byte(`{"legs":[{"chain":"chain","then":[{"method":"a"},{"method":"b"}]},{"chain":"b"}]}`), new(bundleArgs)))
}
