package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAStorageNodeIsNotReadyWhileAGatewayHoldsAReceiptThatItHasLost(t *testing.T) {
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
	n.Rewind(old)
	require.NoError(t, n.Start())
	require.False(t, w.RunUntil(time.Second, n.Core.Ready))
	w.Filter = nil
	w.commits(3*time.Second, open)
	require.True(t, w.RunUntil(2*time.Second, n.Core.Ready))
}
