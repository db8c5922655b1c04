package resolve_test

import (
	"encoding/json"
	"hash"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

// lone is chain 1, with a log that admits its reports in the next slot. The test speaks for chain 2.
type lone struct {
	t        testing.TB
	config   resolve.Config
	replica  replica
	slot     wire.Slot
	own      []wire.Report
	salt     byte
	outcomes wire.Outcomes
	digests  hash.Hash // if not nil, it takes that of each slot
	onStep   func(resolve.Input, *resolve.Output)
}

func newLone(t testing.TB, a app.Machine, state resolve.Map) *lone {
	config := resolve.Config{Chain: 1, App: a, Params: wire.DefaultParams(), Limits: resolve.DefaultLimits()}
	return &lone{t: t, config: config, replica: replica{Chain: versioned.New(config), state: state}}
}

func (l *lone) step(in resolve.Input) {
	l.slot++
	in.Slot, in.Time, in.Reports, l.own = l.slot, timeOf(l.slot), slices.Concat(l.own, in.Reports), nil
	out, err := l.replica.step(in)
	require.NoError(l.t, err)
	if l.digests != nil {
		l.digests.Write(out.Digest[:])
	}
	if l.onStep != nil {
		l.onStep(in, out)
	}
	if l.outcomes = append(l.outcomes, out.Outcomes...); out.Report != nil {
		l.own = append(l.own, *out.Report)
	}
}

// order gives a call a slot of its own, and returns chain 2's yes to it.
func (l *lone) order(bundle bool, signer byte, method string, args any) wire.Verdict {
	l.salt++
	h := wire.Header{Expiry: timeOf(l.slot + 500), Salt: [8]byte{l.salt}, Legs: []wire.LegRef{{Chain: 1}}}
	if bundle {
		h.Legs = append(h.Legs, wire.LegRef{Chain: 2})
	}
	data, _ := json.Marshal(args)
	leg := wire.Leg{Signer: app.Account{signer}, Method: method, Args: data}
	l.step(resolve.Input{Batches: []resolve.Batch{
		{Entries: []resolve.Entry{{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}}}},
	}})
	return wire.Verdict{ID: h.ID(), Place: wire.Place{Slot: l.slot}, Chains: h.Chains()}
}

func (l *lone) yes(v wire.Verdict) {
	l.step(resolve.Input{Reports: []wire.Report{{Chain: 2, Verdicts: []wire.Verdict{v}}}})
}

func (l *lone) restore() {
	restored, err := versioned.Restore(l.config, l.slot, l.replica.Snapshot(), l.replica.IDs())
	require.NoError(l.t, err)
	require.Equal(l.t, l.replica.Digest(), restored.Digest())
	l.replica.Chain = restored
}

func (l *lone) count(key string) uint64 {
	n, _ := app.DecodeCounter(l.replica.state[key])
	return n
}

// A faucet pays one unit for each slot interval since its last payment. Legs of a
// group are run again at their commit, on the newest state but with the time of their yes.
func TestSafetyTimeNeverGoesBackInAGroup(t *testing.T) {
	a := app.New("drip", 1)
	last := app.NewTable[app.None, int64]("last")
	app.Call(a, "claim", "", func(ctx *app.Context, _ app.None) (now int64, err error) {
		now = ctx.Time().UnixMicro() / slotMicros
		before, started := last.Get(ctx, app.None{})
		if last.Set(ctx, app.None{}, now); started && now > before {
			err = ctx.Add("paid", uint64(now-before))
		}
		return now, err
	})
	l := newLone(t, a, resolve.Map{})
	l.order(false, 1, "claim", app.None{}) // slot 1 starts the clock
	early := l.order(true, 2, "claim", app.None{})
	for range 100 {
		l.step(resolve.Input{})
	}
	late := l.order(true, 3, "claim", app.None{})
	l.yes(late)
	l.yes(early)
	l.order(false, 4, "claim", app.None{})

	var times []string
	for _, o := range l.outcomes {
		require.Equal(t, wire.Committed, o.Reason.Cause)
		times = append(times, string(o.Result[len(o.Result)-3:]))
	}
	t.Logf("the serial history saw the times %v", times)
	require.EqualValues(t, l.slot-1, l.count("paid"), "one unit for each of %d intervals", l.slot-1)
}

