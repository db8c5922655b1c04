package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (r *rig) debts(i int, from wire.Slot) (list *wire.Debts) {
	r.nodes[i].Ask(&wire.AskDebts{From: from}, func(m wire.Message) { list = m.(*wire.Debts) })
	require.True(r.t, r.RunUntil(time.Second, func() bool { return list != nil }))
	return list
}

func TestNodesAreReadyOnceAllThatTheyLackIsGivenUp(t *testing.T) {
	r := newRig(t, 1)
	r.awaitReady(5*time.Second, span(0, 12)...)
	r.load(time.Second)
	r.Run(time.Second)
	first, last := r.sent[0].slot, r.sent[len(r.sent)-1]
	for _, n := range r.nodes[:9] {
		n.Wipe()
		require.NoError(t, n.Start())
	}
	r.Run(20 * time.Second)
	require.Len(t, r.debts(0, 1).Batches, len(r.sent))
	require.Empty(t, r.debts(9, 1).Batches)
	giveUp := func(loss wire.Loss) {
		for i := range r.nodes {
			n := r.core(i).cfg.Network
			n.Adopt(n.Amended(wire.Amendment{Slot: wire.Slot(len(r.slots)) + 10_000, Change: wire.Change{Loss: &loss}}))
		}
		r.Run(5 * time.Second)
	}

	giveUp(wire.Loss{Spans: []wire.LostSpan{{First: first, Last: last.slot - 1}}})
	rest := []wire.LostBatch{{Slot: last.slot, Root: last.root}}
	require.Equal(t, rest, r.debts(0, 1).Batches)
	require.False(t, r.core(0).Ready())

	giveUp(wire.Loss{Batches: rest})
	r.awaitReady(time.Second, span(0, 12)...)
	require.Empty(t, r.core(0).repairs.byRoot)
	require.NotEmpty(t, r.ask(9, last).Shards, "a node keeps what it has")
}

func TestBatchesThatNobodyHasAreAskedForSeldom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for i := range maxRepairs + 200 {
		if r.send(r.seal(8, 8, 8)); i%25 == 0 {
			r.Run(slotEvery)
		}
	}
	r.Run(time.Second)
	for i := range r.nodes {
		r.empty(i)
	}
	r.Run(2 * warnAfter)
	asked := 0
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskShards); ok && from == r.nodes[0] {
			asked += len(ask.Sections)
		}
		return m
	}
	r.Run(3 * time.Second)
	require.Positive(t, asked)
	require.Less(t, asked/3, 15_000, "sections a second, of all its peers")
}

// rigWithAGiveUp returns the batches that its first nine nodes have lost.
func rigWithAGiveUp(t *testing.T) (*rig, []wire.LostBatch) {
	r := newRig(t, 1)
	r.awaitReady(5*time.Second, span(0, 12)...)
	r.load(time.Second)
	r.Run(time.Second)
	for i := range 9 {
		r.empty(i)
	}
	r.Run(20 * time.Second)
	owed := r.debts(0, 1).Batches
	require.Len(t, owed, len(r.sent))
	r.empty(1) // it knows of the give-up before it reads those slots
	loss := wire.Loss{Batches: owed}
	for i := range r.nodes {
		n := r.core(i).cfg.Network
		n.Adopt(n.Amended(wire.Amendment{Slot: wire.Slot(len(r.slots)) + 10_000, Change: wire.Change{Loss: &loss}}))
	}
	r.awaitReady(30*time.Second, span(0, 12)...)
	r.Run(3 * flushEvery)
	require.Empty(t, r.debts(0, 1).Batches)
	return r, owed
}

func TestAnEraThatLosesAGiveUpBringsItsDebtsBack(t *testing.T) {
	t.Parallel()
	r, owed := rigWithAGiveUp(t)
	r.recover()
	r.Run(5 * time.Second)
	for i := range 9 {
		require.ElementsMatch(t, owed, r.debts(i, owed[0].Slot).Batches, "node %d", i)
	}
	require.Empty(t, r.debts(9, 1).Batches)
}

func TestAnEraBringsBackTheDebtsThatAnEarlierReleaseWroteOff(t *testing.T) {
	t.Parallel()
	r, owed := rigWithAGiveUp(t)
	x := r.core(0).index
	require.NoError(t, changeAll(x, waivedKeys, waivedKeys, func(u *update, key []byte, _ debt) bool {
		u.writes.Delete(slices.Clone(key))
		return true
	}))
	require.NoError(t, x.flush())
	r.recover()
	r.Run(5 * time.Second)
	require.ElementsMatch(t, owed, r.debts(0, owed[0].Slot).Batches)
}

func TestAStrangerIsToldWhichShardsANodeHasAndGetsNone(t *testing.T) {
	r, _ := newOldRig(t)
	b := r.sent[0]
	var list *wire.Shards
	ask := &wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}, {Slot: b.slot, Chain: 1}}}
	r.nodes[5].Ask(ask, func(m wire.Message) { list = m.(*wire.Shards) })
	require.True(t, r.RunUntil(time.Second, func() bool { return list != nil }))
	require.Len(t, list.Answers[0].Shards, 1)
	require.EqualValues(t, 5, list.Answers[0].Shards[0].Index)
	require.Empty(t, list.Answers[0].Shards[0].Data)
	require.Equal(t, wire.StorageNotFound, list.Answers[1].Cause)
	require.Positive(t, r.debts(5, 1).Through)
}
