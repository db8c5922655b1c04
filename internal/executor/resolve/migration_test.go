package resolve_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	oldNotes = app.NewTable[uint32, uint64]("note")
	newNotes = app.NewTable[uint32, string]("note2")
	unit     = app.NewConstants[app.None, string]("unit")
)

// notes keeps numbers in version 1, and from version 2 on the same as text with a unit.
func notes(version uint32) *app.Application {
	a := app.New("notes", version)
	app.Call(a, "write", "", func(ctx *app.Context, key uint32) (app.None, error) {
		if version == 1 {
			oldNotes.Set(ctx, key, 7)
		} else {
			suffix, _ := unit.Get(ctx, app.None{})
			newNotes.Set(ctx, key, "8"+suffix)
		}
		return app.None{}, nil
	})
	app.Query(a, "read", "", func(v *app.View, key uint32) (string, error) {
		if version == 1 {
			number, _ := oldNotes.Get(v, key)
			_, moved := newNotes.Get(v, key)
			return fmt.Sprint(number, " ", moved), nil
		}
		text, _ := newNotes.Get(v, key)
		return text, nil
	})
	if version == 2 {
		app.Query(a, "new", "", func(*app.View, app.None) (app.None, error) { return app.None{}, nil })
		app.Migrate(a, func(ctx *app.Context) error {
			unit.Set(ctx, app.None{}, "kg")
			return nil
		})
		app.MigrateTable(a, oldNotes, func(ctx *app.Context, key uint32, value uint64) error {
			suffix, _ := unit.Get(ctx, app.None{})
			oldNotes.Delete(ctx, key)
			newNotes.Set(ctx, key, fmt.Sprint(value, suffix))
			return ctx.Add("visits", 1)
		})
	}
	return a
}

func newNotebook(t *testing.T, rules wire.Rules, entries uint32) *lone {
	first, state := notes(1), resolve.Map{}
	first.Genesis(func(ctx *app.Context, _ []byte) error {
		for key := range entries {
			oldNotes.Set(ctx, key, uint64(key))
		}
		return nil
	})
	writes, err := resolve.Genesis(first, 1, nil)
	require.NoError(t, err)
	state.Apply(writes)
	l := newLone(t, first.Under(rules), state)
	l.digests = pinned.Sum(t, rules)
	return l
}

// upgrade takes effect in the next slot.
func (l *lone) upgrade(next *app.Application) {
	l.config.Versions = append(l.config.Versions, l.config.App)
	l.config.Earlier = l.config.Versions
	l.config.App, l.config.Upgraded = next.Under(l.config.App.Rules()), l.slot+1
	l.replica.Configure(l.config)
}

func (l *lone) finishMigration() {
	for l.replica.Migrating() {
		l.step(resolve.Input{})
	}
}

func (l *lone) ask(query, args string) (string, wire.Reason) {
	answer, reason, err := resolve.Query(l.config, l.replica.state, 0, wire.Question{Query: query, Args: []byte(args)})
	require.NoError(l.t, err)
	return string(answer), reason
}

func (l *lone) requireNote(key int, want string) {
	l.t.Helper()
	answer, reason := l.ask("read", fmt.Sprint(key))
	require.Zero(l.t, reason)
	require.Equal(l.t, `"`+want+`"`, answer)
}

func TestAMigrationIsBoundedAndTheSameAfterEveryRestart(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		const entries = 5000
		steady, restarted := newNotebook(t, rules, entries), newNotebook(t, rules, entries)
		steady.upgrade(notes(2))
		restarted.upgrade(notes(2))
		for visited := uint64(0); visited == 0 || steady.replica.Migrating(); visited = steady.count("visits") {
			steady.step(resolve.Input{})
			restarted.step(resolve.Input{})
			restarted.restore()
			require.Equal(t, steady.replica.Digest(), restarted.replica.Digest())
			require.Less(t, steady.count("visits")-visited, uint64(500))
		}
		require.True(t, maps.EqualFunc(steady.replica.state, restarted.replica.state, func(a, b []byte) bool {
			return string(a) == string(b)
		}))
		require.EqualValues(t, entries, steady.count("visits"))
		require.Len(t, steady.replica.state, entries+2, "the notes, the unit and the count")
		steady.requireNote(4999, "4999kg")
		if rules != fourthRules { // the last slot has a heartbeat, which covers the migration
			require.Len(t, steady.replica.Unconfirmed(), 1)
			steady.step(resolve.Input{})
		}
		require.Zero(t, steady.replica.NextTimer())
	})
}

func TestAMigrationWaitsForOpenLegsAndCallsWaitForIt(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l := newNotebook(t, rules, 3)
		open := l.order(true, 1, "write", 9)
		l.upgrade(notes(2))
		l.order(false, 2, "write", 1)
		l.restore()
		require.Empty(t, l.outcomes)
		require.Zero(t, l.count("visits"))
		l.requireNote(1, "1 false")
		for _, query := range []string{"new", app.TryQuery} {
			_, reason := l.ask(query, "{}")
			require.Equal(t, app.ErrMigrating.Code, reason.Name)
		}
		_, reason := l.ask(app.DescribeQuery, "{}")
		require.Zero(t, reason)

		l.yes(open) // in one slot the leg commits, its entry is migrated, and the call sees the new constant
		require.Len(t, l.outcomes, 2)
		l.requireNote(9, "7kg")
		l.requireNote(1, "8kg")
		l.requireNote(2, "2kg")
	})
}

