package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

// A chain reports in every slot, to the next leader alone. Its first report is held up for a whole rotation, so the
// later ones, which build on it, are left with one sequencer each.
func TestReportsCatchUpAfterOneWasLate(t *testing.T) {
	const sequencers = 7
	n := sim.NewNetwork(sim.Shape{Sequencers: sequencers, Storage: 1, Gateways: 1, Chains: 1, Executors: 3})
	l := &pooltest.Log{Network: n, State: ledger.Genesis(n)}
	l.State.Time = wire.TimeOf(sim.Epoch)
	var pools []*pool.Pool
	for i := range uint8(sequencers) {
		pools = append(pools, pooltest.PoolOf(n, l.State, i))
	}
	report := func(slot wire.Slot) {
		for executor := range uint8(2) {
			require.NoError(t, l.Pool.AddShare(l.Share(wire.Report{Chain: 1, Slot: slot, Prev: slot - 1}, executor)))
		}
	}
	for view := wire.View(1); view <= 4*sequencers; view++ {
		l.Pool = pools[view%sequencers]
		if l.State.Slot > 1 {
			report(l.State.Slot)
		}
		if l.State.Slot == 1+sequencers {
			report(1)
		}
		for i, p := range pools {
			if p == l.Pool {
				continue
			}
			shares := p.Relay(l.State, view)
			require.NoError(t, l.Pool.AddShares(n.Sequencers().Nodes[i], &shares))
		}
		l.Check()
		_, _, l.State = l.Pool.Build(l.State, view, l.NextTime(), nil, wire.InTurn)
		for _, p := range pools {
			p.Advance(l.State)
		}
	}
	require.Equal(t, l.State.Slot-1, l.State.LastReport(1))
}
