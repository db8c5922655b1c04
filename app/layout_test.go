package app_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

type (
	loan        struct{ Principal, Collateral uint64 }
	swappedLoan struct{ Collateral, Principal uint64 }
	renamedLoan struct {
		Debt       uint64 `stored:"Principal"`
		Collateral uint64
	}
)

var (
	loans = app.NewTable[app.Account, loan]("loan")
	_     = app.NewConstants[app.None, []renamedLoan]("limits")
	_     = app.NewCounters[loan]("alike")
	_     = bank.Balances
)

func TestAnEntryIsNeverReadWithAnotherLayout(t *testing.T) {
	read := func(get func(*app.Context)) *app.Error {
		return run(nil, nil, func(ctx *app.Context) error {
			loans.Set(ctx, alice, loan{100, 7})
			get(ctx)
			return nil
		}).Err
	}
	require.ErrorIs(t, read(func(ctx *app.Context) {
		app.NewTable[app.Account, swappedLoan]("loan").Get(ctx, alice)
	}), app.ErrWrongType)
	require.Nil(t, read(func(ctx *app.Context) {
		got, _ := app.NewTable[app.Account, renamedLoan]("loan").Get(ctx, alice)
		require.Equal(t, renamedLoan{100, 7}, got)
	}))

	type ambiguous struct {
		A uint64 `stored:"B"`
		B uint64
	}
	require.Panics(t, func() { app.NewTable[app.None, ambiguous]("t") })
}

func TestLayoutsListTheProgramsOwnTables(t *testing.T) {
	layouts := app.Layouts(app.New("test", 1))
	for table, fields := range map[string]string{
		"loan":    "entries {Principal uint64, Collateral uint64} by [32]uint8",
		"=limits": "entries []{Principal uint64, Collateral uint64} by {}",
		"alike":   "counters by {Principal uint64, Collateral uint64}",
	} {
		i := slices.IndexFunc(layouts, func(l app.Layout) bool { return l.Table == table })
		require.Equal(t, fields, layouts[i].Fields)
		require.Regexp(t, `/layout_test\.go:\d+$`, layouts[i].Source)
	}
	require.False(t, slices.ContainsFunc(layouts, func(l app.Layout) bool { return l.Table == "balance" }))
}
