package pool_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// BenchmarkLargeSlot times what a sequencer's loop does for a slot of 400 chains at 250,000 submissions a second, step by step.
func BenchmarkLargeSlot(b *testing.B) {
	const chains, gateways, bundles = 400, 15, 700
	n := sim.NewNetwork(sim.Shape{Sequencers: 7, Storage: 1, Gateways: gateways, Chains: chains, Executors: 3})
	l := &pooltest.Log{Network: n, State: ledger.Genesis(n)}
	l.State.Time = wire.TimeOf(sim.Epoch)
	leader, voter := pooltest.PoolOf(n, l.State, 0), pooltest.PoolOf(n, l.State, 1)
	l.Pool = leader
	random, pairs := rand.New(rand.NewPCG(1, 1)), map[wire.NodeID]*sig.Pairs{}
	someChain := func() wire.ChainID { return wire.ChainID(math.Pow(chains+1, random.Float64())) }
	took := map[string]time.Duration{}
	timed := func(step string, do func()) {
		began := time.Now()
		do()
		if l.State.Slot > 2 { // the first ones make keys and secrets
			took[step] += time.Since(began)
		}
	}
	for b.Loop() {
		reports := make([]wire.Report, chains+1)
		for range bundles * min(l.State.Slot, 1) {
			v := wire.Verdict{ID: sig.Hash{byte(random.Uint32())}, Chains: []wire.ChainID{someChain(), someChain(), someChain()}[:2+random.IntN(2)]}
			for _, chain := range v.Chains {
				reports[chain].Verdicts = append(reports[chain].Verdicts, v)
			}
		}
		for chain, r := range reports {
			r.Chain, r.Slot = wire.ChainID(chain), l.State.Slot
			for index := range uint8(2 * min(len(r.Verdicts), 1)) {
				r.Prev = l.State.LastReport(r.Chain)
				from, share := l.Share(r, index)
				if pairs[from] == nil {
					pairs[from] = sig.NewPairs(sim.Key(from))
				}
				share.MACs = n.Sequencers().Vouch(pairs[from], r.Digest(n))
				data := codec.Encode(share)
				timed("shares", func() {
					share = new(wire.ReportShare)
					require.NoError(b, codec.Decode(data, share))
					require.NoError(b, leader.AddShare(from, share))
				})
			}
		}
		for gateway := range gateways {
			var touched []wire.ChainID
			for chain := 1; chain <= chains; chain++ {
				if chain%gateways == gateway || random.IntN(chain) < 8 {
					touched = append(touched, wire.ChainID(chain))
				}
			}
			cert := l.Certificate(wire.Lane{Gateway: uint8(gateway)}, uint64(l.State.Slot), 6000, touched...)
			require.NoError(b, leader.AddCertificate(n.Gateways().Nodes[gateway], cert))
		}
		l.Check()
		timed("work?", func() { leader.HasWork(l.State, l.NextTime()) })

		var proposal *wire.Proposal
		timed("build", func() { proposal, _, _ = leader.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn) })
		var data []byte
		timed("encode", func() { data = codec.Encode(proposal) })
		proposal = new(wire.Proposal)
		timed("decode", func() { require.NoError(b, codec.Decode(data, proposal)) })
		var entry *ledger.Entry
		var after *ledger.State
		var err error
		timed("apply", func() { entry, after, err = ledger.Apply(n, l.State, &proposal.Block) })
		require.NoError(b, err)
		timed("check", func() { _, err = voter.Unchecked(proposal, after) })
		require.NoError(b, err)
		timed("slices", func() { // one sequencer's share of the followers
			for chain := 0; chain <= chains; chain += 2 {
				data = codec.Append(data[:0], entry.Prove(wire.ChainID(chain)))
			}
		})
		timed("advance", func() { leader.Advance(after) })
		voter.Advance(after)
		l.State = after
	}
	for step, sum := range took {
		b.ReportMetric(float64(sum.Microseconds())/float64(b.N-3), step+"-µs")
	}
}
