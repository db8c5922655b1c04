package storage

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	slotEvery = 50 * time.Millisecond
	batchLife = 40
)

var network = newNetwork(func(*wire.Genesis) {})

func newNetwork(edit func(*wire.Genesis)) *wire.Network {
	return sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 12, Gateways: 2, Chains: 9, Executors: 1},
		func(g *wire.Genesis) { g.Params.BatchLife = batchLife }, sim.WithAdmin, edit)
}

// rig is real storage nodes among a scripted gateway, log and reader.
type rig struct {
	*sim.World
	t       *testing.T
	known   *wire.Network // in the present era
	nodes   []*sim.Node
	gateway *sim.Node
	reader  *sim.Node
	fetcher *retrieval.Fetcher
	answers map[wire.NodeID]*wire.Shards

	sent      []*sent
	byRoot    map[sig.Hash]*sent
	certified []*sent
	slots     []*wire.ProvenSlice
	lastFull  wire.Slot
	feeds     map[wire.NodeID]*feed
	stalled   bool          // no slots are made
	hinted    bool          // the slots list no signers
	beat      time.Duration // that the log tells of, or zero
	fitness   *wire.Fitness
}

// sent is a batch as its gateway sees it.
type sent struct {
	root     sig.Hash
	sections []dispersal.Section
	stores   []wire.Store
	receipts wire.Tally
	refusals map[uint8]wire.StorageCause
	withheld bool // from the log, and from a node that asks for the open ones
	slot     wire.Slot
}

type feed struct {
	source     *sim.Node
	sent, wake wire.Slot
	after      wire.Slot
}

func newRig(t *testing.T, seed uint64) *rig { return newRigWith(t, seed, Start) }

// newRigWith starts the first storage node in a way of its own.
func newRigWith(t *testing.T, seed uint64, start node.Start) *rig {
	return newRigOn(t, network, seed, start)
}

func newRigOn(t *testing.T, network *wire.Network, seed uint64, start node.Start) *rig {
	r := &rig{
		World: sim.NewWorld(seed, network), t: t, known: network,
		byRoot: map[sig.Hash]*sent{}, feeds: map[wire.NodeID]*feed{}, answers: map[wire.NodeID]*wire.Shards{},
	}
	add := func(id wire.NodeID, start node.Start) *sim.Node {
		n := r.Add(id, start)
		require.NoError(t, n.Start())
		return n
	}
	for _, id := range network.Sequencers().Nodes {
		add(id, func(node.Config) (node.Core, error) {
			return sim.Receiver(func(from wire.NodeID, m wire.Message) { r.sequence(r.Node(id), from, m) }), nil
		})
	}
	r.gateway = add(gatewayID(0), func(node.Config) (node.Core, error) { return sim.Receiver(r.collect), nil })
	add(gatewayID(1), func(cfg node.Config) (node.Core, error) {
		return sim.Receiver(func(from wire.NodeID, m wire.Message) {
			if ask, ok := m.(*wire.AskOpen); ok {
				cfg.Send(&wire.OpenBatches{Request: ask.Request}, from)
			}
		}), nil
	})
	r.reader = add(network.Executors(1).Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.fetcher = retrieval.NewFetcher(cfg)
		return sim.Receiver(func(from wire.NodeID, m wire.Message) {
			r.answers[from] = m.(*wire.Shards)
			r.fetcher.Receive(from, r.answers[from])
		}), nil
	})
	for _, id := range network.Storage().Nodes {
		r.nodes, start = append(r.nodes, add(id, start)), Start
	}
	r.After(slotEvery, r.order)
	return r
}

func (r *rig) core(i int) *Node { return r.nodes[i].Core.(*Node) }

