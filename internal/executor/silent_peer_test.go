package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// needSnapshot empties an executor whose chain has given up a batch, so that only a snapshot gets it ready.
func needSnapshot(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 1, 2)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0, 1, 2)
	w.act(wire.Change{Loss: loss})
	w.executor(1, 0).Wipe()
	require.NoError(t, w.executor(1, 0).Start())
	return w
}

func TestLostPartsDoNotMakeAnExecutorWaitLongerForTheNextPeer(t *testing.T) {
	w := needSnapshot(t)
	var source *sim.Node
	var began time.Duration
	downloads := 0
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.AskSnapshotPart); ok {
			if to != source {
				source, began, downloads = to, w.Elapsed(), downloads+1
			}
			require.Less(t, w.Elapsed()-began, 7*time.Second, "download %d", downloads)
		} else if part, ok := m.(*wire.SnapshotPart); ok && len(part.Data) > 0 {
			return nil
		}
		return m
	}
	require.True(t, w.RunUntil(3*time.Minute, func() bool { return downloads == 5 }))
	w.Filter = nil
	require.True(t, w.RunUntil(10*time.Second, w.executor(1, 0).Core.Ready))
}

func TestAnExecutorWaitsLongerForPartsThatHaveComeLate(t *testing.T) {
	w := needSnapshot(t)
	late := map[wire.AskSnapshotPart]bool{}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		part, ok := m.(*wire.SnapshotPart)
		if !ok || len(part.Data) == 0 || late[part.AskSnapshotPart] {
			return m
		}
		w.After(8*time.Second, func() {
			late[part.AskSnapshotPart] = true
			from.Send(part, to.ID)
			w.After(100*time.Millisecond, func() { delete(late, part.AskSnapshotPart) })
		})
		return nil
	}
	require.True(t, w.RunUntil(80*time.Second, w.executor(1, 0).Core.Ready))
}
