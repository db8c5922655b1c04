package proof

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestATimeoutIsDueToTheChainWhoseYesLeftTheDeciderNoTurn(t *testing.T) {
	lastTurn := testPlace.Slot + wire.DefaultParams().Deadline - wire.DefaultParams().ReportAge
	for _, c := range []struct {
		rules   uint8
		yes     wire.Slot
		culprit wire.ChainID
	}{{3, lastTurn, 1}, {3, lastTurn + 1, 2}, {2, lastTurn + 1, 1}} {
		shape := sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 2, Executors: 1}
		q := &Inquest{
			n:       sim.NewNetwork(shape, func(g *wire.Genesis) { g.Version, g.Params = c.rules, wire.DefaultParams() }),
			subject: Subject{Chains: []wire.ChainID{1, 2}, Decider: 1},
			votes:   []vote{{Verdict: &wire.Verdict{Place: testPlace}, chain: 2, slot: c.yes}},
		}
		at := Batch{new(wire.OrderedBatch), &wire.ProvenSlice{Header: wire.BlockHeader{Slot: testPlace.Slot}}}
		require.Equal(t, c.culprit, q.AbortAt(at).Culprit, c)
	}
}
