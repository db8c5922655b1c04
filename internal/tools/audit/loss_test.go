package audit

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// ruin is a log in two storage groups of 4 nodes, of which 2 rebuild a batch. All its batches are of chain 1.
type ruin struct {
	n         *wire.Network
	slots     []client.Overview
	lacking   map[wire.LostBatch]int // how many of the group's first nodes lack it
	silent    wire.NodeID
	twoFrom   wire.Slot // the first slot of which nodes keep two shards, or zero
	reads     int       // how many sections of a question a node is not too busy for
	reported  wire.Slot
	lostSlots map[wire.Slot]bool
	heads     []*wire.Slot
	unsaved   wire.Slot // how many of its slots each executor has lost in a crash
}

func newRuin() *ruin { return newRuinOf(1) }

func newRuinOf(chains int) *ruin {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 8, Gateways: 2, Chains: chains, Executors: 3},
		func(g *wire.Genesis) { g.Params.StorageGroups = 2 })
	return &ruin{n: n, slots: make([]client.Overview, 1), lacking: map[wire.LostBatch]int{}, heads: heads(0, 0, 0), reads: 20}
}

type ruined struct{ group, lacking int }

func (r *ruin) order(batches ...ruined) {
	last := &r.slots[len(r.slots)-1]
	o := client.Overview{Header: wire.BlockHeader{Slot: last.Header.Slot + 1}, Slice: wire.Slice{Prev: last.Header.Slot}}
	if last.Slice.Empty() {
		o.Slice.Prev = last.Slice.Prev
	}
	for i, b := range batches {
		header := wire.BatchHeader{Coding: r.n.CodingFor(uint8(b.group)), Sections: []wire.SectionRef{{Chain: 1}}}
		o.Slice.Batches = append(o.Slice.Batches, wire.OrderedBatch{Root: sig.Hash{byte(i)}, Header: header})
		r.lacking[wire.LostBatch{Slot: o.Header.Slot, Root: sig.Hash{byte(i)}}] = b.lacking
	}
	r.slots = append(r.slots, o)
}

