package packing_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/audit"
)

// seat gives a storage seat, which may be the next, to a new node with an archive.
func (r *rig) seat(index int, archive *sim.Archive) *sim.Node {
	r.t.Helper()
	revision := r.Network.LineupRevision() + 1
	key, seat := sig.NewKey(sig.Seed{9, byte(revision)}), wire.SeatChange{Role: wire.RoleStorage, Index: uint8(index)}
	seat.Member = wire.Member{Key: key.Public(), Address: fmt.Sprint("host:", revision)}
	change := &wire.SignedChange{Change: wire.Change{Revision: revision, Seat: &seat, Expiry: wire.TimeOf(sim.Epoch.Add(time.Hour))}}
	change.Approve(r.Network, sim.AdminKey)
	r.await("the seat changes", func() bool {
		r.gateway.Send(change, r.Network.Sequencers().Nodes...)
		r.Run(200 * time.Millisecond)
		return r.nodes[1].Learnt().LineupRevision() == revision
	})
	r.Network = r.nodes[1].Learnt().Clone()
	r.gateway.Network = r.Network
	r.restart(r.gateway)

	n := r.Add(seat.ID(), r.startStorage)
	n.Key, n.Knows, n.Archiving = key, r.nodes[1].Knows, r.nodes[1].Archiving
	if n.Archiving.Archive = archive; index == len(r.nodes) {
		r.nodes = append(r.nodes, n)
	}
	r.nodes[index] = n
	require.NoError(r.t, n.Start())
	r.awaitReady()
	return n
}

func (r *rig) growTo(size int) {
	r.t.Helper()
	for len(r.nodes) < size {
		r.seat(len(r.nodes), sim.NewArchive())
	}
}

func (r *rig) holdsPast(n *sim.Node) bool {
	var answer *wire.Fitness
	r.hear = func(_ wire.NodeID, m wire.Message) {
		if f, is := m.(*wire.Fitness); is {
			answer = f
		}
	}
	r.await("a node says how fit it is", func() bool {
		r.gateway.Send(new(wire.AskFitness), n.ID)
		r.Run(100 * time.Millisecond)
		return answer != nil
	})
	return answer.HoldsPast
}

func (r *rig) awaitPast() {
	r.t.Helper()
	r.await("all hold the past", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return n.Up() && !r.holdsPast(n) })
	})
}

// grownRig has packs of several rows from when it had 4 nodes, and no shards of them.
func grownRig(t *testing.T, size int) *rig {
	r := newRig(t, 4)
	r.release(2, 200_000)
	r.growTo(size)
	r.awaitPast()
	return r
}

func kill(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Kill()
	}
}

func TestThePastOfAGroupThatGrewInStepsBearsTheMarginWithLiars(t *testing.T) {
	r := grownRig(t, 6)
	r.save(1, 200_000)
	r.growTo(10) // with a margin of 4
	r.awaitPast()
	r.Run(10 * time.Second) // until no draft or frame is left in memory
	kill(r.nodes[:4]...)
	lies := 0
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Shards); is && from.ID.Index%2 == 0 { // so only the honest read for the gateway
			return nil
		} else if found, is := m.(*wire.FoundChunk); is && len(found.Rebuilds) > 0 && from.ID.Index%2 == 0 {
			forged := *found
			forged.Data, lies = make([]byte, len(found.Data)), lies+1
			return &forged
		}
		return m
	}
	r.readBack()
	require.Positive(t, lies)
}

func TestTheFirstSeatsGetTheirStripesBackFromTheAddedOnes(t *testing.T) {
	r := grownRig(t, 9) // with a margin of 4
	before := maps.Clone(archiveOf(r.nodes[0]).Files)
	oldest := stripesOf(r.nodes[0])[0]
	for _, n := range r.nodes[:4] {
		n.Kill()
		n.Wipe()
		clear(archiveOf(n).Files)
	}
	for _, n := range r.nodes[:4] {
		require.NoError(t, n.Start())
	}
	r.awaitReady()
	r.awaitPast()
	require.Equal(t, before[oldest], archiveOf(r.nodes[0]).Files[oldest])
	kill(r.nodes[5:]...)
	r.readBack()
}

