package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *changing) regroup(c wire.GroupChange) *refusal.Error {
	_, no := w.propose(wire.Change{Revision: w.Network.LineupRevision() + 1, Groups: &c}, admin)
	return no
}

// addGroup returns the new group's nodes, which have not started.
func (w *changing) addGroup(size int) (nodes []*sim.Node) {
	var c wire.GroupChange
	first := w.Network.Storage().Size()
	for seat := first; seat < first+size; seat++ {
		n := w.Add(seatOf(wire.RoleStorage, uint8(seat)), storage.Start)
		n.Key = sig.NewKey(sig.Seed{0, 8, byte(seat)})
		nodes, c.Add = append(nodes, n), append(c.Add, wire.Member{Key: n.Key.Public(), Address: fmt.Sprint("host:", seat)})
	}
	require.Nil(w.t, w.regroup(c))
	for _, n := range nodes {
		n.Network = w.Network.Clone()
	}
	return nodes
}

func TestGatewaysDoNotMoveToAGroupWhoseNodesCannotReachEachOther(t *testing.T) {
	w := newChanging(t)
	learn := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleStorage && to.ID.Role == wire.RoleStorage {
			return nil
		}
		return learn(from, to, m)
	}
	for _, n := range w.addGroup(4) {
		require.NoError(t, n.Start())
	}
	require.ErrorContains(t, w.regroup(wire.GroupChange{Use: []uint32{1}}),
		"3 nodes of storage group 1 must be in touch with a quorum of it, and 0 are")
	w.Filter = learn
	require.Nil(t, w.regroup(wire.GroupChange{Use: []uint32{1}}))
	w.commits(time.Second, w.send(add(1), add(2)))
}

func TestGatewaysMoveToAnAddedGroupOnlyOnceItRuns(t *testing.T) {
	w := newChanging(t)
	nodes := w.addGroup(7)
	for _, n := range nodes[:4] {
		require.NoError(t, n.Start())
	}
	require.ErrorContains(t, w.regroup(wire.GroupChange{Use: []uint32{1}}),
		"5 nodes of storage group 1 must be up and have caught up, and 4 are (not: storage:8, storage:9, storage:10)")
	require.NoError(t, nodes[4].Start())

	// Batches are on their way at each move.
	var attempts []*attempt
	for _, use := range [][]uint32{{1}, {0, 1}, {1}} {
		var sent []*attempt
		for i := range 400 {
			w.After(time.Duration(i)*2*time.Millisecond, func() { sent = append(sent, w.send(add(1), add(2))) })
		}
		w.Run(10 * time.Millisecond)
		require.Nil(t, w.regroup(wire.GroupChange{Use: use}))
		require.Less(t, len(sent), 400)
		w.commits(150*time.Millisecond, sent...)
		w.Run(time.Second)
		attempts = append(attempts, sent...)
	}
	w.isolate(w.Network.Group(0), true)
	attempts = append(attempts, w.send(add(1), add(2)))
	w.commits(time.Second, attempts...)
	w.requireTotal(1, 1, len(attempts))
}
