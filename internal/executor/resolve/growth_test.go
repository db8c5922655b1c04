package resolve_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// put gives Count keys, from Key on, values of a Size.
type put struct{ Key, Size, Count int }

// entryBytes is what a key of three digits with a value of 100 bytes counts for.
const entryBytes = 3 + 100 + wire.StateBytesPerKey

func storing() *app.Application {
	a := app.New("storing", 1)
	app.Call(a, "put", "", func(ctx *app.Context, p put) (app.None, error) {
		defer func() { _ = recover() }() // which must not get it past a limit
		for i := range max(p.Count, 1) {
			ctx.Set(fmt.Sprintf("%03d", p.Key+i), make([]byte, p.Size))
		}
		return app.None{}, nil
	})
	return a
}

func (l *lone) limitState(bytes uint64) {
	l.config.StateLimit = bytes
	l.replica.Configure(l.config)
}

func (l *lone) requirePut(want wire.Cause, p put) {
	l.t.Helper()
	l.order(false, 1, "put", p)
	require.Equal(l.t, want.String(), l.outcomes[len(l.outcomes)-1].Reason.Cause.String())
}

func TestAFullChainRefusesOnlyGrowth(t *testing.T) {
	l := newLone(t, storing(), resolve.Map{})
	l.limitState(3 * entryBytes)
	l.requirePut(wire.Committed, put{Key: 0, Size: 100, Count: 3})
	l.requirePut(wire.StateFull, put{Key: 3, Size: 1})
	l.requirePut(wire.StateFull, put{Key: 0, Size: 101})
	l.requirePut(wire.Committed, put{Key: 0, Size: 100})
	require.Len(t, l.replica.state, 3)

	l.limitState(entryBytes) // below what it holds
	l.requirePut(wire.Committed, put{Key: 1, Size: 100})
	l.requirePut(wire.Committed, put{Key: 1})
	l.requirePut(wire.StateFull, put{Key: 1, Size: 100})
	l.limitState(3 * entryBytes)
	l.requirePut(wire.Committed, put{Key: 1, Size: 100})
	require.EqualValues(t, 3*entryBytes, l.replica.StateUsage().Bytes)
}

func TestACallGrowsAFullStateByWhatItAllowsUntilTheReserveIsUsedUp(t *testing.T) {
	a := app.New("storing", 1)
	app.Call(a, "put", "", func(ctx *app.Context, p put) (app.None, error) {
		ctx.AllowGrowth(entryBytes)
		ctx.Set(fmt.Sprintf("%03d", p.Key), make([]byte, p.Size))
		return app.None{}, nil
	})
	l := newLone(t, a, resolve.Map{})
	l.replica.SetStateSize(0, app.StateReserveBytes)
	l.limitState(2 * entryBytes)
	for key, step := range []struct {
		size int
		want wire.Cause
	}{{101, wire.StateFull}, {100, wire.Committed}, {101, wire.StateFull}, {100, wire.Committed}, {1, wire.StateFull}} {
		p := put{Key: key, Size: step.size}
		require.Equal(t, step.want == wire.StateFull, l.dryRunOverfills(p), "step %d", key)
		l.requirePut(step.want, p)
	}

	old := newLone(t, a.Under(3), resolve.Map{})
	old.limitState(1)
	old.requirePut(wire.StateFull, put{Size: 100})
}

func TestRepeatableGrowthLeavesHalfOfTheReserve(t *testing.T) {
	a := app.New("storing", 1)
	app.Call(a, "put", "", func(ctx *app.Context, p put) (app.None, error) {
		if p.Count == 0 {
			ctx.AllowRepeatableGrowth(entryBytes)
		} else {
			ctx.AllowGrowth(entryBytes)
		}
		ctx.Set(fmt.Sprintf("%03d", p.Key), make([]byte, p.Size))
		return app.None{}, nil
	})
	l := newLone(t, a, resolve.Map{})
	l.replica.SetStateSize(0, app.StateReserveBytes/2)
	l.limitState(entryBytes)
	l.requirePut(wire.Committed, put{Key: 0, Size: 100})
	l.requirePut(wire.StateFull, put{Key: 1, Size: 100})
	l.requirePut(wire.Committed, put{Key: 1, Size: 100, Count: 1})
}

type boundedMap struct {
	resolve.Map
	usage wire.StateUsage
}

func (m boundedMap) Usage() wire.StateUsage { return m.usage }

func (l *lone) dryRunOverfills(p put) bool {
	args, _ := json.Marshal(p)
	trial, _ := json.Marshal(app.Trial{Call: "put", Args: args})
	tried, reason, err := resolve.Query(l.config, boundedMap{l.replica.state, l.replica.StateUsage()}, 0,
		wire.Question{Query: app.TryQuery, Args: trial})
	require.NoError(l.t, err)
	require.Zero(l.t, reason)
	return strings.Contains(string(tried), wire.StateFull.String())
}

