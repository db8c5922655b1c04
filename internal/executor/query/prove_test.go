package query

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestNoHalfMigratedStateIsProven(t *testing.T) {
	debts, a := app.NewTable[uint32, uint64]("debts"), app.New("loans", 2)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		for i := range uint32(20_000) {
			debts.Set(ctx, i, 1)
		}
		return nil
	})
	app.MigrateTable(a, debts, func(ctx *app.Context, key uint32, debt uint64) error {
		debts.Set(ctx, key, 100*debt)
		return nil
	})
	origin := replica.Origin{
		Rules: resolve.Config{Chain: 1, App: a, Earlier: []app.Machine{app.New("loans", 1)}, Upgraded: 1, Params: wire.DefaultParams(), Limits: resolve.DefaultLimits()},
		Entry: &wire.Chain{Genesis: wire.ChainGenesisDigest(nil)}, Data: func() ([]byte, error) { return nil, nil },
	}
	r, err := origin.FromGenesis(nil)
	require.NoError(t, err)
	for slot := wire.Slot(1); ; slot++ {
		out, changes, _, err := r.Step(resolve.Input{Slot: slot}, 0)
		require.NoError(t, err)
		_, err = r.Commitment.Add(out, changes)
		require.NoError(t, err)
		view, _ := r.State.At(uint64(slot))
		q := &query{
			asked:  &read{Read: wire.Read{Question: wire.Question{Query: proof.KeyQuery, Args: fmt.Appendf(nil, `{"key": "%x"}`, debts.Key(7))}}},
			state:  State{Rules: origin.Rules, Store: replica.Reader(view)},
			prover: func(key []byte) (*proof.KeyPath, state.Undoing, error) { return r.Prove(slot, key) },
		}
		require.NoError(t, new(round).prove(q))
		if !r.Chain.Migrating() {
			require.Greater(t, slot, wire.Slot(2))
			require.NotEmpty(t, q.Reading.Result)
			return
		}
		require.Equal(t, app.ErrMigrating.Code, q.Reading.Reason.Name)
		require.Empty(t, q.Reading.Result)
	}
}
