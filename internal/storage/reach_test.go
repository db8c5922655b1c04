package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Sequencers on old disks would otherwise begin a second log.
func TestANodeTellsSequencersOfRecentSlotsAfterABlackout(t *testing.T) {
	for name, run := range map[string]func(*rig, time.Duration){"with batches": (*rig).load, "without": (*rig).Run} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			run(r, 6*time.Second)
			final := wire.Slot(len(r.slots))
			run(r, 1500*time.Millisecond)
			r.stalled = true
			for _, id := range network.Sequencers().Nodes {
				r.Node(id).Kill()
			}
			r.nodes[0].Crash()
			require.NoError(t, r.nodes[0].Start())

			var told wire.Slot
			asker := r.Add(network.Sequencers().Nodes[0], func(node.Config) (node.Core, error) {
				return sim.Receiver(func(_ wire.NodeID, m wire.Message) {
					if head, ok := m.(*wire.Head); ok {
						told = head.Slot
					}
				}), nil
			})
			require.NoError(t, asker.Start())
			asker.Send(new(wire.AskHead), r.nodes[0].ID)
			r.Run(time.Second)
			require.GreaterOrEqual(t, told, final)
		})
	}
}