func TestALegThatSaidYesCommitsPastTheLimit(t *testing.T) {
	l := newLone(t, storing(), resolve.Map{})
	l.limitState(entryBytes)
	early := l.order(true, 2, "put", put{Key: 7, Size: 100})
	l.requirePut(wire.Committed, put{Key: 0, Size: 100})
	l.order(true, 3, "put", put{Key: 8, Size: 100})
	l.order(true, 4, "put", put{Key: 7, Size: 100}) // would join the first in a group
	l.yes(early)
	l.step(resolve.Input{})
	causes := map[wire.Cause]int{}
	for _, o := range l.outcomes {
		causes[o.Reason.Cause]++
	}
	require.Equal(t, map[wire.Cause]int{wire.Committed: 2, wire.StateFull: 1}, causes)
	require.EqualValues(t, 2*entryBytes, l.replica.StateUsage().Bytes)
	require.Zero(t, l.replica.Stats().SharedLegs)
}

func TestAnUpgradedChainGetsRoomAboveWhatItHolds(t *testing.T) {
	const held = 3 * wire.DefaultStateLimit / 2
	l := newLone(t, storing().Under(wire.LegacyRules), resolve.Map{})
	l.replica.SetStateSize(0, held-entryBytes)
	l.requirePut(wire.Committed, put{Key: 0, Size: 100})
	require.Zero(t, l.replica.StateUsage().Limit)

	l.config.App = storing()
	l.replica.Configure(l.config)
	l.requirePut(wire.Committed, put{Key: 1, Size: 100})
	l.restore()
	l.requirePut(wire.Committed, put{Key: 2, Size: 100})
	require.EqualValues(t, 2*held, l.replica.StateUsage().Limit)
}

func TestCallsThatWriteMuchArePacedAcrossRestarts(t *testing.T) {
	l := newLone(t, storing(), resolve.Map{})
	heavy := put{Size: 1, Count: 14_000} // 168 ms of the chain's time, in slots of 100 ms
	for range 3 {
		l.requirePut(wire.Committed, heavy)
	}
	for range 30 {
		l.order(false, 1, "put", heavy)
		l.restore()
	}
	require.InDelta(t, 12, len(l.outcomes)-l.committed(), 2)
}

func TestInALargeStateEachKeyIsPricedAsCold(t *testing.T) {
	a := storing()
	app.Call(a, "get", "", func(ctx *app.Context, p put) (app.None, error) {
		for i := range 2 * p.Count {
			ctx.Get(fmt.Sprint(i / 2))
		}
		return app.None{}, nil
	})
	l := newLone(t, a, resolve.Map{})
	get := func(keys int) wire.Reason {
		l.order(false, 1, "get", put{Count: keys})
		return l.outcomes[len(l.outcomes)-1].Reason
	}
	require.Zero(t, get(5000))
	l.replica.SetStateSize(0, app.LargeStateBytes)
	require.Zero(t, get(app.MaxKeysPerCall))
	require.Equal(t, app.ErrOutOfFuel.Code, get(app.MaxKeysPerCall+1).Name)

	l.config.KeyCap = resolve.CapInHugeState
	l.replica.Configure(l.config)
	require.Zero(t, get(app.MaxKeysPerCall+1))
	l.replica.SetStateSize(0, 14<<30)
	require.Equal(t, app.ErrOutOfFuel.Code, get(app.MaxKeysPerCall+1).Name)
	l.config.KeyCap = resolve.CapInLargeState

	l.outcomes = nil
	many := put{Count: app.MaxKeysPerCall} // 83 ms of the chain's time, of which 250 may be spent ahead
	l.orderAll("get", many, many, many, many, many, many, put{Count: 100})
	require.Equal(t, wire.Busy, l.outcomes[5].Reason.Cause)
	require.Zero(t, l.outcomes[6].Reason)

	args, _ := json.Marshal(put{Count: 5000})
	trial, _ := json.Marshal(app.Trial{Call: "get", Args: args})
	for size, code := range map[uint64]string{app.LargeStateBytes - 1: "", app.LargeStateBytes: app.ErrOutOfFuel.Code} {
		answer, _, err := resolve.Query(l.config, boundedMap{usage: wire.StateUsage{Bytes: size}}, 1, wire.Question{Query: app.TryQuery, Args: trial})
		var tried app.Tried
		require.NoError(t, errors.Join(err, json.Unmarshal(answer, &tried)))
		require.Equal(t, code, tried.Code)
	}
}

func (l *lone) committed() (count int) {
	for _, o := range l.outcomes {
		if o.Reason.Cause == wire.Committed {
			count++
		}
	}
	return count
}

func TestOnlyVersionsThatRanBeforeTheCapOnKeysAreSparedIt(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
		g.Version, g.Chains[0].AppVersion = 3, 1
		g.Chains[0].Upgrades = []wire.Upgrade{{Slot: 5, Version: 2}, {Slot: 20, Version: 3}, {Slot: 30, Version: 1}}
	}).Amended(wire.Amendment{Slot: 10, Change: wire.SwitchTo(4)})
	for slot, want := range map[wire.Slot]resolve.KeyCap{15: resolve.CapInHugeState, 20: resolve.CapInLargeState, 30: resolve.CapInHugeState} {
		require.Equal(t, want, versioned.ConfigFor(n, 1, slot, nil).KeyCap, "slot %d", slot)
	}
}
