package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAPrimaryVouchesOnlyOnceItHasCaughtUp(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	seats := w.Network.Executors(1)
	require.False(t, seats.Standby(0))
	var d *State
	primary := w.Add(seats.Nodes[0], func(cfg node.Config) (node.Core, error) {
		d = New(cfg)
		return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil
	})
	require.NoError(t, primary.Start())
	vouches := func(ran, admitted wire.Slot) (told bool) {
		w.Run(time.Second)
		w.Watch = func(_ *sim.Node, m wire.Message) {
			_, word := m.(*wire.WellFormed)
			told = told || word
		}
		primary.Do(func() {
			d.Delivered([]wire.Report{{Chain: 1, Slot: admitted}}, 0)
			d.Reported(ran)
			d.Checked(wire.SectionDigests{Root: sig.Hash{1}}, 1)
			d.EndTurn(w.Now(), sig.Hash{})
		})
		return told
	}
	require.True(t, vouches(100, 98))
	require.False(t, vouches(110, 600), "it has woken, and runs slots that its peers have long reported")
	require.True(t, vouches(700, 702))
}
