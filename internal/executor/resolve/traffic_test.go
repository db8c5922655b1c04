package resolve_test

import (
	"cmp"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	trafficSlotMicros = 16_000
	peakPerSlot       = 400 // 25,000 a second
	reportDelay       = 2   // slots from a report's own to the one that admits it
)

func peakTraffic() traffic.Config {
	return traffic.Config{
		Seed:  1,
		Users: 50_000, UserSkew: 0.9, KeySkew: 1.1, ChainSkew: 1, Exchange: 1, Cards: 9, Payments: 20, Points: 10,
		BundleShare: 0.06, Legs: []float64{0.6, 0.3, 0.1}, HotShare: 0.3, FailingShare: 0.02, SizeMedian: 1, SizeP99: 1,
	}
}

func crossTraffic() traffic.Config {
	c := peakTraffic()
	c.Exchange, c.Payments, c.CrossTradeShare, c.KeySkew, c.HotShare, c.BundleShare = 2, 19, 1, 1.4, 0.6, 0.2
	return c
}

// rushTraffic has most bundles trade on one exchange, and a few accounts send much of it.
func rushTraffic() traffic.Config {
	c := peakTraffic()
	c.Users, c.UserSkew, c.KeySkew, c.ChainSkew, c.Cards, c.Payments, c.Points = 400_000, 1.05, 1.4, 1.6, 3, 10, 6
	c.BundleShare, c.HotShare, c.FailingShare, c.SizeMedian, c.SizeP99 = 0.22, 0.75, 0.25, 300, 900
	return c
}

// market runs the example applications on the benchmark's traffic, with a log that admits every report on time.
type market struct {
	tb      testing.TB
	source  *traffic.Generator
	configs []resolve.Config // by chain, from 0
	chains  []replica
	slot    wire.Slot
	delay   wire.Slot    // of every report
	cutOff  wire.ChainID // its reports are lost
	mail    map[wire.Slot][]*wire.Report
	plans   []*traffic.Plan // by number, which an id starts with
	ended   func(wire.ChainID, *traffic.Plan, *wire.Outcome)

	calls, steps       int
	decoding, stepping time.Duration
}

func newMarket(tb testing.TB, config traffic.Config) *market {
	source, err := traffic.New(config)
	require.NoError(tb, err)
	m := &market{tb: tb, source: source, delay: reportDelay, mail: map[wire.Slot][]*wire.Report{}}
	for _, chain := range source.Chains() {
		application, err := apps.Named(chain.App)
		require.NoError(tb, err)
		data, err := source.Genesis(chain.ID)
		require.NoError(tb, err)
		writes, err := resolve.Genesis(application, chain.ID, data)
		require.NoError(tb, err)
		config := resolve.Config{
			Chain: chain.ID, App: application, Params: wire.DefaultParams(),
			Contended: chain.Contended, HoldsFor: chain.HoldsFor, Limits: resolve.DefaultLimits(),
		}
		r := replica{Chain: versioned.New(config), state: resolve.Map{}}
		r.state.Apply(writes)
		m.configs, m.chains = append(m.configs, config), append(m.chains, r)
	}
	return m
}

func (m *market) inputs(submissions int) []resolve.Input {
	m.slot++
	now := wire.Time(1e15 + m.slot*trafficSlotMicros)
	inputs := slices.Repeat([]resolve.Input{{Slot: m.slot, Time: now}}, len(m.chains))
	for _, r := range m.mail[m.slot] {
		if r.Prev != m.chains[r.Chain-1].Confirmed() { // it was built on one that was lost
			continue
		}
		for i := range inputs {
			chain, shown := wire.ChainID(i+1), *r
			shown.Verdicts = nil
			for _, v := range r.Verdicts {
				if slices.Contains(v.Chains, chain) {
					shown.Verdicts = append(shown.Verdicts, v)
				}
			}
			if r.Chain == chain || len(shown.Verdicts) > 0 {
				inputs[i].Reports = append(inputs[i].Reports, shown)
			}
		}
	}
	delete(m.mail, m.slot)
	for range submissions {
		plan := m.source.Plan(uint64(len(m.plans)))
		m.plans = append(m.plans, plan)
		header := wire.Header{Expiry: now + 30e6, Decider: plan.Decider, Messages: plan.Messages}
		for _, leg := range plan.Legs {
			header.Legs = append(header.Legs, wire.LegRef{Chain: leg.Chain})
		}
		for _, leg := range plan.Legs {
			in := &inputs[leg.Chain-1]
			if in.Batches == nil {
				in.Batches = make([]resolve.Batch, 1)
			}
			in.Batches[0].Entries = append(in.Batches[0].Entries, resolve.Entry{
				ID: sig.Hash(user(plan.Number)),
				Entry: &wire.Entry{
					Header: header, Leg: wire.Leg{Signer: leg.Signer, Method: leg.Method, Args: leg.Args},
				},
			})
		}
	}
	return inputs
}

func (m *market) step(submissions int) {
	for i, in := range m.inputs(submissions) {
		r := m.chains[i]
		if len(in.Reports)+len(in.Batches) == 0 && r.NextTimer() != m.slot {
			continue
		}
		start := time.Now()
		for _, batch := range in.Batches {
			for j, e := range batch.Entries {
				batch.Entries[j].Call = m.configs[i].App.DecodeCallWithin(e.Leg.Method, e.Leg.Args, math.MaxInt)
			}
			m.calls += len(batch.Entries)
		}
		decoded := time.Now()
		out, err := r.Step(r.state, in)
		m.decoding, m.stepping, m.steps = m.decoding+decoded.Sub(start), m.stepping+time.Since(decoded), m.steps+1
		if err != nil {
			m.tb.Fatal(err)
		}
		if r.state.Apply(out.Writes); out.Report != nil && out.Report.Chain != m.cutOff {
			m.mail[m.slot+m.delay] = append(m.mail[m.slot+m.delay], out.Report)
		}
		for j := 0; j < len(out.Outcomes) && m.ended != nil; j++ {
			m.ended(wire.ChainID(i+1), m.plans[binary.BigEndian.Uint64(out.Outcomes[j].ID[:])], &out.Outcomes[j])
		}
	}
}

