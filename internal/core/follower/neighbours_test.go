package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// neighbours stands for the other seats of a shared executor, which get every slot from one sequencer.
type neighbours struct {
	node.Commons
	source uint8
	now    func() time.Time
}

func (neighbours) Proven(wire.Slot, sig.Hash) bool { return false }
func (neighbours) NoteProven(wire.Slot, sig.Hash)  {}

func (n neighbours) Heard(sequencer uint8) (at time.Time) {
	if sequencer == n.source {
		at = n.now()
	}
	return at
}

func (n neighbours) Source(own uint8, _ wire.Slot, shunned wire.MemberSet) uint8 {
	if shunned.Has(n.source) {
		return own
	}
	return n.source
}

func TestASeatJoinsItsNeighboursUnlessTheirSourceStarvesIt(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var r reader
	theirs, seat := w.Network.Sequencers().Nodes[1], w.Network.Executors(1).Nodes[0]
	require.NoError(t, w.Add(seat, func(cfg node.Config) (node.Core, error) {
		cfg.Commons = neighbours{source: theirs.Index, now: cfg.Now}
		r.Follower = follower.New(cfg, follower.Options{Topic: 1, EverySlot: true, Deliver: func(*wire.ProvenSlice) {}})
		return r, nil
	}).Start())
	joined := func() bool { return r.Source() == theirs }
	require.False(t, joined())
	require.True(t, w.RunUntil(2*time.Second, joined))

	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID == theirs && to.ID == seat {
			return nil
		}
		return m
	}
	require.True(t, w.RunUntil(5*time.Second, func() bool { return !joined() }))
	require.False(t, w.RunUntil(9*time.Second, joined))
	require.True(t, w.RunUntil(2*time.Second, joined))
}

// Its batch is late, or the verdict that it waits for. With a thousand seats, that is so for some in every slot.
func TestASeatThatWaitsInVainStaysWithASourceThatServesItsNeighbours(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var r reader
	theirs := w.Network.Sequencers().Nodes[1]
	seat := w.Add(w.Network.Executors(1).Nodes[0], func(cfg node.Config) (node.Core, error) {
		cfg.Commons = neighbours{source: theirs.Index, now: cfg.Now}
		r.Follower = follower.New(cfg, follower.Options{Topic: 1, Deliver: func(*wire.ProvenSlice) {}})
		return r, nil
	})
	require.NoError(t, seat.Start())
	require.True(t, w.RunUntil(2*time.Second, func() bool { return r.Source() == theirs }))
	for range 3 { // slots in a row
		head := r.Head()
		seat.Do(func() { r.Wake(head + 1) })
		require.True(t, w.RunUntil(time.Second, func() bool { return r.Head() > head }))
	}

	// The log makes the slot that answers a probe.
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Deliver(seat.ID, &wire.Hurry{})
	}
	seat.Do(func() { r.Expect(true) })
	require.False(t, w.RunUntil(300*time.Millisecond, func() bool { return r.Source() != theirs }))
}