func (r *ruin) Overview(ctx context.Context, slot wire.Slot) (*client.Overview, error) {
	if r.lostSlots[slot] {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &r.slots[slot], nil
}

func (r *ruin) LastReport(context.Context, string, wire.Slot) (wire.Slot, error) {
	return r.reported, nil
}

func heads(a, b, c wire.Slot) []*wire.Slot { return []*wire.Slot{&a, &b, &c} }

func (r *ruin) Ran(_ context.Context, executor wire.NodeID) *Head {
	ran := r.heads[executor.Index]
	if ran == nil {
		return nil
	}
	return &Head{Ran: *ran, Holds: *ran - r.unsaved}
}

// Debts has short lists, whose length differs from node to node.
func (r *ruin) Debts(_ context.Context, node wire.NodeID, from wire.Slot) *wire.Debts {
	if node == r.silent {
		return nil
	}
	group, position := r.n.Position(node.Index)
	list := &wire.Debts{AllStriped: true}
	for slot := from; int(slot) < len(r.slots) && !list.More; slot++ {
		for _, b := range r.slots[slot].Slice.Batches {
			if name := (wire.LostBatch{Slot: slot, Root: b.Root}); b.Header.Coding.Group == group && int(position) < r.lacking[name] {
				list.Batches = append(list.Batches, name)
			}
		}
		list.Through, list.More = slot, len(list.Batches) > 5+int(position)
	}
	return list
}

func (r *ruin) Kept(_ context.Context, node wire.NodeID, sections []wire.SectionName) []wire.ShardAnswer {
	_, position := r.n.Position(node.Index)
	answers := slices.Repeat([]wire.ShardAnswer{{Cause: wire.StorageBusy}}, len(sections))
	for i, name := range sections[:min(len(sections), r.reads)] {
		answers[i] = wire.ShardAnswer{Shards: []wire.IndexedShard{{Index: position}, {Index: (position + 1) % 4}}}
		if r.twoFrom == 0 || name.Slot < r.twoFrom {
			answers[i].Shards = answers[i].Shards[:1]
		}
	}
	return answers
}

func (r *ruin) find(t *testing.T, gone ...wire.NodeID) (*Finding, error) {
	return FindLoss(t.Context(), r, r.n, wire.Slot(len(r.slots)-1), gone)
}

func TestALossNamesJustTheBatchesThatCannotBeRebuilt(t *testing.T) {
	for seed := range uint64(50) {
		r, random := newRuin(), rand.New(rand.NewPCG(seed, 0))
		for range 8 {
			lossy := random.IntN(4)
			for range random.IntN(2 * maxBridge) {
				batches := make([]ruined, random.IntN(3))
				for i := range batches {
					batches[i] = ruined{random.IntN(2), min(lossy+random.IntN(3), 4)}
				}
				r.order(batches...)
			}
		}
		found, err := r.find(t)
		require.NoError(t, err)
		for _, o := range r.slots {
			for _, b := range o.Slice.Batches {
				lost := r.lacking[wire.LostBatch{Slot: o.Header.Slot, Root: b.Root}] > 2
				require.Equal(t, lost, found.Has(o.Header.Slot, b.Header.Coding.Group, b.Root), "seed %d, slot %d", seed, o.Header.Slot)
			}
		}
	}
}

func TestASilentNodeHasItsShardsUnlessItIsGone(t *testing.T) {
	r := newRuin()
	for range 30 {
		r.order(ruined{0, 2})
		r.order(ruined{1, 0})
	}
	last, all := r.n.Group(0).Nodes[3], &wire.Loss{Spans: []wire.LostSpan{{First: 1, Last: 59}}}
	_, err := r.find(t, last)
	require.ErrorIs(t, err, ErrUnsure)

	r.silent = last
	found, err := r.find(t)
	require.NoError(t, err)
	require.Zero(t, found.Count)
	require.False(t, found.Covers(all))

	found, err = r.find(t, last)
	require.NoError(t, err)
	require.Equal(t, all.Spans, found.Spans)
	require.True(t, found.Covers(all))
}

func TestTheLastHolderOfFourSavesABatchOnlyWithTwoShards(t *testing.T) {
	r := newRuin()
	for range 300 {
		r.order(ruined{0, 3})
	}
	r.twoFrom = 201
	found, err := r.find(t)
	require.NoError(t, err)
	require.Equal(t, []wire.LostSpan{{First: 1, Last: 200}}, found.Spans)

	r.reads = 0
	_, err = r.find(t)
	require.ErrorIs(t, err, ErrUnsure)

	r.silent = r.n.Group(0).Nodes[3]
	found, err = r.find(t)
	require.NoError(t, err)
	require.Zero(t, found.Count)
}

func TestNoBatchIsEmptiedWhileACopyOfItsBundlesCanCommit(t *testing.T) {
	r := newRuinOf(2)
	r.order(ruined{0, 4})
	canBeGivenUp := func() bool {
		found, err := r.find(t)
		require.NoError(t, err)
		return found.Covers(&found.Loss)
	}
	r.reported = 1
	require.True(t, canBeGivenUp(), "a chain that has run the batch remembers its ids")
	r.reported = 0
	for _, age := range []time.Duration{r.n.Params.Lifetime(), r.n.Params.Lifetime() + time.Second} {
		for range r.n.Params.Deadline + 1 {
			require.False(t, canBeGivenUp())
			r.order()
			r.slots[len(r.slots)-1].Header.Time = wire.Time(0).Add(age)
		}
	}
	require.True(t, canBeGivenUp())
}

func TestAChainEmptiesOnlyWhatNoClientCanHaveBeenToldOf(t *testing.T) {
	r := newRuin()
	for range 9 {
		r.order(ruined{0, 4})
	}
	emptiesFrom := func(want wire.Slot, gone ...wire.NodeID) {
		found, err := r.find(t, gone...)
		require.NoError(t, err)
		require.Equal(t, []wire.Unrun{{Chain: 1, From: want}}, found.Unrun)
	}
	r.reported = 3
	emptiesFrom(4)
	r.heads = heads(5, 7, 0)
	emptiesFrom(6)

	r.heads[2] = nil
	_, err := r.find(t)
	require.ErrorIs(t, err, ErrUnsure)
	emptiesFrom(6, r.n.Executors(1).Nodes[2])
}

func TestAFindingSaysWhoKeepsTheEffects(t *testing.T) {
	r := newRuin()
	for range 9 {
		r.order(ruined{0, 4})
	}
	seats := r.n.Executors(1).Nodes
	names := []string{r.n.Name(seats[0]), r.n.Name(seats[1]), r.n.Name(seats[2])}
	finds := func(want Keepers, gone ...wire.NodeID) {
		t.Helper()
		found, err := r.find(t, gone...)
		require.NoError(t, err)
		require.Equal(t, want.Awaited == nil, found.Covers(&found.Loss))
		require.Equal(t, want, found.Chains[0].Keepers)
	}
	r.heads = heads(7, 5, 0)
	finds(Keepers{KeptBy: names[1:2], TooFew: true, Awaited: names[2:]})
	r.heads[2] = nil
	finds(Keepers{KeptBy: names[1:2], TooFew: true}, seats[2])
	before := r.n
	for slot, tooFew := range map[wire.Slot]bool{4: true, 5: false, 7: true} { // too early, right, and void
		r.n = before.Amended(wire.Amendment{Slot: 9, Change: wire.Change{Revision: 1, Checkpoint: &wire.Checkpoint{Chain: 1, Slot: slot}}})
		finds(Keepers{KeptBy: names[1:2], TooFew: tooFew}, seats[2])
	}
	r.n = before
	r.heads = heads(7, 0, 0)
	r.reported = 5
	finds(Keepers{TooFew: true, Ahead: names[:1]})
	r.heads = heads(7, 5, 5)
	finds(Keepers{KeptBy: names[1:]})

	r.reported, r.heads = 9, heads(0, 0, 0)
	finds(Keepers{TooFew: true})
	r.heads[0] = nil
	finds(Keepers{TooFew: true, Unheard: names[:1]})
	r.heads = heads(9, 9, 9)
	finds(Keepers{KeptBy: names})
	r.unsaved = 1
	finds(Keepers{TooFew: true})
}

func TestALongLossIsGivenUpInParts(t *testing.T) {
	r := newRuin()
	for range 4000 {
		r.order(ruined{0, 4}, ruined{0, 0})
	}
	for _, last := range []bool{false, true} {
		found, err := r.find(t)
		require.NoError(t, err)
		part, whole := found.FirstPart()
		require.Equal(t, last, whole)
		var change wire.Change
		require.NoError(t, codec.Decode(codec.Encode(&wire.Change{Loss: part}), &change))
		r.n = r.n.Amended(wire.Amendment{Slot: 5000, Change: change})
	}
	found, err := r.find(t)
	require.NoError(t, err)
	require.Zero(t, found.Count)
}

func TestBatchesNextToLostSlotsCanBeGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for _, lacking := range []int{0, 0, 4, 0, 4, 0, 0, 4} {
			r.order(ruined{0, lacking})
		}
		r.lostSlots = map[wire.Slot]bool{1: true, 2: true, 6: true}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		found, err := FindLoss(ctx, r, r.n, 8, nil)
		require.NoError(t, err)
		require.Equal(t, []wire.LostSpan{{First: 3, Last: 3}, {First: 5, Last: 5}, {First: 8, Last: 8}}, found.Spans)
	})
}

func TestWithAQuorumOfEightABatchIsLostOnlyOnceNineLackIt(t *testing.T) {
	r := newRuin()
	r.n = sim.InThreeZones()
	r.order(ruined{0, 8})
	r.order(ruined{0, 9})
	found, err := r.find(t)
	require.NoError(t, err)
	require.Equal(t, []wire.LostSpan{{First: 2, Last: 2}}, found.Spans)
}