// The same without a group, in an application that keeps to docs/build/chains.md: its legs use only counters. Bets close
// at a fixed time, and settling empties the pot. The settlement must not pass the open bet.
func TestSafetyNoCallCommitsWithATimeBeforeAnEarlierCalls(t *testing.T) {
	closes := timeOf(5).Std()
	a := app.New("raffle", 1)
	app.Call(a, "bet", "", func(ctx *app.Context, amount uint64) (app.None, error) {
		if !ctx.Time().Before(closes) {
			return app.None{}, app.NewError("closed", "")
		}
		return app.None{}, ctx.Add("pot", amount)
	})
	app.Call(a, "settle", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		if ctx.Time().Before(closes) || ctx.Get("settled") != nil {
			return app.None{}, app.NewError("not_now", "")
		}
		ctx.Set("settled", []byte{1})
		pot := ctx.Count("pot")
		_ = ctx.Take("pot", pot)
		return app.None{}, ctx.Add("winner", pot)
	})
	l := newLone(t, a, resolve.Map{})
	l.order(false, 1, "bet", 10)
	bet := l.order(true, 2, "bet", 100)
	for range 5 {
		l.step(resolve.Input{})
	}
	l.order(false, 3, "settle", app.None{})
	l.yes(bet) // chain 2, which pays for the bet, now also knows how the raffle ended
	l.step(resolve.Input{})
	require.Len(t, l.outcomes, 3)
	require.Zero(t, l.count("pot"), "in no serial run with a clock that never goes back is a bet taken after settling")
}

// The same across an upgrade whose new version moves a counter to another key.
func TestSafetyNoCallOfTheOldVersionCommitsAfterOneOfTheNew(t *testing.T) {
	v1, v2 := app.New("vault", 1), app.New("vault", 2)
	app.Call(v1, "deposit", "", func(ctx *app.Context, amount uint64) (app.None, error) {
		return app.None{}, ctx.Add("old", amount)
	})
	app.Call(v2, "migrate", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		all := ctx.Count("old")
		ctx.Delete("old")
		return app.None{}, ctx.Add("new", all)
	})
	l := newLone(t, v1, resolve.Map{})
	l.order(false, 1, "deposit", 10)
	deposit := l.order(true, 2, "deposit", 100)
	l.config.App, l.config.Versions = v2, []app.Machine{v1, v2}
	l.replica.Configure(l.config)
	l.order(false, 3, "migrate", app.None{})
	l.yes(deposit)
	l.step(resolve.Input{})
	require.Len(t, l.outcomes, 3)
	require.Zero(t, l.count("old"), "a deposit landed in the old table after its migration")
}

// A switch of the rules is like an upgrade, and a leg of a group commits under the rules of its yes, even if the chain
// was restored in between.
func TestALegCommitsUnderTheRulesThatItRanUnder(t *testing.T) {
	a := app.New("rules", 1)
	app.Call(a, "note", "", func(ctx *app.Context, _ app.None) (bool, error) {
		ctx.Set("key", app.EncodeCounter(ctx.Count("key")+1))
		return underFirstRules(ctx), nil
	})
	l := newLone(t, a.Under(wire.LegacyRules), resolve.Map{})
	first, second := l.order(true, 1, "note", app.None{}), l.order(true, 2, "note", app.None{})
	l.config.App = a
	l.restore()
	third := l.order(true, 3, "note", app.None{})
	l.yes(third)
	require.Empty(t, l.outcomes, "it must not join a group of the older rules")
	l.yes(second)
	l.yes(first)
	l.step(resolve.Input{})
	var results []string
	for _, o := range l.outcomes {
		results = append(results, string(o.Result))
	}
	require.Equal(t, []string{"true", "true", "false"}, results)
}

// A holder that read the time delays only what conflicts with it. One that did not read it may still be passed.
func TestOnlyConflictsWaitForAHolderThatReadTheTime(t *testing.T) {
	a := app.New("clocked", 1)
	app.Call(a, "add", "", func(ctx *app.Context, timed bool) (app.None, error) {
		if ctx.Get("config"); timed {
			ctx.Time()
		}
		return app.None{}, ctx.Add("pot", 1)
	})
	app.Call(a, "count", "", func(ctx *app.Context, _ app.None) (uint64, error) { return ctx.Count("pot"), nil })
	for _, timed := range []bool{false, true} {
		l := newLone(t, a, resolve.Map{})
		l.order(true, 1, "add", timed)
		l.restore()
		l.order(false, 2, "add", true)
		require.Len(t, l.outcomes, 1, "reads share a key with reads, and Add with Add")
		l.order(false, 3, "count", app.None{})
		require.Equal(t, timed, l.replica.Stats().Waiting == 1)
	}
}
