package gateway_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Reports take two or three slots here, as on machines that are some milliseconds apart.
func TestSlowLinksNeitherStretchSlotsNorBringAStorm(t *testing.T) {
	const chains = 10
	w := newWorld(t, func(g *wire.Genesis) {
		g.Chains = sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: chains, Executors: 3}).Genesis.Chains
		g.Params.SlotMicros, g.Params.SteadySlots = 16_000, true
	})
	w.Conditions.Delay, w.Conditions.Jitter, w.WorkTime = 1500*time.Microsecond, 4*time.Millisecond, 4*time.Millisecond
	var head wire.Slot
	var resent, moves int
	oldest := map[*sim.Node]wire.Slot{} // of the reports that each has resent
	w.Watch = func(from *sim.Node, m wire.Message) {
		switch m := m.(type) {
		case *wire.Proposal:
			head = m.Block.Header.Slot
		case *wire.Unfollow:
			moves++
		case *wire.ReportShare:
			if m.NoRelay {
				resent, oldest[from] = resent+1, cmp.Or(oldest[from], m.Report.Slot)
			}
		}
	}
	load := func(every time.Duration) (slots wire.Slot) {
		before := head
		for range time.Second / every {
			pair := w.Rand.Perm(chains)
			w.send(add(wire.ChainID(1+pair[0])), add(wire.ChainID(1+pair[1])))
			w.Run(every)
		}
		return head - before
	}
	load(time.Millisecond)
	require.InDelta(t, 62, int(load(time.Millisecond)), 3)

	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Pause()
		w.After(150*time.Millisecond, w.Node(id).Resume)
	}
	w.Run(20 * time.Millisecond) // the last slices arrive
	resent = 0
	clear(oldest)
	w.Run(130 * time.Millisecond)
	require.Less(t, resent, chains/2)
	for _, slot := range oldest {
		require.LessOrEqual(t, slot+3, head, "only a share that three slots had missed is resent while the log stands")
	}
	load(8 * time.Millisecond)
	moves = 0
	load(8 * time.Millisecond)
	require.Less(t, moves, chains, "a chain that waits for verdicts does not blame its source")
}