func (r *rig) order() {
	if r.After(slotEvery, r.order); r.stalled {
		return
	}
	p := &wire.ProvenSlice{Slice: wire.Slice{Prev: r.lastFull}}
	slot := wire.Slot(len(r.slots) + 1)
	for i, b := range r.certified {
		ordered := wire.OrderedBatch{Index: uint16(i), Root: b.root, Header: b.stores[0].Header}
		for _, e := range b.receipts {
			if !r.hinted {
				ordered.Signers = append(ordered.Signers, e.Index)
			}
		}
		p.Slice.Batches, b.slot, r.lastFull = append(p.Slice.Batches, ordered), slot, slot
	}
	root := merkle.New([]sig.Hash{p.Slice.Digest()}).Root()
	p.Header = wire.BlockHeader{Slot: slot, Time: wire.TimeOf(r.Now()), Topics: 1, Slices: root}
	p.Header.View, p.Header.Registry = r.known.Epoch().Start()+wire.View(slot), r.known.Registry()
	if slot > 1 {
		p.Header.Parent = r.slots[slot-2].Header.Hash()
	}
	digest := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}.Digest(r.known)
	for _, id := range network.Sequencers().Nodes[:network.Sequencers().Quorum] {
		vote := wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)}
		p.Finality.Votes = append(p.Finality.Votes, vote)
	}
	r.certified, r.slots = nil, append(r.slots, p)
	for _, id := range network.Storage().Nodes {
		r.push(id)
	}
}

func (r *rig) sequence(self *sim.Node, from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Follow:
		if f := r.feeds[from]; f == nil || m.Restart {
			r.feeds[from] = &feed{source: self, sent: m.After}
		}
		r.feeds[from].after, r.feeds[from].wake = m.After, m.Wake
		r.push(from)
	case *wire.AskPacked:
		self.Send(&wire.Packed{Slot: wire.Slot(len(r.slots))}, from)
	case *wire.AskSlice:
		if m.Slot == 0 {
			m.Slot = wire.Slot(len(r.slots))
		}
		if m.Slot > 0 && int(m.Slot) <= len(r.slots) {
			self.Send(&wire.FoundSlice{ProvenSlice: *r.slots[m.Slot-1]}, from)
		}
	}
}

func (r *rig) push(to wire.NodeID) {
	f := r.feeds[to]
	if f == nil {
		return
	}
	for _, p := range r.slots[f.sent:] {
		slot := p.Header.Slot
		if !p.Slice.Empty() || (int(slot) == len(r.slots) && f.wake > f.sent && f.wake <= slot) {
			if r.beat != 0 {
				f.source.Send(&wire.Pace{BeatMicros: uint32(r.beat.Microseconds())}, to)
			}
			f.source.Send(p, to)
			f.sent = slot
		}
	}
}

func (r *rig) collect(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.StoreRefused:
		if m.Root != (sig.Hash{}) {
			r.byRoot[m.Root].refusals[from.Index] = m.Cause
		}
	case *wire.AskOpen:
		open := &wire.OpenBatches{Request: m.Request, Head: wire.Slot(len(r.slots))}
		for _, b := range r.sent {
			if last := b.stores[0].Header.LastSlot; b.refusals != nil && b.slot == 0 && !b.withheld && last > open.Head {
				open.Earliest, open.Latest = cmp.Or(open.Earliest, last), last
			}
		}
		r.gateway.Send(open, from)
	case *wire.Fitness:
		r.fitness = m
	case *wire.Receipt:
		b := r.byRoot[m.Root]
		if b.receipts.Add(wire.Endorsement{Index: from.Index, Signature: m.Signature}) &&
			len(b.receipts) == network.Storage().Quorum && !b.withheld &&
			b.stores[0].Header.LastSlot > wire.Slot(len(r.slots)) {
			r.certified = append(r.certified, b)
		}
	}
}

// seal makes a batch with sections of these sizes.
func (r *rig) seal(sizes ...int) *sent {
	b := &sent{}
	random := rand.NewChaCha8([32]byte{byte(len(r.sent)), byte(len(r.sent) >> 8)})
	for i, size := range sizes {
		b.sections = append(b.sections, dispersal.Section{Chain: wire.ChainID(i + 1), Data: make([]byte, size)})
		_, _ = random.Read(b.sections[i].Data)
	}
	b.stores = dispersal.Seal(&wire.BatchHeader{
		Sequence: uint64(len(r.sent)), LastSlot: wire.Slot(len(r.slots)) + batchLife, Coding: network.CodingFor(0),
		StorageEpoch: r.known.StorageEpoch(),
	}, b.sections)
	r.sent = append(r.sent, b)
	return b
}

