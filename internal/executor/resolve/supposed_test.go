package resolve_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var credits = app.NewCounters[app.None]("credits")

type limitedState struct {
	resolve.Map
	usage wire.StateUsage
}

func (s limitedState) Usage() wire.StateUsage { return s.usage }

// tryCredit makes a dry run of a leg that adds from 0 to 9 to a new counter, and does not know how much.
func tryCredit(t *testing.T, usage wire.StateUsage, supposed uint64) (tried app.Tried) {
	a := app.New("crediting", 1)
	app.Call(a, "credit", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		amount, err := ctx.Amount("price")
		require.NoError(t, err)
		ctx.EmitUnlessZero(amount, "credited", amount)
		return app.None{}, credits.AddAmount(ctx, app.None{}, amount)
	})
	args, err := json.Marshal(app.Trial{Call: "credit", Amounts: []app.TrialAmount{{Name: "price", Setter: 2, Max: 9, Value: supposed}}})
	require.NoError(t, err)
	answer, reason, err := resolve.Query(resolve.Config{Chain: 1, App: a}, limitedState{usage: usage}, 1, wire.Question{Query: app.TryQuery, Args: args})
	require.NoError(t, err)
	require.Zero(t, reason)
	require.NoError(t, json.Unmarshal(answer, &tried))
	return tried
}

func TestADryRunShowsNoEventForAnOpenAmountOfNothing(t *testing.T) {
	require.Len(t, tryCredit(t, wire.StateUsage{}, 1).Events, 1)
	require.Empty(t, tryCredit(t, wire.StateUsage{}, 0).Events)
}

func TestADryRunNeedsRoomForTheMostOfAnOpenAmount(t *testing.T) {
	require.Equal(t, wire.StateFull.String(), tryCredit(t, wire.StateUsage{Bytes: 1, Limit: 1}, 5).Code)
}
