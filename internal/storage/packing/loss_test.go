package packing_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/audit"
)

// witnesses implements audit.Witnesses.
type witnesses struct {
	silence time.Duration // that a read has to wait out, since it cannot do without a node that is gone
	*rig
	asking sync.Mutex
}

func (w *witnesses) Overview(_ context.Context, slot wire.Slot) (*wire.ProvenSlice, error) {
	o := &wire.ProvenSlice{Header: wire.BlockHeader{Slot: slot}}
	for _, b := range w.batches {
		if b.slot == slot {
			o.Slice.Batches = append(o.Slice.Batches, wire.OrderedBatch{Root: b.root, Header: b.Header})
		} else if b.slot < slot {
			o.Slice.Prev = b.slot
		}
	}
	return o, nil
}

func (w *witnesses) LastReport(context.Context, string, wire.Slot) (wire.Slot, error) {
	return w.head, nil
}

func (w *witnesses) Ran(context.Context, wire.NodeID) *audit.Head {
	return &audit.Head{Ran: w.head, Holds: w.head}
}

func (w *witnesses) Debts(_ context.Context, id wire.NodeID, from wire.Slot) *wire.Debts {
	w.asking.Lock()
	defer w.asking.Unlock()
	if !w.Node(id).Up() {
		return nil
	}
	return w.ask(w.Node(id), &wire.AskDebts{From: from}).(*wire.Debts)
}

func (w *witnesses) Kept(_ context.Context, id wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer {
	w.asking.Lock()
	defer w.asking.Unlock()
	began := w.Elapsed()
	answers := w.ask(w.Node(id), &wire.AskShards{Sections: sections}).(*wire.Shards).Answers
	require.Less(w.t, w.Elapsed()-began, 5*time.Second+w.silence, "no read waits long for a node that is gone")
	return answers
}

func TestABatchOfARottenPackIsLostOnlyIfItCannotBeRead(t *testing.T) {
	const bytes = 600_000 // so that a row lies wholly in each large section
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 256 })
	r.release(2, bytes)
	r.Run(10 * time.Second) // until no draft is left to answer from
	first, second := r.batches[0], r.batches[1]
	at := slices.IndexFunc(r.packs, func(o wire.OrderedPack) bool { return o.Pack.Slots().Has(first.slot) })
	require.True(t, r.packs[at].Pack.Slots().Has(second.slot))
	rot := func(row int, nodes ...*sim.Node) {
		for _, n := range nodes {
			archiveOf(n).Files[stripesOf(n)[at]][128+row*pack.ChunkBytes]++
		}
		r.Run(10 * time.Second) // until no frame is left in memory
	}
	finds := func(lost []*batch, gone ...wire.NodeID) {
		t.Helper()
		found, err := audit.FindLoss(t.Context(), &witnesses{rig: r}, r.Network, r.head, gone)
		require.NoError(t, err)
		require.EqualValues(t, len(lost), found.Count)
		for _, b := range r.batches {
			giveUp := &wire.Loss{Spans: []wire.LostSpan{{First: b.slot, Last: b.slot}}}
			require.Equal(t, slices.Contains(lost, b), found.Covers(giveUp))
		}
	}

	var refusing []*sim.Node
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Shards); is && to != r.gateway { // so that no repair ends
			return nil
		} else if ask, is := m.(*wire.AskChunk); is && ask.Row == 4 && slices.Contains(refusing, to) {
			ask.Row += 1000
		}
		return m
	}
	for _, n := range r.nodes {
		archiveOf(n).Forgetful = true // so that no stripe is mended
	}
	rot(1, r.nodes[0], r.nodes[1])
	rot(4, r.nodes[1], r.nodes[2])
	r.await("every node owes the first batch", func() bool {
		for _, n := range r.nodes {
			for _, b := range r.batches[:2] {
				r.ask(n, &wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}})
			}
		}
		r.Run(5 * time.Second)
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool {
			return !slices.Contains(r.ask(n, &wire.AskDebts{From: 1}).(*wire.Debts).Batches, wire.LostBatch{Slot: first.slot, Root: first.root})
		})
	})
	r.readBack()
	finds(nil)

	rot(1, r.nodes[2]) // which leaves the batch's small section readable
	finds([]*batch{first})

	refusing = r.nodes[3:]
	r.restart(r.nodes...) // which empties their memory
	r.Run(10 * time.Second)
	_, err := audit.FindLoss(t.Context(), &witnesses{rig: r}, r.Network, r.head, nil)
	require.ErrorIs(t, err, audit.ErrUnsure, "a chunk that is refused is not lost")

	last := r.nodes[4]
	refusing = nil
	last.Crash()
	r.Run(10 * time.Second)
	finds(nil)
	finds([]*batch{first, second}, last.ID)
}