// send hands a batch to the nodes given, or to all.
func (r *rig) send(b *sent, to ...int) *sent {
	if b.refusals == nil {
		b.root, b.refusals = b.stores[0].Header.Root(), map[uint8]wire.StorageCause{}
		r.byRoot[b.root] = b
	}
	if len(to) == 0 {
		to = span(0, len(r.nodes))
	}
	for _, i := range to {
		r.gateway.Send(&b.stores[i], r.nodes[i].ID)
	}
	return b
}

func span(from, to int) (indexes []int) {
	for i := from; i < to; i++ {
		indexes = append(indexes, i)
	}
	return indexes
}

// load sends a small batch in each slot.
func (r *rig) load(d time.Duration) {
	for range d / slotEvery {
		r.send(r.seal(700, 31, 2000))
		r.Run(slotEvery)
	}
}

// ask returns a node's answer for the first section of a batch.
func (r *rig) ask(i int, b *sent) wire.ShardAnswer {
	id := r.nodes[i].ID
	delete(r.answers, id)
	r.reader.Send(&wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}}, id)
	require.True(r.t, r.RunUntil(time.Second, func() bool { return r.answers[id] != nil }))
	return r.answers[id].Answers[0]
}

// readBack requires that every ordered batch can be fetched from just the nodes given.
func (r *rig) readBack(from ...int) {
	for _, n := range r.nodes {
		n.Isolated = true
	}
	for _, i := range from {
		r.nodes[i].Isolated = false
	}
	open := 0
	for _, b := range r.sent {
		for i, ref := range b.stores[0].Header.Sections {
			if b.slot != 0 {
				open++
				r.fetcher.Fetch(retrieval.Batch{Slot: b.slot, Root: b.root, Coding: r.Network.CodingFor(0)}, ref, func(data []byte) {
					require.Equal(r.t, b.sections[i].Data, data)
					open--
				})
			}
		}
	}
	require.Positive(r.t, open)
	require.True(r.t, r.RunUntil(3*time.Second, func() bool { return open == 0 }), "%d sections are missing", open)
	for _, n := range r.nodes {
		n.Isolated = false
	}
}

func (r *rig) awaitReady(limit time.Duration, nodes ...int) { r.await(limit, nodes, (*Node).Ready) }

func (r *rig) awaitSigning(limit time.Duration, nodes ...int) {
	r.await(limit, nodes, func(n *Node) bool { return n.standing.signing && !n.diskFull() })
}

func (r *rig) awaitRebuilt(limit time.Duration, nodes ...int) {
	r.await(limit, nodes, func(n *Node) bool { return n.standing.signing && n.rebuilt() })
}

// requireSignsUncounted requires that the first node signs, and neither says nor lets others think that it has the past.
func (r *rig) requireSignsUncounted() {
	require.Positive(r.t, r.metric(0, "receipts_total"))
	require.False(r.t, r.core(0).Ready())
	require.False(r.t, r.fit(0))
	require.Less(r.t, r.redundancy(), 12)
}

func (r *rig) await(limit time.Duration, nodes []int, holds func(*Node) bool) {
	for _, i := range nodes {
		start := r.Elapsed()
		require.True(r.t, r.RunUntil(limit, func() bool { return holds(r.core(i)) }), "node %d is not there in time", i)
		limit -= r.Elapsed() - start
	}
}

// metric reads a counter or gauge without labels.
func (r *rig) metric(i int, name string) int {
	value, found := r.findMetric(i, name)
	require.True(r.t, found, "no metric %s", name)
	return value
}

func (r *rig) findMetric(i int, name string) (value int, found bool) {
	families, err := r.nodes[i].Metrics.Gather()
	require.NoError(r.t, err)
	for _, family := range families {
		if family.GetName() == "harborline_storage_"+name {
			return int(family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()), true
		}
	}
	return 0, false
}

func (r *rig) diskBytes(i int) (total int) {
	for _, path := range r.nodes[i].Disk.Files() {
		total += len(r.nodes[i].Disk.ReadFile(path))
	}
	return total
}

// amend has the last slot admit a change, of which all nodes learn at once.
func (r *rig) amend(change wire.Change) {
	r.known = r.known.Amended(wire.Amendment{Slot: wire.Slot(len(r.slots)), Change: change})
	for i, n := range r.nodes {
		r.core(i).cfg.Network.Adopt(r.known)
		n.Network = r.known
	}
	for _, n := range r.Nodes() {
		n.Teach(r.known)
	}
}
