package replica_test

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// busyCalls is a slot of 47 ms at 40,000 calls a second.
const busyCalls = 1900

// busyChain is an exchange under the benchmark's traffic. A tenth of its calls are deciding legs, to which the other chains say yes at once.
type busyChain struct {
	*replica.Replica
	rules   resolve.Config
	source  *traffic.Generator
	planned uint64
	mail    map[wire.Slot][]wire.Report
}

func newBusyChain(tb testing.TB, users int) *busyChain {
	source, err := traffic.New(traffic.Config{
		Seed: 1, Users: users, UserSkew: 0.9, KeySkew: 1.1, ChainSkew: 4, Exchange: 1, Payments: 1,
		BundleShare: 0.1, Legs: []float64{1, 0, 0}, HotShare: 1, SizeMedian: 1, SizeP99: 1,
	})
	require.NoError(tb, err)
	application, err := apps.Named(source.Chains()[0].App)
	require.NoError(tb, err)
	data, err := source.Genesis(1)
	require.NoError(tb, err)
	rules := resolve.Config{Chain: 1, App: application, Params: wire.DefaultParams(), Contended: true, Limits: resolve.DefaultLimits()}
	r, err := replica.Origin{
		Rules: rules, Entry: &wire.Chain{Genesis: wire.ChainGenesisDigest(data)}, Data: func() ([]byte, error) { return data, nil },
	}.FromGenesis(nil)
	require.NoError(tb, err)
	return &busyChain{Replica: r, rules: rules, source: source, mail: map[wire.Slot][]wire.Report{}}
}

func (c *busyChain) next() resolve.Input {
	slot := c.Last.Slot + 1
	in := resolve.Input{Slot: slot, Time: wire.Time(1e15 + slot*47_000), Reports: c.mail[slot], Batches: make([]resolve.Batch, 1)}
	delete(c.mail, slot)
	yes := wire.Report{Chain: 2, Slot: slot}
	for batch := &in.Batches[0]; len(batch.Entries) < busyCalls; c.planned++ {
		plan := c.source.Plan(c.planned)
		id := sig.DigestBytes("id", binary.BigEndian.AppendUint64(nil, c.planned))
		e := &wire.Entry{Header: wire.Header{Expiry: in.Time + 30e6, Decider: plan.Decider, Messages: plan.Messages}}
		for _, leg := range plan.Legs {
			if e.Header.Legs = append(e.Header.Legs, wire.LegRef{Chain: leg.Chain}); leg.Chain == 1 {
				e.Leg = wire.Leg{Signer: leg.Signer, Method: leg.Method, Args: leg.Args, Lane: 1, Number: uint32(c.planned + 1)}
				batch.Entries = append(batch.Entries, resolve.Entry{ID: id, Entry: e, Call: resolve.DecodeAhead(c.rules.App, &e.Leg)})
			}
		}
		if plan.Bundle() {
			yes.Verdicts = append(yes.Verdicts, wire.Verdict{ID: id, Place: wire.Place{Slot: slot}, Chains: e.Header.Chains()})
		}
	}
	c.mail[slot+1] = append(c.mail[slot+1], yes)
	return in
}

// step runs a slot whose report is admitted so many slots later. It returns the time until that report, and from there to the root.
func (c *busyChain) step(tb testing.TB, late wire.Slot) (calls, root time.Duration) {
	in := c.next()
	began := time.Now()
	out, changes, _, err := c.Step(in, 0)
	require.NoError(tb, err)
	ran := time.Now()
	_, err = c.Commitment.Add(out, changes)
	require.NoError(tb, err)
	if out.Report != nil {
		c.mail[in.Slot+late] = append(c.mail[in.Slot+late], *out.Report)
	}
	return ran.Sub(began), time.Since(ran)
}

func TestADeepStackHasTheSameRootOnOneProcessorAsOnMany(t *testing.T) {
	rootOn := func(procs int) sig.Hash {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(procs))
		c := newBusyChain(t, 5000)
		for range 6 {
			c.step(t, 2)
		}
		require.Greater(t, c.Chain.Stats().Provisional, busyCalls/2)
		return c.Commitment.Mark.Root
	}
	require.Equal(t, rootOn(1), rootOn(8))
}

// A report that is admitted in the very next slot makes that slot wait for the hashing.
func TestSlotsThatAreHashedBesideTheNextHaveTheSameOutputs(t *testing.T) {
	for _, late := range []wire.Slot{1, 2, 3} {
		alone, beside := newBusyChain(t, 5000), newBusyChain(t, 5000)
		var want, got []*resolve.Output
		for range 8 {
			in := alone.next()
			out, _, _, err := alone.Step(in, 0)
			require.NoError(t, err)
			if want = append(want, out); out.Report != nil {
				alone.mail[in.Slot+late] = append(alone.mail[in.Slot+late], *out.Report)
				beside.mail[in.Slot+late] = append(beside.mail[in.Slot+late], *out.Report)
			}
			out, _, _, err = beside.StepOn(beside.next(), 0, parallel.Offer)
			require.NoError(t, err)
			got = append(got, out)
		}
		beside.Chain.AwaitSeal()
		for i := range want {
			require.True(t, reflect.DeepEqual(want[i], got[i]), "slot %d, with reports %d late", i+1, late)
		}
		require.Equal(t, alone.Chain.Snapshot(), beside.Chain.Snapshot())
		require.Equal(t, alone.Chain.Stats(), beside.Chain.Stats())
	}
}

// BenchmarkBusySlot reports the medians of the two stages. Once its reports are late, nearly all of an exchange's calls are provisional first.
func BenchmarkBusySlot(b *testing.B) {
	for _, late := range []wire.Slot{1, 2, 8} {
		b.Run(fmt.Sprintf("report-after-%d", late), func(b *testing.B) {
			c := newBusyChain(b, 500_000)
			var calls, roots []time.Duration
			for b.Loop() {
				toReport, toRoot := c.step(b, late)
				calls, roots = append(calls, toReport), append(roots, toRoot)
			}
			for unit, took := range map[string][]time.Duration{"ms/calls": calls, "ms/root": roots} {
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, unit)
			}
		})
	}
}
