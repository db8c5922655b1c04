package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestANodeTellsWhichBatchesOfAnUnfinishedBlockItHasDropped(t *testing.T) {
	r := newRig(t, 1)
	r.awaitReady(5*time.Second, span(0, 12)...)
	ordered, unordered := r.send(r.seal(100)), r.send(r.seal(200), 0)
	unheld := func() []sig.Hash {
		var list *wire.Unheld
		r.nodes[0].Ask(&wire.AskUnheld{Slot: 1, Roots: []sig.Hash{ordered.root, unordered.root}}, func(m wire.Message) { list = m.(*wire.Unheld) })
		require.True(t, r.RunUntil(time.Second, func() bool { return list != nil }))
		return list.Roots
	}
	r.Run(100 * time.Millisecond)
	require.Empty(t, unheld())
	r.Run(30 * time.Second)
	require.Equal(t, []sig.Hash{unordered.root}, unheld())
}
