package app_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAValueIsWrittenByItsPointersMethods(t *testing.T) {
	type totals struct {
		All  big.Int
		Each map[string]big.Int
	}
	a := app.New("totals", 1)
	app.Call(a, "sum", "", func(ctx *app.Context, _ app.None) (totals, error) {
		sums := totals{*big.NewInt(1234), map[string]big.Int{"a": *big.NewInt(5)}}
		ctx.Emit("summed", sums)
		return sums, nil
	})
	for rules, want := range map[wire.Rules]string{4: `{"All":{},"Each":{"a":{}}}`, 5: `{"All":1234,"Each":{"a":5}}`} {
		result := a.Under(rules).DecodeCall("sum", nil).Run(nil, app.Invocation{})
		require.Equal(t, []string{want, want}, []string{string(result.Value), string(result.Events[0].Data)})
	}
}