// earlier has the nodes answer as in release 0.6.0, which leaves out the stripes that it could not read, and names no cause for a packed section.
type earlier struct{ *witnesses }

func (w earlier) Debts(ctx context.Context, id wire.NodeID, from wire.Slot) *wire.Debts {
	list := w.witnesses.Debts(ctx, id, from)
	list.Striped, list.AllStriped = nil, false
	return list
}

func (w earlier) Kept(ctx context.Context, id wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer {
	answers := w.witnesses.Kept(ctx, id, sections)
	for i, a := range answers {
		switch a.Cause {
		case wire.StorageUnreadable:
			answers[i] = wire.ShardAnswer{Cause: wire.StorageBusy}
		case wire.StoragePacked:
			answers[i].Cause = 0
		default:
		}
	}
	return answers
}

func TestTheSilenceOfAnEarlierReleaseLosesNoBatch(t *testing.T) {
	r := newRig(t, 5)
	r.release(1, 100_000)
	first := r.batches[0]
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.PackOffers: // as that release says after some refusals
			m.Lacks, m.Holds = spans.Set[wire.Slot]{{Until: r.packed()}}, nil
		case *wire.FoundChunk:
			m.Lost = false
		case *wire.Shards: // so that no repair ends
			return nil
		}
		return m
	}
	r.await("every node owes the first batch", func() bool {
		r.Run(time.Second)
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return !r.owes(n, first) })
	})
	found, err := audit.FindLoss(t.Context(), earlier{&witnesses{rig: r}}, r.Network, r.head, nil)
	require.NoError(t, err)
	require.Zero(t, found.Count)

	for _, n := range r.nodes {
		archiveOf(n).Down = true
	}
	r.Run(10 * time.Second) // until no frame is left in memory
	for _, w := range []audit.Witnesses{&witnesses{rig: r}, earlier{&witnesses{rig: r}}} {
		if found, err = audit.FindLoss(t.Context(), w, r.Network, r.head, nil); err == nil {
			require.Zero(t, found.Count)
		}
	}
}

// A group of 5 needs 3 stripes. The two that say they lack theirs are too few to have the pack taken for broken.
func TestAPackIsWeighedAgainstTheNodesThatAreGone(t *testing.T) {
	for name, c := range map[string]struct {
		keep    int64
		emptied int
		lost    bool
	}{"too few stripes are left": {0, 2, true}, "enough are": {0, 1, false}, "the shards are still there": {16 << 30, 2, false}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 5, func(n *sim.Node) { n.Archiving.KeepBytes = c.keep })
			if c.keep == 0 {
				r.release(1, 100_000)
			} else {
				r.save(1, 100_000)
				r.awaitPacked()
			}
			r.Run(10 * time.Second) // until no draft is left to answer from
			dead, emptied := r.nodes[0], r.nodes[1:1+c.emptied]
			dead.Kill()
			for _, n := range emptied {
				clear(archiveOf(n).Files)
			}
			r.restart(r.nodes[1:]...)
			r.Run(30 * time.Second)

			found, err := audit.FindLoss(t.Context(), &witnesses{rig: r}, r.Network, r.head, []wire.NodeID{dead.ID})
			require.NoError(t, err)
			giveUp := &wire.Loss{Spans: []wire.LostSpan{{First: r.batches[0].slot, Last: r.batches[0].slot}}}
			require.Equal(t, c.lost, found.Covers(giveUp))
			require.Equal(t, c.lost, found.Count > 0)

			found, err = audit.FindLoss(t.Context(), &witnesses{rig: r}, r.Network, r.head, nil)
			require.NoError(t, err)
			require.Zero(t, found.Count, "a silent node counts as having its stripe")
		})
	}
}

func TestAPackIsLostWhenMoreNodesAreGoneThanItBearsThoughTheOthersLackNothing(t *testing.T) {
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.KeepBytes = 0 })
	r.release(1, 100_000)
	r.Run(10 * time.Second) // until no draft is left to answer from
	var gone []wire.NodeID
	for _, n := range r.nodes[:3] {
		n.Kill()
		gone = append(gone, n.ID)
	}
	r.restart(r.nodes[3:]...)
	r.Run(30 * time.Second)
	found, err := audit.FindLoss(t.Context(), &witnesses{rig: r, silence: 10 * time.Second}, r.Network, r.head, gone)
	require.NoError(t, err)
	require.True(t, found.Covers(&wire.Loss{Spans: []wire.LostSpan{{First: r.batches[0].slot, Last: r.batches[0].slot}}}))
}
