package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAnEraThatLosesAGiveUpBringsBackDebtsThatTheIndexHasNoEntryFor(t *testing.T) {
	r, _ := newOldRig(t)
	lost := r.seal(1000)
	lost.root, r.certified = lost.stores[0].Header.Root(), append(r.certified, lost)
	r.age(3 * time.Second)
	kept, lastFull, keptSent := wire.Slot(len(r.slots)-1), r.lastFull, len(r.sent)
	owed := []wire.LostBatch{{Slot: lost.slot, Root: lost.root}}
	require.Equal(t, owed, r.debts(0, 1).Batches)
	before := r.known
	r.amend(wire.Change{Loss: &wire.Loss{Batches: owed}})
	for _, n := range r.nodes[:3] { // a start folds at once, so the page ends before the give-up
		n.Kill()
		require.NoError(t, n.Start())
	}
	r.Run(2 * flushEvery)

	r.empty(0)
	r.awaitReady(10*time.Second, span(0, 12)...)
	r.Run(2 * flushEvery)
	require.True(t, r.core(0).books.checkpoint.Paged.Has(lost.slot))
	r.known, r.slots, r.lastFull, r.sent, r.feeds = before, r.slots[:kept], lastFull, r.sent[:keptSent], map[wire.NodeID]*feed{}
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if follow, ok := m.(*wire.Follow); ok && int(follow.After) > len(r.slots) {
			return nil
		}
		return m
	}
	asEarlier := r.core(1).index.store.NewBatch() // as an earlier release left it
	asEarlier.Delete([]byte{giveUpsKey})
	asEarlier.Delete(append([]byte{waivedKeys}, (&debt{slot: lost.slot, root: lost.root}).key()...))
	require.NoError(t, asEarlier.Commit())
	require.NoError(t, r.core(1).index.flush())
	for _, n := range r.nodes {
		n.Kill()
	}
	r.nodes[2].Wipe()
	r.recover()
	for _, n := range r.nodes {
		n.Network = r.known
		require.NoError(t, n.Start())
	}
	r.Run(10 * time.Second)
	for i := range r.nodes {
		require.Equal(t, owed, r.debts(i, 1).Batches, "node %d", i)
	}
}

func TestANodeTellsARecoveryWhichGivenUpBatchesItLacks(t *testing.T) {
	t.Parallel()
	r, owed := rigWithAGiveUp(t)
	for i, want := range map[int][]wire.LostBatch{0: owed, 9: nil} {
		var list *wire.Debts
		r.nodes[i].Ask(&wire.AskLacked{AskDebts: wire.AskDebts{From: 1}}, func(m wire.Message) { list = m.(*wire.Debts) })
		require.True(t, r.RunUntil(time.Second, func() bool { return list != nil }))
		require.ElementsMatch(t, want, list.Batches)
		require.Empty(t, r.debts(i, 1).Batches)
	}
}
