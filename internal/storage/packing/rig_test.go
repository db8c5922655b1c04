package packing_test

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	batchLife  = 40
	rangeSlots = 32
	patience   = 2 * time.Second
)

// rig is real sequencers and storage nodes with archives, beside a scripted gateway that also reads.
type rig struct {
	*sim.World
	t       *testing.T
	nodes   []*sim.Node
	gateway *sim.Node
	cfg     node.Config // the gateway's
	fetcher *retrieval.Fetcher
	hear    func(from wire.NodeID, m wire.Message) // or nil

	rotten bool               // the first storage node's index
	wrap   func(*node.Config) // that of each storage node that starts, or nil

	head    wire.Slot
	batches []*batch
	packs   []wire.OrderedPack
}

type batch struct {
	wire.Certificate
	root     sig.Hash
	sections []dispersal.Section
	slot     wire.Slot
}

func newRig(t *testing.T, size int, edits ...func(*sim.Node)) *rig {
	return newRigUnder(t, wire.NewestRules, size, edits...)
}

// newRigUnder has nodes that know no later rules.
func newRigUnder(t *testing.T, rules wire.Rules, size int, edits ...func(*sim.Node)) *rig {
	t.Parallel()
	network := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: size, Gateways: 1, Chains: 2, Executors: 1},
		func(g *wire.Genesis) {
			g.Version = uint8(rules)
			g.Params.BatchLife, g.Params.ReportAge, g.Params.Heartbeat, g.Params.Patience = batchLife, 8, 2, 4
			g.Params.Deadline = 16 // no chain reports, so slots come quickly for this long after each batch
		}, sim.WithAdmin)
	r := &rig{World: sim.NewWorld(1, network), t: t}
	r.Watch = r.watch
	for _, id := range network.Nodes() {
		switch id.Role {
		case wire.RoleSequencer:
			r.Add(id, sequencer.Start)
		case wire.RoleStorage:
			n := r.Add(id, r.startStorage)
			n.Archiving = node.Archiving{
				Archive: sim.NewArchive(), SegmentBytes: 64 << 10, Packing: node.Packing{RangeSlots: rangeSlots, Patience: patience},
			}
			for _, edit := range edits {
				edit(n)
			}
			r.nodes = append(r.nodes, n)
		default:
			r.Add(id, r.script)
		}
	}
	for _, n := range r.Nodes() {
		n.Knows = rules
		require.NoError(t, n.Start())
	}
	r.gateway = r.Node(network.Gateways().Nodes[0])
	r.awaitReady()
	return r
}

func (r *rig) startStorage(cfg node.Config) (node.Core, error) {
	if open := cfg.OpenStore; cfg.Self.Index == 0 {
		cfg.OpenStore = func(name string) (kv.Store, error) {
			store, err := open(name)
			return rotting{store, &r.rotten}, err
		}
	}
	if r.wrap != nil {
		r.wrap(&cfg)
	}
	return storage.Start(cfg)
}

type rotting struct {
	kv.Store
	now *bool
}

func (s rotting) Scan(low, high []byte, visit func(key, value []byte) bool) error {
	if *s.now {
		return disklog.ErrCorrupt
	}
	return s.Store.Scan(low, high, visit)
}

func (r *rig) script(cfg node.Config) (node.Core, error) {
	if cfg.Self.Role == wire.RoleGateway {
		r.cfg, r.fetcher = cfg, retrieval.NewFetcher(cfg)
	}
	return sim.Receiver(func(from wire.NodeID, m wire.Message) {
		switch m := m.(type) {
		case *wire.AskFinalization:
			cfg.Send(new(wire.Finalization), from)
		case *wire.AskOpen:
			cfg.Send(&wire.OpenBatches{Request: m.Request, Head: r.head}, from)
		case *wire.Shards:
			r.fetcher.Receive(from, m)
		case *wire.Receipt:
			b := r.batchOf(m.Root)
			if quorum := r.Network.Storage().Quorum; len(b.Receipts) < quorum {
				if (*wire.Tally)(&b.Receipts).Add(wire.Endorsement{Index: from.Index, Signature: m.Signature}); len(b.Receipts) == quorum {
					cfg.Send(&b.Certificate, r.Network.Sequencers().Nodes...)
				}
			}
		}
		if r.hear != nil {
			r.hear(from, m)
		}
	}), nil
}

func (r *rig) batchOf(root sig.Hash) *batch {
	return r.batches[slices.IndexFunc(r.batches, func(b *batch) bool { return b.root == root })]
}

// watch follows the log by what storage is sent.
func (r *rig) watch(_ *sim.Node, m wire.Message) {
	switch m := m.(type) {
	case *wire.ProvenSlice:
		r.head = max(r.head, m.Header.Slot)
		for _, ordered := range m.Slice.Batches {
			r.batchOf(ordered.Root).slot = m.Header.Slot
		}
	case *wire.History:
		for _, slot := range m.Slots {
			for _, o := range slot.Block.Body.Packs {
				if o.Pack.First == r.packed()+1 {
					r.packs = append(r.packs, o)
				}
			}
		}
	}
}

