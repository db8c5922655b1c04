package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestANewStorageSeatIsReadySoonButNotOnACopyOfItsFirstFolder(t *testing.T) {
	for name, index := range map[string]uint8{"replaced": 1, "added": 4} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			for _, id := range w.Network.Storage().Nodes { // none is in its first run
				w.Node(id).Kill()
				require.NoError(t, w.Node(id).Start())
			}
			w.Run(15 * time.Second)
			n := w.reseats(seatOf(wire.RoleStorage, index))
			require.True(t, w.RunUntil(time.Second, n.Core.Ready))
			n.Rewind(sim.NewDisk())
			require.NoError(t, n.Start())
			require.False(t, w.RunUntil(2*time.Second, n.Core.Ready))
			require.True(t, w.RunUntil(15*time.Second, n.Core.Ready))
		})
	}
}
