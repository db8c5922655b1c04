package resolve_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

const loadUsers = 100_000

func user(i uint64) (account app.Account) {
	binary.BigEndian.PutUint64(account[:], i)
	return account
}

// load drives chain 1 with payments. It plays the log and chain 2, which says yes to everything.
type load struct {
	replica
	config      resolve.Config
	application *app.Application
	senders     *rand.Zipf
	slot, delay wire.Slot // delay is that of every report
	mail        map[wire.Slot][]wire.Report
	made        uint64
}

func newLoad(tb testing.TB, params wire.Params, delay wire.Slot) *load {
	balances, a := app.NewCounters[app.Account]("balance"), app.New("load", 1)
	app.Call(a, "pay", "", func(ctx *app.Context, to uint64) (app.None, error) {
		if err := balances.Take(ctx, ctx.Signer(), 1); err != nil {
			return app.None{}, err
		}
		return app.None{}, balances.Add(ctx, user(to), 1)
	})
	app.Call(a, "touch", "", func(ctx *app.Context, _ uint64) (app.None, error) {
		ctx.Set("hot", []byte{1})
		return app.None{}, nil
	})
	a.Genesis(func(ctx *app.Context, _ []byte) (err error) {
		for i := uint64(0); i < loadUsers && err == nil; i++ {
			err = balances.Add(ctx, user(i), 1e12)
		}
		return err
	})
	writes, err := resolve.Genesis(a, 1, nil)
	require.NoError(tb, err)
	l := &load{
		application: a, delay: delay, mail: map[wire.Slot][]wire.Report{},
		senders: rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 3, loadUsers-1),
	}
	l.config = resolve.Config{Chain: 1, App: a, Params: params, Limits: resolve.DefaultLimits()}
	l.Chain = versioned.New(l.config)
	l.state = resolve.Map{}
	l.state.Apply(writes)
	return l
}

// input makes the next slot, in which the first of the calls are legs.
func (l *load) input(method string, calls, legs int, decider wire.ChainID) resolve.Input {
	l.slot++
	now := wire.Time(1e15 + l.slot*10_000)
	batch, answer := resolve.Batch{}, wire.Report{Chain: 2}
	for i := range calls {
		l.made++
		e := resolve.Entry{ID: wire.ID(user(l.made)), Entry: &wire.Entry{
			Header: wire.Header{Expiry: now + 30e6, Legs: []wire.LegRef{{Chain: 1}}},
			Leg: wire.Leg{
				Signer: user(l.senders.Uint64()), Method: method, Args: fmt.Append(nil, l.senders.Uint64()),
			},
		}}
		if e.Call = l.application.DecodeCall(method, e.Leg.Args); i < legs {
			e.Header.Legs, e.Header.Decider = append(e.Header.Legs, wire.LegRef{Chain: 2}), decider
			answer.Verdicts = append(answer.Verdicts,
				wire.Verdict{ID: e.ID, Place: wire.Place{Slot: l.slot}, Chains: e.Header.Chains()})
		}
		batch.Entries = append(batch.Entries, e)
	}
	l.mail[l.slot+l.delay] = append(l.mail[l.slot+l.delay], answer)
	defer delete(l.mail, l.slot)
	return resolve.Input{Slot: l.slot, Time: now, Reports: l.mail[l.slot], Batches: []resolve.Batch{batch}}
}

func (l *load) take(tb testing.TB, out *resolve.Output, err error) {
	require.NoError(tb, err)
	l.state.Apply(out.Writes)
	if out.Report != nil {
		l.mail[l.slot+l.delay] = append(l.mail[l.slot+l.delay], *out.Report)
	}
}

// At 160,000 submissions a second with a quarter of them bundles, the busiest chain has about 16,000 legs.
func TestHealthyLoadMeetsNoLimit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		decider   wire.ChainID
		contended bool
	}{{0, false}, {1, true}, {1, false}} {
		l, decider := newLoad(t, wire.DefaultParams(), 12), c.decider
		l.config.Contended = c.contended
		l.Configure(l.config)
		parked, forecasts := map[app.Account][]wire.Slot{}, uint64(0)
		for range 50 {
			in := l.input("pay", 600, 160, decider)
			for _, e := range in.Batches[0].Entries {
				if signer := e.Leg.Signer; e.Header.Decider != 0 {
					parked[signer] = append(parked[signer], l.slot)
				} else {
					forecasts += uint64(len(slices.DeleteFunc(parked[signer], func(s wire.Slot) bool { return s+l.delay < l.slot })))
					delete(parked, signer)
				}
			}
			out, err := l.Step(l.state, in)
			l.take(t, out, err)
			for _, outcome := range out.Outcomes {
				if outcome.Reason.Cause != wire.Committed {
					t.Fatal(outcome.Reason)
				}
			}
		}
		require.Zero(t, l.Stats().Refusals)
		require.Greater(t, l.Stats().OpenLegs, 1000)
		require.LessOrEqual(t, l.Stats().Runs, l.made+forecasts,
			"no call ran twice, but for a parked leg that a transaction of its sender had to pass")
	}
}

// measure times Step alone.
func (l *load) measure(b *testing.B, calls, legs int, decider wire.ChainID) {
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		in := l.input("pay", calls, legs, decider)
		b.StartTimer()
		out, err := l.Step(l.state, in)
		b.StopTimer()
		l.take(b, out, err)
		b.StartTimer()
	}
	b.ReportMetric(float64(b.N*calls)/b.Elapsed().Seconds(), "calls/s")
}

func BenchmarkSlot(b *testing.B) {
	params := wire.DefaultParams()
	b.Run("transactions", func(b *testing.B) { newLoad(b, params, 3).measure(b, 1000, 0, 0) })
	b.Run("quarter prepared", func(b *testing.B) { newLoad(b, params, 3).measure(b, 1000, 250, 0) })
	b.Run("quarter deciding", func(b *testing.B) { newLoad(b, params, 3).measure(b, 1000, 250, 1) })
	b.Run("one call", func(b *testing.B) { newLoad(b, params, 3).measure(b, 1, 0, 0) })
	b.Run("one call with a backlog", func(b *testing.B) {
		params.Deadline = 1 << 40
		l := newLoad(b, params, 1)
		// Legs that chain 2 never answers, and calls from other senders that wait for one of them.
		for _, slot := range []struct {
			method      string
			calls, legs int
		}{{"pay", 4000, 4000}, {"pay", 4000, 4000}, {"touch", 8000, 1}} {
			in := l.input(slot.method, slot.calls, slot.legs, 0)
			for i, e := range in.Batches[0].Entries {
				if slot.method == "touch" {
					e.Leg.Signer = user(loadUsers + uint64(i))
				}
			}
			delete(l.mail, l.slot+1)
			out, err := l.Step(l.state, in)
			l.take(b, out, err)
		}
		require.Greater(b, l.Stats().OpenLegs+l.Stats().Waiting, 15_000)
		l.measure(b, 1, 0, 0)
	})
}
