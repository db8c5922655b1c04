package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

func runningLog(t *testing.T, after time.Duration) *sim.World {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	w.Run(after)
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	return w
}

func addReader(t *testing.T, w *sim.World, skew time.Duration, opts follower.Options) (n *sim.Node, r reader) {
	n = w.Add(w.Network.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.Follower = follower.New(cfg, opts)
		return r, nil
	})
	n.Skew = skew
	require.NoError(t, n.Start())
	return n, r
}

func TestAFollowerIsCurrentOnlyWhileSlotsCome(t *testing.T) {
	for _, topic := range []wire.ChainID{wire.Overview, 1} {
		for _, skew := range []time.Duration{0, time.Minute, -time.Minute} {
			w := runningLog(t, 0)
			n, r := addReader(t, w, skew, follower.Options{Topic: topic, Deliver: func(*wire.ProvenSlice) {}})
			stale := func() bool { return !r.Current() }
			require.False(t, r.Current())
			require.True(t, w.RunUntil(10*time.Second, r.Current))
			require.False(t, w.RunUntil(20*time.Second, stale), "an idle log is no fault, and nor is a wrong clock")
			n.Isolated = true
			require.True(t, w.RunUntil(7*time.Second, stale))
			n.Isolated = false
			require.True(t, w.RunUntil(10*time.Second, r.Current))
		}
	}
}

func TestAFollowerThatGetsOldSlotsIsNotCurrent(t *testing.T) {
	w := runningLog(t, 0)
	var old []*wire.ProvenSlice
	n, _ := addReader(t, w, 0, follower.Options{EverySlot: true, Deliver: func(p *wire.ProvenSlice) { old = append(old, p) }})
	w.Run(time.Minute)
	n.Kill()
	n.Isolated = true
	var r reader
	late := w.Add(w.Network.Storage().Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.Follower = follower.New(cfg, follower.Options{Deliver: func(*wire.ProvenSlice) {}})
		return r, nil
	})
	late.Isolated = true
	require.NoError(t, late.Start())
	for _, p := range old { // at twice the log's pace
		r.Receive(r.Source(), p)
		require.Equal(t, p.Header.Slot, r.Head())
		require.False(t, r.Current())
		w.Run(wire.IdleInterval / 2)
	}
}
