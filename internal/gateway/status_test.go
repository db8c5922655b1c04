package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestStatusTellsNodesThatAnswerFromThoseThatWork(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1), add(2)))
	unready := func() (nodes []wire.NodeID) {
		w.Run(2 * time.Second)
		for _, node := range w.status().Nodes {
			if require.True(t, node.Answering, node); node.Unready {
				require.False(t, node.ArchiveFault, node)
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

func TestAFreshStatusMissesNoNodeThatHasJustStopped(t *testing.T) {
	w := newWorld(t)
	unwell := func() (nodes []wire.NodeID) {
		status, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.Status, *refusal.Error)) { g.Status(true, done) })
		require.Nil(t, no)
		for _, node := range status.Nodes {
			if !node.Answering || node.Unready {
				nodes = append(nodes, node.Node)
			}
		}
		return nodes
	}
	for _, id := range []wire.NodeID{w.Network.Sequencers().Nodes[1], w.Network.Storage().Nodes[1], w.Network.Executors(1).Nodes[1]} {
		w.commits(5*time.Second, w.send(add(1), add(2)))
		w.status() // as a monitor would ask
		w.Node(id).Kill()
		require.Equal(t, []wire.NodeID{id}, unwell())
		require.NoError(t, w.Node(id).Start())
		w.Run(10 * time.Second)
		require.Empty(t, unwell())
	}

	emptied := w.Network.Storage().Nodes[1:] // too many to rebuild the batches, so their last answers no longer hold
	for _, id := range emptied {
		w.Node(id).Wipe()
	}
	for _, id := range emptied {
		require.NoError(t, w.Node(id).Start())
	}
	require.Equal(t, emptied, unwell())
}

func TestStatusNamesTheArchiveOfANodeThatIsUnreadyForIt(t *testing.T) {
	w := newWorld(t)
	ids := []wire.NodeID{w.Network.Sequencers().Nodes[0], w.Network.Storage().Nodes[0]}
	archives := []*sim.Archive{sim.NewArchive(), sim.NewArchive()}
	short := node.Packing{RangeSlots: 32}
	for _, id := range w.Network.Storage().Nodes {
		w.Node(id).Kill()
		w.Node(id).Archiving.Packing = short
		require.NoError(t, w.Node(id).Start())
	}
	restart := func(down bool) {
		for i, id := range ids {
			n := w.Node(id)
			n.Kill()
			archives[i].Down, n.Archiving = down, node.Archiving{Archive: archives[i], SegmentBytes: 4 << 10, Packing: short}
			require.NoError(t, n.Start())
		}
	}
	blamed := func() (nodes []wire.NodeID) {
		w.Run(3 * time.Second)
		for _, n := range w.status().Nodes {
			if require.Equal(t, n.Unready, n.ArchiveFault, n); n.ArchiveFault {
				nodes = append(nodes, n.Node)
			}
		}
		return nodes
	}
	restart(false)
	for len(archives[0].Files) == 0 || len(archives[1].Files) == 0 {
		require.Less(t, w.Elapsed(), time.Minute, "nothing is archived")
		w.commits(5*time.Second, w.send(add(1), add(2)))
		w.Run(500 * time.Millisecond)
	}
	require.Empty(t, blamed())
	restart(true)
	require.Equal(t, ids, blamed())
	archives[0].Down, archives[1].Down = false, false
	require.Empty(t, blamed())
}

// silent lists the nodes that the status says do not answer, and tells how long that took.
func (w *world) silent() (nodes []wire.NodeID, took time.Duration) {
	began := w.Elapsed()
	for _, n := range w.status().Nodes {
		if !n.Answering {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes, w.Elapsed() - began
}

func TestStatusCallsNoWellNodeSilent(t *testing.T) {
	for name, trouble := range map[string]func(*world){
		"far nodes": func(w *world) { w.Conditions.Delay = 200 * time.Millisecond },
		"nodes that wait a second for their turn": func(w *world) {
			for _, id := range slices.Concat(w.Network.Storage().Nodes, w.Network.Executors(1).Nodes) {
				w.Node(id).Pause()
				w.After(time.Second, w.Node(id).Resume)
			}
		},
		"lost questions": func(w *world) {
			w.isolate(w.Network.Storage(), true)
			w.After(100*time.Millisecond, func() { w.isolate(w.Network.Storage(), false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.Run(3 * time.Second)
			trouble(w)
			silent, _ := w.silent()
			require.Empty(t, silent)
		})
	}
}

func TestANodeThatIsDownSlowsOnlyTheFirstStatus(t *testing.T) {
	w := newWorld(t)
	down := w.Network.Storage().Nodes[:1]
	w.Node(down[0]).Kill()
	for _, limit := range []time.Duration{1600 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond} {
		w.Run(2 * time.Second)
		silent, took := w.silent()
		require.Equal(t, down, silent)
		require.Less(t, took, limit)
	}

	require.NoError(t, w.Node(down[0]).Start())
	w.Run(time.Minute)
	w.Node(down[0]).Pause()
	w.After(time.Second, w.Node(down[0]).Resume)
	silent, _ := w.silent()
	require.Empty(t, silent, "its old silence is not held against it")
}

func TestAGatewaySaysWhileItsCertificatesAreSlow(t *testing.T) {
	w := newWorld(t)
	said := func() time.Duration {
		w.commits(5*time.Second, w.stream(3*time.Second, 50*time.Millisecond, add(1))...)
		return w.status().SlowCertificates
	}
	require.Zero(t, said())

	slow := true
	for _, id := range w.Network.Storage().Nodes {
		var stall func()
		stall = func() {
			if w.Node(id).Resume(); slow {
				w.After(time.Millisecond, w.Node(id).Pause)
				w.After(300*time.Millisecond, stall)
			}
		}
		stall()
	}
	require.Greater(t, said(), 100*time.Millisecond)

	slow = false
	require.Zero(t, said())
}
