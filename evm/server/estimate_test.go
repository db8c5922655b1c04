package server

import (
	"cmp"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/record"
)

func TestOnlyACallThatNeedsItIsTriedWithAllOfALegsGas(t *testing.T) {
	for name, c := range map[string]struct {
		needs   uint64
		catches bool // that it runs out
		tried   []uint64
	}{
		"a small one":           {80_000, false, []uint64{modestGas, 130_000}},
		"a large one":           {800_000, false, []uint64{modestGas, 0, 940_000}},
		"one that hides a lack": {800_000, true, []uint64{modestGas, 0, 940_000}},
		"an endless one":        {1 << 40, false, []uint64{modestGas, 0}},
	} {
		e, err := newEstimate(0, `{"calls":[{"to":"`+notepads[0].Hex()+`"}]}`)
		require.NoError(t, err)
		var tried []uint64
		_, run, err := prepareWithGas([]*estimate{e}, func() (*client.Submission, *client.DryRun, error) {
			tried = append(tried, e.leg.Calls[0].Gas)
			gas := cmp.Or(e.leg.Calls[0].Gas, record.MaxLegGas)
			if gas < c.needs && !c.catches {
				return nil, &client.DryRun{Legs: []app.Tried{{Code: "out_of_gas"}}}, &client.Error{Code: client.CodeWouldAbort}
			}
			result, err := json.Marshal(record.LegResult{Calls: []record.CallResult{{Gas: min(c.needs, gas-gas/64)}}})
			return nil, &client.DryRun{Legs: []app.Tried{{Result: result}}}, err
		})
		require.Equal(t, c.tried, tried, name)
		require.Equal(t, c.needs > record.MaxLegGas, err != nil, name)
		require.NotNil(t, run, name)
	}
}
