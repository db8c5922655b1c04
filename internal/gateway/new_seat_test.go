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
			started := w.slot()
			require.True(t, w.RunUntil(4*time.Second, n.Core.Ready))
			require.Greater(t, w.slot(), started+wire.GrantedLife(w.Network.Params), "all that it may have signed for has expired")
		})
	}
}
