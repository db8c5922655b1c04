package bench

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// executor runs the transactions of one chain as a real one does, with no network.
type executor struct {
	*run
	config resolve.Config
	core   *resolve.Chain
	state  resolve.Map
	slot   wire.Slot
}

func newRun(t testing.TB, users int, swapShare float64, transactions int) (*run, layout.Chain) {
	w := workload.Defaults()
	w.Users, w.Chains, w.Traffic.SwapShare = users, workload.Chains{EVM: 1}, swapShare
	w.Phases = []workload.Phase{{Seconds: 1, Rate: float64(transactions)}}
	source, err := traffic.New(traffic.Config{
		Users: w.Users, UserSkew: w.UserSkew, KeySkew: w.KeySkew, EVM: 1, SwapShare: swapShare, SizeMedian: 1, SizeP99: 1,
	})
	require.NoError(t, err)
	r, err := New(t.Context(), w, source)
	require.NoError(t, err)
	chains, err := r.Chains()
	require.NoError(t, err)
	return r.(*run), chains[0]
}

func newExecutor(t testing.TB, swapShare float64, transactions int) *executor {
	r, entry := newRun(t, 1000, swapShare, transactions)
	e := &executor{run: r, state: resolve.Map{}, config: resolve.Config{
		Chain: 1, App: machine.Versions[0].Application(), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(), EVM: entry.EVM,
	}}
	first, err := resolve.Genesis(e.config.App, 1, entry.Genesis)
	require.NoError(t, err)
	e.state.Apply(first)
	e.core = resolve.New(e.config)
	if c := e.chains[0]; e.uniswap != nil {
		c.dollars = []common.Address{dollar}
		for nonce, call := range e.marketCalls(c) {
			call.Gas = setupGas
			e.step(t, e.slotOf(e.signTx(c, operator, uint64(nonce), call)))
		}
	}
	e.planRows()
	return e
}

func (e *executor) slotOf(transactions ...[]byte) resolve.Input {
	const slotMicros = 50_000
	e.slot++
	in := resolve.Input{Slot: e.slot, Time: wire.Time(1e15 + slotMicros*e.slot), Batches: make([]resolve.Batch, 1)}
	for _, raw := range transactions {
		leg := wire.Leg{Method: record.MethodTx, Args: raw}
		entry := &wire.Entry{Header: wire.Header{Expiry: in.Time, Legs: []wire.LegRef{{Chain: 1}}}, Leg: leg}
		in.Batches[0].Entries = append(in.Batches[0].Entries, resolve.Entry{ID: leg.Digest(), Entry: entry, Call: resolve.DecodeAhead(e.config.App, &leg)})
	}
	return in
}

func (e *executor) step(t testing.TB, in resolve.Input) wire.Outcomes {
	out, err := e.core.Step(e.state, in)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(out.Outcomes, func(o wire.Outcome) bool { return o.Reason.Cause != wire.Committed }))
	e.state.Apply(out.Writes)
	return out.Outcomes
}

func TestTheChecksFindWrongOutcomes(t *testing.T) {
	e := newExecutor(t, 0, 50)
	in := e.slotOf(e.raw...)
	right := e.step(t, in)
	last := len(right) - 1
	broken := func(outcomes wire.Outcomes) (checks []check.Check) {
		p := e.newReplay(e.chains[0])
		for i, o := range outcomes {
			require.NoError(t, p.take(&client.ChainOutcome{
				ID: o.ID, Slot: in.Slot, Index: uint32(i), Time: in.Time.Std(), Method: record.MethodTx, Result: o.Result,
			}))
		}
		p.audit([]*replay{p})
		for _, v := range p.report.Violations {
			checks = append(checks, v.Check)
		}
		return slices.Compact(checks)
	}
	require.Empty(t, broken(right))
	require.Contains(t, broken(append(slices.Clone(right), right[last])), check.AtMostOnce)

	reversed := slices.Clone(right)
	slices.Reverse(reversed)
	require.Contains(t, broken(reversed), check.SerialReplay)

	records, err := record.Of(record.MethodTx, right[last].Result)
	require.NoError(t, err)
	records[0].Writes = records[0].Writes[:len(records[0].Writes)-1] // which credits the payee
	right[last].Result = codec.Encode(&records)
	require.Equal(t, []check.Check{check.SerialReplay, check.ValueConserved}, broken(right))
}

// BenchmarkSlots times an executor's runs, without its checks of signatures and its roots.
func BenchmarkSlots(b *testing.B) {
	for name, swapShare := range map[string]float64{"transfers": 0, "swaps": 1} {
		b.Run(name, func(b *testing.B) {
			e := newExecutor(b, swapShare, b.N)
			var slots []resolve.Input
			for transactions := range slices.Chunk(e.raw, 200) {
				slots = append(slots, e.slotOf(transactions...))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for _, in := range slots {
				e.step(b, in)
			}
		})
	}
}
