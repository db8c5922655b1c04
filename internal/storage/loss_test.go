package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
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
