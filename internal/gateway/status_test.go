package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
)

func TestStatusTellsNodesThatAnswerFromThoseThatWork(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1), add(2)))
	unready := func() (nodes []wire.NodeID) {
		w.Run(2 * time.Second)
		for _, node := range w.status().Nodes {
			if require.True(t, node.Answering, node); node.Unready {
				nodes = append(nodes, node.Node)
			}
		}
		return nodes
	}
	require.Empty(t, unready())

	emptied := w.Network.Storage().Nodes[1:] // too many to rebuild the batch
	for _, id := range emptied {
		w.Node(id).Wipe()
	}
	for _, id := range emptied {
		require.NoError(t, w.Node(id).Start())
	}
	require.Equal(t, emptied, unready())
}
