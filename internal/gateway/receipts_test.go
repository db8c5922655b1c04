package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// outliveBatches runs for a batch's life, which a storage node waits out after a start.
func (w *world) outliveBatches() {
	w.Run(time.Duration(w.Network.Params.BatchLife) * w.Network.Params.SlotInterval())
}

func TestAStorageNodeIsNotReadyWhileAGatewayHoldsAReceiptThatItHasLost(t *testing.T) {
	restartBesideAnOpenBatch(t, true)
}

func TestARestartedStorageNodeIsReadyOnceItsOldReceiptsHaveExpired(t *testing.T) {
	restartBesideAnOpenBatch(t, false)
}

func restartBesideAnOpenBatch(t *testing.T, loses bool) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	n := w.Node(w.Network.Storage().Nodes[0])
	old := n.Backup()
	storesOnlyAt := func(only *sim.Node) {
		w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
			if _, store := m.(*wire.Store); store && to != only {
				return nil
			}
			return m
		}
	}
	storesOnlyAt(n)
	open := w.send(add(1))
	w.Run(100 * time.Millisecond)
	storesOnlyAt(nil)
	if loses {
		n.Rewind(old)
	} else {
		n.Crash()
	}
	require.NoError(t, n.Start())
	require.False(t, w.RunUntil(time.Second, n.Core.Ready))
	w.Filter = nil
	w.commits(3*time.Second, open)
	w.outliveBatches()
	require.True(t, w.RunUntil(2*time.Second, n.Core.Ready))
}
