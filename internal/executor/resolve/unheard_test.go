package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func emitMany(ctx *app.Context) error {
	for i := range wire.MaxEvents + 1 {
		ctx.Emit("moved", i)
	}
	return nil
}

func TestEventsThatNobodyHearsStopNoMigration(t *testing.T) {
	mendedPlanning(t, func(w *planning) bool {
		w.planFarAhead()
		w.migrate(emitMany)
		_, err := w.step(nil, nil)
		require.NoError(w.t, err)
		return w.chains[1].stopped == nil
	})
}

func TestEventsThatNobodyHearsFailNoGenesis(t *testing.T) {
	a := app.New("talkative", 1)
	a.Genesis(func(ctx *app.Context, _ []byte) error { return emitMany(ctx) })
	_, err := resolve.Genesis(a, 1, nil)
	require.NoError(t, err)
	_, err = resolve.Genesis(a.Under(fourthRules), 1, nil)
	require.ErrorIs(t, err, app.ErrTooLarge)
}
