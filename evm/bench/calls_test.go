package bench

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// BenchmarkCalls runs the workloads' transactions as an executor does, without their signatures and roots.
func BenchmarkCalls(b *testing.B) {
	for _, c := range []struct {
		name       string
		swapShare  float64
		speculator *speculate.Speculator
	}{{"transfers/serial", 0, nil}, {"transfers/guessed", 0, speculate.New()}, {"swaps/serial", 1, nil}, {"swaps/guessed", 1, speculate.New()}} {
		b.Run(c.name, func(b *testing.B) {
			if b.N > 1 {
				r, _ := newRun(b, 20_000, c.swapShare, b.N)
				benchmarkCalls(b, r, c.speculator)
			}
		})
	}
}

func benchmarkCalls(b *testing.B, r *run, s *speculate.Speculator) {
	const perSlot = 250
	c, application, first := r.chains[0], machine.Versions[0].Application(), state.NewTable()
	must(machine.ParseGenesis(c.genesis)).FirstState(func(key string, value []byte) { first.Set([]byte(key), value) })
	c.dollars, c.options.GasPerSecond = []common.Address{dollar}, 1e11
	on := &replica.Replica{State: state.New(first, 0), Speculator: s, Chain: versioned.New(resolve.Config{
		Chain: c.id, App: application, Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(), EVM: c.options,
	})}
	now, made := wire.TimeOf(time.Now()), uint64(0)
	entryOf := func(user common.Address, raw []byte) resolve.Entry {
		made++
		h := wire.Header{Expiry: now.Add(time.Minute), Salt: [8]byte(binary.BigEndian.AppendUint64(nil, made)), Legs: []wire.LegRef{{Chain: c.id}}}
		leg := wire.Leg{Signer: app.Account(common.BytesToHash(user[:])), Method: record.MethodTx, Args: raw}
		return resolve.Entry{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}, Call: resolve.DecodeAhead(application, &leg)}
	}
	step := func(entries ...resolve.Entry) {
		now = now.Add(16 * time.Millisecond)
		out, _, _, err := on.Step(resolve.Input{Slot: on.Last.Slot + 1, Time: now, Batches: []resolve.Batch{{Entries: entries}}}, 0)
		require.NoError(b, err)
		require.Len(b, slices.DeleteFunc(out.Outcomes, func(o wire.Outcome) bool { return o.Reason.Cause != wire.Committed }), len(entries))
	}
	if r.uniswap != nil {
		for nonce, call := range r.marketCalls(c) {
			call.Gas = setupGas
			step(entryOf(r.operator, r.signTx(c, operator, uint64(nonce), call)))
		}
	}
	var entries []resolve.Entry
	r.planRows()
	for i, raw := range r.raw {
		entries = append(entries, entryOf(r.users[r.traffic.Plan(uint64(i)).User], raw))
	}
	b.ResetTimer()
	used, calls := cputime.Used(), float64(len(entries))
	for slot := range slices.Chunk(entries, perSlot) {
		step(slot...)
	}
	b.ReportMetric(calls/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(float64((cputime.Used()-used).Microseconds())/calls, "CPU-µs/call")
	b.ReportMetric(float64(s.Stats().Calls)/calls, "guessed/call")
	b.ReportMetric(float64(s.Stats().Replayed)/calls, "right/call")
}