// waits are the slots from order to outcome of one kind of valid submission.
type waits struct{ committed, aborted []wire.Slot }

func (w *waits) share() float64 {
	return float64(len(w.committed)) / float64(len(w.committed)+len(w.aborted))
}

func percentile(slots []wire.Slot, p int) int {
	if slices.Sort(slots); len(slots) == 0 {
		return 0
	}
	return int(slots[(len(slots)-1)*p/100])
}

// play runs traffic at the peak's rate until all has ended. It replays every chain's commits serially.
func play(t *testing.T, config traffic.Config, slots int) map[string]*waits {
	m, kinds, models := newMarket(t, config), map[string]*waits{}, map[wire.ChainID]*traffic.Model{}
	for _, c := range m.configs {
		if c.Contended {
			model, err := m.source.NewModel(c.Chain)
			require.NoError(t, err)
			models[c.Chain] = model
		}
	}
	m.ended = func(chain wire.ChainID, plan *traffic.Plan, o *wire.Outcome) {
		committed := o.Reason.Cause == wire.Committed
		if model := models[chain]; model != nil && committed {
			if effect := model.Apply(plan); effect.Code != "" || string(effect.Result) != string(o.Result) {
				t.Fatalf("%+v gave %s, but serially %+v", plan, o.Result, effect)
			}
		}
		if !plan.Valid() || chain != plan.Legs[0].Chain {
			return
		}
		kind := m.kindOf(plan)
		w := cmp.Or(kinds[kind], new(waits))
		if kinds[kind] = w; committed {
			w.committed = append(w.committed, m.slot-o.Place.Slot)
		} else {
			require.True(t, o.Reason.Cause.Retryable(), o.Reason)
			w.aborted = append(w.aborted, m.slot-o.Place.Slot)
		}
	}
	for range slots {
		m.step(peakPerSlot)
	}
	for range wire.DefaultParams().Deadline {
		m.step(0)
	}
	for kind, w := range kinds {
		p50, p99 := percentile(w.committed, 50), percentile(w.committed, 99)
		atOnce, _ := slices.BinarySearch(w.committed, 1)
		t.Logf("%-20s %6d, %6.2f%% committed, %5d in their own slot, p50 %d slots, p99 %d; aborts p99 %d", kind,
			len(w.committed)+len(w.aborted), 100*w.share(), atOnce, p50, p99, percentile(w.aborted, 99))
	}
	return kinds
}

func (m *market) kindOf(plan *traffic.Plan) string {
	exchanges := 0
	for _, leg := range plan.Legs {
		if m.configs[leg.Chain-1].Contended {
			exchanges++
		}
	}
	switch {
	case exchanges > 1:
		return "cross trades"
	case plan.Bundle():
		return "other bundles"
	case len(m.configs[plan.Legs[0].Chain-1].HoldsFor) > 0:
		return "orders on held books"
	case exchanges > 0:
		return "orders"
	}
	return "other transactions"
}

func TestPeakTrafficWaitsOnlyForReports(t *testing.T) {
	t.Parallel()
	for kind, w := range play(t, peakTraffic(), 100) {
		require.Empty(t, w.aborted, kind)
		require.LessOrEqual(t, percentile(w.committed, 99), 2*reportDelay, kind)
	}
}

func TestCrossTradesLeaveRoomForPlainOrders(t *testing.T) {
	t.Parallel()
	const round = 2 * reportDelay // for which a book is held
	kinds := play(t, crossTraffic(), 300)
	orders, trades := kinds["orders on held books"], kinds["cross trades"]
	require.Empty(t, orders.aborted)
	require.LessOrEqual(t, percentile(orders.committed, 99), 2*round+1)
	require.Empty(t, trades.aborted)
	require.Empty(t, kinds["other bundles"].aborted)
}

// With these seeds, rounds of the hottest book once began nearly empty, and up to 6% of the cross trades aborted.
func TestCrossTradesKeepUpWithOtherTraffic(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	for _, seed := range []uint64{3, 11} {
		config := crossTraffic()
		config.Seed = seed
		for kind, w := range play(t, config, 300) {
			require.Empty(t, w.aborted, kind)
		}
	}
}

// BenchmarkTraffic steps all 40 chains through one slot. Its times leave out making the slot and applying it.
func BenchmarkTraffic(b *testing.B) {
	exchange := peakTraffic()
	exchange.Cards, exchange.Payments, exchange.Points = 0, 0, 0
	for _, c := range []struct {
		name    string
		config  traffic.Config
		perSlot int
	}{
		{"peak", peakTraffic(), peakPerSlot},
		{"light", peakTraffic(), peakPerSlot / 15}, // most slices have one call or two
		{"one-exchange", exchange, 2 * peakPerSlot},
		{"cross-trades", crossTraffic(), peakPerSlot},
	} {
		b.Run(c.name, func(b *testing.B) {
			m := newMarket(b, c.config)
			runtime.GC()
			for b.Loop() {
				m.step(c.perSlot)
			}
			b.ReportMetric(float64(m.decoding)/float64(m.calls), "decode-ns/call")
			b.ReportMetric(float64(m.stepping)/float64(m.calls), "step-ns/call")
			b.ReportMetric(float64(m.calls)/float64(m.steps), "calls/step")
		})
	}
}
