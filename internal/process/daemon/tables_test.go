package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	loans   = app.Layout{Table: "loan", Fields: "{Debt, Pledge}", Source: "v1.go:1"}
	swapped = app.Layout{Table: "loan", Fields: "{Pledge, Debt}", Source: "v2.go:2"}
	moved   = app.Layout{Table: "loan2", Fields: swapped.Fields, Source: "v2.go:2"}
)

func starter(dir string, upgradedUnchecked bool) func(...app.Layout) error {
	return func(layouts ...app.Layout) error {
		return guardTables(dir, layouts, upgradedUnchecked, slog.New(slog.DiscardHandler))
	}
}

func TestAnExecutorRefusesAChangedLayout(t *testing.T) {
	dir := t.TempDir()
	start := starter(dir, false)
	err := start(loans, swapped)
	require.ErrorContains(t, err, `"loan" has {Debt, Pledge} at v1.go:1, but {Pledge, Debt} at v2.go:2`)
	require.Equal(t, ExitForGood, ExitStatus(err))

	require.NoError(t, start(loans, loans))
	require.ErrorIs(t, start(loans, swapped), ErrLayout, "a refused program must leave no record")
	require.ErrorIs(t, start(swapped), ErrLayout, "edited in place")
	require.NoError(t, start(moved))
	require.ErrorContains(t, start(swapped), "but had {Debt, Pledge} in this executor's earlier program", "dropped")
	require.NoError(t, start(loans, moved))

	require.NoError(t, os.WriteFile(filepath.Join(dir, tablesFile), []byte("{"), 0o600))
	require.ErrorContains(t, start(loans), "damaged")
}

func TestAChainThatChangedALayoutUnderTheLegacyRulesStillStarts(t *testing.T) {
	start := starter(t.TempDir(), true)
	require.NoError(t, start(loans, swapped))
	require.NoError(t, start(loans, swapped))
	require.ErrorIs(t, start(loans, swapped, app.Layout{Table: "loan", Fields: "{Debt}"}), ErrLayout)
	require.ErrorIs(t, start(loans, swapped, moved, app.Layout{Table: "loan2", Fields: "{Debt}"}), ErrLayout)
}

func TestOnlyAnOlderChainStartsWithANameThatIsTaken(t *testing.T) {
	taken, log := []app.Layout{{Table: "escrow", TakenBy: "bank"}}, slog.New(slog.DiscardHandler)
	require.ErrorIs(t, guardNames(taken, wire.NewestRules, log), ErrLayout)
	require.NoError(t, guardNames(taken, 2, log))
}
