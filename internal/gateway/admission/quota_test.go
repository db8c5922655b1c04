package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestALoweredQuotaCountsForBatchesSealedAfterItAtAnySlotLength(t *testing.T) {
	const lowered, high, low = wire.Slot(1000), 1_000_000, 1000
	for _, micros := range []uint32{16_000, 50_000} {
		n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
			g.Params, g.Chains[0].Quota = wire.DefaultParams(), high
			g.Params.SlotMicros = micros
		})
		chain := *n.Chain(1)
		chain.Quota = low
		n = n.Amended(wire.Amendment{Slot: lowered, Change: wire.Change{Revision: 1, Chain: chain}})
		for sealed, debt := range map[wire.Slot]time.Duration{lowered - 1: time.Millisecond, lowered: time.Second, lowered + 1: time.Second} {
			c, p := New(n, 0, new(view.View)), new(wire.ProvenSlice)
			p.Header.Slot = lowered + 2
			p.Slice.Batches = []wire.OrderedBatch{{Header: wire.BatchHeader{
				LastSlot: sealed + wire.GrantedLife(n.Params), Sections: []wire.SectionRef{{Chain: 1, Length: low}},
			}}}
			c.Observe(p, time.Unix(1e9, 0))
			require.Equal(t, debt, c.quotas.Chain(1).Debt(0), "slots of %d µs, sealed at %d", micros, sealed)
		}
	}
}
