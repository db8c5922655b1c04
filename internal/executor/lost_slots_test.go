package executor_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAnExecutorThatMissedLostSlotsWaitsForASnapshotAndGoesOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	var log bytes.Buffer
	w.Log = &log
	w.loadAndSave()
	n := w.executor(1, 0)
	n.Kill()
	missed := w.load(time.Second, 2)
	w.Run(5 * time.Second)
	n.LostSlots = spans.Set[wire.Slot]{spans.Of(0, w.log.head()-1)}
	offered := false
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		var withheld bool
		switch m := m.(type) {
		case *wire.ProvenSlice:
			withheld = n.LostSlots.Has(m.Header.Slot)
		case *wire.FoundSlice:
			withheld = n.LostSlots.Has(m.Header.Slot)
		case *wire.Snapshot:
			withheld = !offered
		}
		if withheld && to == n {
			return nil
		}
		return m
	}
	require.NoError(t, n.Start())
	require.False(t, w.RunUntil(15*time.Second, n.Core.Ready), "it must skip no work")

	offered = true
	require.True(t, w.RunUntil(10*time.Second, n.Core.Ready))
	require.Contains(t, log.String(), "no sequencer has supplied this node's next slots")
	w.awaitHistory(n)
	w.requireTold(n, missed[len(missed)-1])
	w.load(time.Second, 2)
	w.requireSameRoots(1)
}