func (r *rig) packed() wire.Slot {
	if len(r.packs) == 0 {
		return 0
	}
	return r.packs[len(r.packs)-1].Pack.Last
}

// save has so many batches ordered, each with a section of random bytes, and a short one that compresses.
func (r *rig) save(count, bytes int) {
	for range count {
		b := &batch{sections: []dispersal.Section{{Chain: 1, Data: make([]byte, bytes)}, {Chain: 2, Data: []byte(strings.Repeat("pay ", 50))}}}
		_, _ = rand.NewChaCha8([32]byte{byte(len(r.batches))}).Read(b.sections[0].Data)
		b.Header = wire.BatchHeader{Sequence: 0, Lane: wire.Lane{Nonce: uint64(len(r.batches))}, LastSlot: r.head + batchLife, Coding: r.Network.CodingFor(0)}
		b.Header.StorageEpoch = r.Network.StorageEpoch()
		stores := dispersal.Seal(&b.Header, b.sections)
		b.root, r.batches = b.Header.Root(), append(r.batches, b)
		for i, n := range r.nodes {
			r.gateway.Send(&stores[i], n.ID)
		}
		r.await("a batch is ordered", func() bool { return b.slot != 0 })
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for until := r.Elapsed() + time.Minute; !done(); r.Run(10 * time.Millisecond) {
		require.Less(r.t, r.Elapsed(), until, "in a minute, this has not happened: %s", what)
	}
}

func (r *rig) awaitReady() {
	r.t.Helper()
	r.await("all are ready", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return n.Up() && !n.Core.Ready() })
	})
}

func (r *rig) awaitPacked() {
	r.t.Helper()
	last := r.batches[len(r.batches)-1].slot
	r.await("every batch is packed", func() bool { return r.packed() >= last })
}

// release saves and packs some batches, and waits until no node has a shard of them.
func (r *rig) release(count, bytes int) {
	r.t.Helper()
	r.save(count, bytes)
	saved := slices.Clone(r.batches)
	r.save(2, 300<<10) // which seal the last segment
	r.awaitPacked()
	r.await("the shards have gone", func() bool {
		r.Run(time.Second)
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool {
			return n.Up() && slices.ContainsFunc(saved, func(b *batch) bool { return hasShards(n, b) })
		})
	})
}

func hasShards(n *sim.Node, b *batch) bool {
	return slices.ContainsFunc(n.Disk.Files(), func(name string) bool {
		return strings.Contains(name, "/shards/") && strings.Contains(string(n.Disk.ReadFile(name)), string(b.root[:]))
	})
}

func isArchived(n *sim.Node, b *batch) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(archiveOf(n).Files)), func(name string) bool {
		return strings.HasPrefix(name, "shards/") && bytes.Contains(archiveOf(n).Files[name], b.root[:])
	})
}

// readBack requires that every batch can be fetched.
func (r *rig) readBack() {
	r.t.Helper()
	open := 0
	r.gateway.Do(func() {
		for _, b := range r.batches {
			for i, ref := range b.Header.Sections {
				open++
				r.fetcher.Fetch(retrieval.Batch{Slot: b.slot, Root: b.root, Coding: b.Header.Coding}, ref, func(data []byte) {
					require.Equal(r.t, b.sections[i].Data, data)
					open--
				})
			}
		}
	})
	r.await("every section is read back", func() bool { return open == 0 })
}

// dropping is a Filter that loses one kind of message.
func dropping[M wire.Message](_, _ *sim.Node, m wire.Message) wire.Message {
	if _, is := m.(M); is {
		return nil
	}
	return m
}

func archiveOf(n *sim.Node) *sim.Archive { return n.Archiving.Archive.(*sim.Archive) }

// stripesOf lists the names of a node's archived stripes, the oldest first.
func stripesOf(n *sim.Node) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(archiveOf(n).Files)), func(name string) bool { return !strings.HasSuffix(name, ".stripe") })
}

func (r *rig) restart(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Crash()
		require.NoError(r.t, n.Start())
	}
}

// sum adds up a metric of some nodes' present starts.
func sum(name string, nodes ...*sim.Node) (total float64) {
	for _, n := range nodes {
		families, _ := n.Metrics.Gather()
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == "harborline_"+name {
					total += cmp.Or(m.GetGauge().GetValue(), m.GetCounter().GetValue())
				}
			}
		}
	}
	return total
}

func (r *rig) ask(n *sim.Node, question wire.Message) (answer wire.Message) {
	n.Ask(question, func(m wire.Message) { answer = m })
	r.await("a node answers", func() bool { return answer != nil })
	return answer
}