func TestALongMigrationRefusesCallsAsBusy(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l := newNotebook(t, rules, 20_000)
		l.upgrade(notes(2))
		l.order(false, 1, "write", 1)
		for range l.config.Params.Patience {
			require.Empty(t, l.outcomes)
			l.step(resolve.Input{})
		}
		l.order(false, 2, "write", 2)
		l.order(true, 3, "write", 3)
		l.finishMigration()
		require.Len(t, l.outcomes, 3)
		for _, o := range l.outcomes {
			require.Equal(t, wire.Busy, o.Reason.Cause)
		}
		l.requireNote(1, "1kg")
	})
}

func TestMigrationsOfTwoUpgradesRunInOrder(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l, third := newNotebook(t, rules, 2000), notes(3)
		app.MigrateTable(third, newNotes, func(ctx *app.Context, key uint32, text string) error {
			newNotes.Set(ctx, key, text+"!")
			return nil
		})
		l.upgrade(notes(2))
		l.step(resolve.Input{})
		l.upgrade(third)
		l.step(resolve.Input{})
		l.restore()
		l.finishMigration()
		for key := range 2000 {
			l.requireNote(key, fmt.Sprint(key, "kg!"))
		}
	})
}

// The third version comes in each slot of the second's migration in turn.
func TestEveryReadDuringMigrationsSeesOneVersionWhole(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		const entries = 3000
		for thirdAt := 1; thirdAt < 12; thirdAt++ {
			l, third := newNotebook(t, rules, entries), notes(3)
			app.MigrateTable(third, newNotes, func(ctx *app.Context, key uint32, text string) error {
				newNotes.Set(ctx, key, text+"!")
				return nil
			})
			l.upgrade(notes(2))
			suffixes := []string{" false", "kg", "kg!"} // of the versions that may yet answer
			for slot := 0; slot <= thirdAt || l.replica.Migrating(); slot++ {
				if slot == thirdAt {
					l.upgrade(third)
				}
				l.step(resolve.Input{})
				l.restore()
				for first, _ := l.ask("read", "0"); first != `"0`+suffixes[0]+`"`; suffixes = suffixes[1:] {
					require.Greater(t, len(suffixes), 1, first)
				}
				for key := 0; key < entries; key += 97 {
					l.requireNote(key, fmt.Sprint(key, suffixes[0]))
				}
			}
			require.Equal(t, []string{"kg!"}, suffixes)
			require.Len(t, l.replica.state, entries+2, "nothing else is kept")
		}
	})
}

func TestAFailedStepStopsTheChainAndSaysWhere(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		for want, visit := range map[string]func(*app.Context, uint32, uint64) error{
			"unlucky":      func(*app.Context, uint32, uint64) error { return errUnlucky },
			"stage fright": func(*app.Context, uint32, uint64) error { panic("stage fright") },
			"out_of_fuel": func(ctx *app.Context, _ uint32, _ uint64) error {
				for {
					ctx.Get("key")
				}
			},
			"to the table that it visits": func(ctx *app.Context, key uint32, _ uint64) error {
				oldNotes.Set(ctx, key+10, 1)
				return nil
			},
		} {
			l, next := newNotebook(t, rules, 3), notes(3)
			app.MigrateTable(next, oldNotes, visit)
			l.upgrade(next)
			_, err := l.replica.step(resolve.Input{Slot: 1})
			require.ErrorIs(t, err, resolve.ErrMigration)
			require.ErrorContains(t, err, `version 3, step 1, at the key "note/\x00"`)
			require.ErrorContains(t, err, want)
		}
	})
}

// History takes a chain without a time for one whose root has never changed.
func TestAMigrationBeforeAnySliceGivesTheChainATime(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l := newNotebook(t, rules, 3)
		l.upgrade(notes(2))
		before := l.replica.Digest()
		l.step(resolve.Input{})
		require.NotEqual(t, before, l.replica.Digest())
		require.NotZero(t, l.replica.Time())
	})
}

func TestOnlyAChangeToAHigherVersionThanEverMigrates(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
		g.Chains[0].AppVersion = 1
		for i, version := range []uint32{2, 3, 2, 1, 2, 3} {
			g.Chains[0].Upgrades = append(g.Chains[0].Upgrades, wire.Upgrade{Slot: wire.Slot(1 + i), Version: version})
		}
	})
	l := newLone(t, harshApps[0], resolve.Map{})
	for _, u := range n.Chain(1).Upgrades {
		l.replica.Configure(versioned.ConfigFor(n, 1, u.Slot, harshApps[u.Version-1]))
		l.step(resolve.Input{})
	}
	require.Equal(t, []uint64{1, 1}, []uint64{l.count("migrated to 2"), l.count("migrated to 3")})
}

func TestASnapshotTakesATablesLongestKey(t *testing.T) {
	a, table := app.New("long", 1), app.NewTable[string, uint64](strings.Repeat("t", 50))
	app.Call(a, "set", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		table.Set(ctx, strings.Repeat("k", 250), 1)
		return app.None{}, nil
	})
	l := newLone(t, a, resolve.Map{})
	l.order(true, 1, "set", app.None{})
	l.order(false, 2, "set", app.None{})
	require.Equal(t, 1, l.replica.Stats().Waiting)
	l.restore()
}

func TestAnUpgradeDuringARepairWaitsForIt(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		l, steps := newNotebook(t, rules, 3000), app.New("notes", 1)
		app.MigrateTable(steps, oldNotes, func(ctx *app.Context, key uint32, value uint64) error {
			oldNotes.Set(ctx, key, value+1)
			return nil
		})
		l.config.App.(*app.Application).RepairWith(steps)
		l.config.Repaired, l.config.Repairer = 1, 1
		l.replica.Configure(l.config)
		l.step(resolve.Input{})
		require.True(t, l.replica.Migrating())
		l.upgrade(notes(2))
		l.finishMigration()
		l.requireNote(2999, "3000kg")
	})
}
