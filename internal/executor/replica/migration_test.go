package replica

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var entries = flag.Int("entries", 1_000_000, "of the table that BenchmarkMigration moves")

// BenchmarkMigration moves a table to another, and reports what the first slot and the median one take, with their roots.
func BenchmarkMigration(b *testing.B) {
	from, to := app.NewTable[app.Account, uint64]("from"), app.NewTable[app.Account, [2]uint64]("to")
	a := app.New("loans", 2)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		for i := range *entries {
			from.Set(ctx, app.Account{byte(i), byte(i >> 8), byte(i >> 16), byte(i >> 24)}, uint64(i))
		}
		return nil
	})
	app.MigrateTable(a, from, func(ctx *app.Context, key app.Account, debt uint64) error {
		from.Delete(ctx, key)
		to.Set(ctx, key, [2]uint64{debt, 5})
		return nil
	})
	origin := Origin{
		Rules: resolve.Config{Chain: 1, App: a, Earlier: []app.Machine{app.New("loans", 1)}, Upgraded: 1, Params: wire.DefaultParams(), Limits: resolve.DefaultLimits()},
		Entry: &wire.Chain{Genesis: wire.ChainGenesisDigest(nil)}, Data: func() ([]byte, error) { return nil, nil },
	}
	for b.Loop() {
		r, err := origin.FromGenesis(nil)
		require.NoError(b, err)
		var took []time.Duration
		for slot := wire.Slot(1); slot == 1 || r.Chain.Migrating(); slot++ {
			began := time.Now()
			out, changes, _, err := r.Step(resolve.Input{Slot: slot}, 0)
			require.NoError(b, err)
			_, _ = r.Commitment.Add(out, changes)
			took = append(took, time.Since(began))
		}
		b.ReportMetric(took[0].Seconds()*1000, "ms/first-slot")
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms/slot")
		b.ReportMetric(float64(len(took)), "slots")
	}
}