func TestAnAddedStripeIsWorkedOutAgainOnlyIfItIsRottenOrOfAnotherKey(t *testing.T) {
	r := grownRig(t, 7)
	n := r.nodes[4]
	archive, oldest := archiveOf(n), stripesOf(n)[0]
	sound := slices.Clone(archive.Files[oldest])

	r.restart(n)
	r.awaitPast()
	n.Kill()
	n.Wipe()
	require.NoError(t, n.Start())
	r.awaitPast()
	require.Zero(t, sum("packs_repaired_total", n), "a new disk only checks its own files")

	archive.Files[oldest][200]++
	r.gateway.Send(&wire.AskShards{Audit: true, Sections: []wire.SectionName{{Slot: 1}}}, n.ID)
	r.await("the rot is mended", func() bool { return slices.Equal(sound, archive.Files[oldest]) })

	n.Kill()
	successor := r.seat(4, archive)
	r.awaitPast()
	require.NotEqual(t, sound, archive.Files[oldest])
	require.Positive(t, sum("packs_repaired_total", successor))
}

func TestAnAddedSeatIsReadyBeforeItHoldsThePastAndSaysSo(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 200_000)
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, is := m.(*wire.AskChunk); is && ask.Pack.First == 1 {
			return nil
		}
		return m
	}
	r.growTo(6)
	r.save(1, 200_000)
	r.awaitPacked()
	r.restart(r.nodes[4])
	r.awaitReady()
	require.False(t, r.holdsPast(r.nodes[4]))
	require.EqualValues(t, 4, sum("storage_least_redundancy", r.nodes[0]))

	r.Filter = nil
	r.awaitPast()
	r.await("the figure follows", func() bool { return sum("storage_least_redundancy", r.nodes[0]) == 6 })
}

func TestVersion6KeepsNoAddedStripes(t *testing.T) {
	r := newRigUnder(t, 6, 4)
	r.release(1, 1000)
	oldest := stripesOf(r.nodes[0])[0]
	r.growTo(5)
	r.Run(10 * time.Second)
	require.NotContains(t, stripesOf(r.nodes[4]), oldest)
	require.False(t, r.holdsPast(r.nodes[4]))

	for _, n := range r.Nodes() {
		n.Knows = wire.NewestRules
		r.restart(n)
	}
	r.hear = func(from wire.NodeID, m wire.Message) {
		if ask, is := m.(*wire.AskFitness); is {
			r.cfg.Send(&wire.Fitness{Request: ask.Request, Fit: true, Knows: wire.NewestRules}, from)
		}
	}
	r.await("the switch brings them", func() bool { return slices.Contains(stripesOf(r.nodes[4]), oldest) })
}

func TestNoBatchIsLostThatAnAddedSeatMayHave(t *testing.T) {
	r := grownRig(t, 7)
	r.Run(10 * time.Second)
	lost := func(gone ...*sim.Node) uint64 {
		var ids []wire.NodeID
		for _, n := range gone {
			ids = append(ids, n.ID)
		}
		found, err := audit.FindLoss(t.Context(), &witnesses{rig: r, silence: time.Minute}, r.Network, r.head, ids)
		require.NoError(t, err)
		return found.Count
	}
	kill(r.nodes[:4]...)
	require.Zero(t, lost(r.nodes[:4]...))
	kill(r.nodes[4:6]...)
	require.Zero(t, lost(r.nodes[:4]...), "two are only silent")
}

func TestAGrownGroupSpreadsTheBatchesBesideLostSlots(t *testing.T) {
	r := newRig(t, 4)
	r.Filter = dropping[*wire.PackOffers]
	r.save(2, 1000)
	beside := r.batches[slices.IndexFunc(r.batches, func(b *batch) bool { return b.slot%rangeSlots != 1 })]
	r.Filter = nil
	for _, n := range r.nodes {
		n.LostSlots = spans.Set[wire.Slot]{spans.Of(beside.slot-2, beside.slot-1)}
		r.restart(n)
	}
	r.awaitPacked()
	r.growTo(9) // with a margin of 4
	r.save(1, 1000)
	r.awaitPacked()
	r.Run(10 * time.Second)
	spread := r.holdsPast(r.nodes[8])
	kill(r.nodes[:4]...)
	broken := errors.New("the batch cannot be read")
	r.gateway.Do(func() {
		r.fetcher.Fetch(retrieval.Batch{Slot: beside.slot, Root: beside.root, Coding: beside.Header.Coding}, beside.Header.Sections[0], func([]byte) { broken = nil })
	})
	r.Run(10 * time.Second)
	require.Equal(t, broken == nil, spread, "the nodes say so")
	knownbug.Shows(t, broken)
}
