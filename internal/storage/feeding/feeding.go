// Package feeding is a storage node's part in feeding its zone's executors (wire.Feed). It passes shards on, or gathers them
// and pushes the sections.
//
// Nothing here is checked against a root, since executors check every push. A gateway or a helper that lies spoils only pushes, and the
// executors then have the gateway push directly. Each sender has its own bounded room, so none can crowd out another.
package feeding

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/loan"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A part waits only as long as two nodes' copies of a batch are apart. Past one of these limits, a sender's oldest is dropped.
const maxWaiting, maxWaitingBytes = 64, 4 << 20

// A larger part waits alone, up to maxPartBytes. That is twice what shards can have: as much as their batch.
const maxPartBytes = 2 * wire.MaxBatchBytes

const sliceBytes = 24

// Feeder belongs to its node's events.
type Feeder struct {
	cfg      node.Config
	position uint8
	waiting  map[wire.NodeID]*queue
	origins  map[sig.Hash]wire.NodeID // of the Stores that wait
	scratch  []byte
	fed      prometheus.Counter
}

// queue has what one sender has given of batches that are not complete, oldest first.
type queue struct {
	parts []part
	bytes int
}

type part struct {
	root   sig.Hash
	shards [][]byte
	store  *wire.Store // only from a gateway
	bytes  int
}

// New returns the feeder of the node at a position in its group.
func New(cfg node.Config, position uint8) *Feeder {
	return &Feeder{
		cfg: cfg, position: position, waiting: map[wire.NodeID]*queue{}, origins: map[sig.Hash]wire.NodeID{},
		fed: metric.Of(cfg.Metrics, "storage").Counter("sections_fed", "Sections pushed to this zone's executors in a gateway's place."),
	}
}

// Stored takes a Store that has passed dispersal.CheckStore.
func (f *Feeder) Stored(from wire.NodeID, root sig.Hash, m *wire.Store) {
	group := f.cfg.Network.Group(m.Header.Coding.Group)
	if m.Feed == nil || int(m.Feed.Feeder) >= group.Size() || len(m.Feed.Helpers) >= int(m.Header.Coding.Needed) {
		return
	}
	p := part{root: root, shards: make([][]byte, len(m.Shards)), store: m}
	for i, shard := range m.Shards {
		if !dispersal.IsBare(m.Header.Coding, m.Header.Sections[i%len(m.Header.Sections)], shard) {
			p.shards[i] = shard.Data
		}
	}
	if m.Feed.Feeder != f.position {
		f.cfg.Send(&wire.PassedShards{Root: root, Shards: p.shards}, group.Nodes[m.Feed.Feeder])
		return
	}
	p.bytes = codec.Weigh(m) + sliceBytes*len(p.shards)
	f.keep(from, p)
	f.origins[root] = from
	f.feedOrWait(from, root)
}

// Passed takes a helper's shards, which may come before this node's own.
func (f *Feeder) Passed(from wire.NodeID, m *wire.PassedShards) {
	if from.Role != wire.RoleStorage {
		return
	}
	f.keep(from, part{root: m.Root, shards: m.Shards, bytes: codec.Weigh(m)})
	f.feedOrWait(from, m.Root)
}

// feedOrWait follows a new part.
func (f *Feeder) feedOrWait(from wire.NodeID, root sig.Hash) {
	if f.feedIfComplete(root); f.waiting[from].bytes > maxPartBytes {
		f.drop(from, root)
	}
}

func (f *Feeder) keep(from wire.NodeID, p part) {
	q := f.waiting[from]
	if q == nil {
		q = new(queue)
		f.waiting[from] = q
	}
	for len(q.parts) >= maxWaiting || (len(q.parts) > 0 && q.bytes+p.bytes > maxWaitingBytes) {
		f.drop(from, q.parts[0].root)
	}
	q.parts, q.bytes = append(q.parts, p), q.bytes+p.bytes
}

// find returns nil if a sender has given nothing of a batch.
func (f *Feeder) find(from wire.NodeID, root sig.Hash) *part {
	if q := f.waiting[from]; q != nil {
		if at := slices.IndexFunc(q.parts, func(p part) bool { return p.root == root }); at >= 0 {
			return &q.parts[at]
		}
	}
	return nil
}

func (f *Feeder) drop(from wire.NodeID, root sig.Hash) {
	q := f.waiting[from]
	q.parts = slices.DeleteFunc(q.parts, func(p part) bool {
		if p.root == root {
			q.bytes -= p.bytes
		}
		return p.root == root
	})
	if from.Role == wire.RoleGateway {
		delete(f.origins, root)
	}
}

// holding is the shards of the node at a position.
type holding struct {
	position uint8
	shards   [][]byte
}

func (f *Feeder) feedIfComplete(root sig.Hash) {
	gateway, stored := f.origins[root]
	if !stored {
		return
	}
	own := f.find(gateway, root)
	m, held := own.store, []holding{{f.position, own.shards}}
	group := f.cfg.Network.Group(m.Header.Coding.Group)
	for _, helper := range m.Feed.Helpers {
		if int(helper) >= group.Size() {
			return
		}
		p := f.find(group.Nodes[helper], root)
		if p == nil || len(p.shards) != len(m.Shards) {
			return
		}
		held = append(held, holding{helper, p.shards})
	}
	f.drop(gateway, root)
	for _, helper := range m.Feed.Helpers {
		f.drop(group.Nodes[helper], root)
	}
	next := 0 // each section goes out at most once
	for i := range m.Feed.Deliveries {
		if d := &m.Feed.Deliveries[i]; int(d.Section) >= next && int(d.Section) < len(m.Header.Sections) {
			next = int(d.Section) + 1
			f.deliver(m, d, held)
		}
	}
}

func (f *Feeder) deliver(m *wire.Store, d *wire.Delivery, held []holding) {
	coding, ref, sent := m.Header.Coding, m.Header.Sections[d.Section], m.Shards[d.Section]
	section := sent.Data
	if !dispersal.IsBare(coding, ref, sent) {
		shards := d.Extra
		for _, h := range held {
			shards = dispersal.AppendHeld(shards, &m.Header, int(d.Section), h.position, func(i int) []byte { return h.shards[i] })
		}
		if section = dispersal.Guess(f.scratch, coding, ref.Length, shards); section == nil {
			return
		}
		f.scratch = section // Send encodes it at once
	}
	push := wire.NewPush(ref, int(d.Entries), section)
	push.Gateway = m.Header.Lane.Gateway
	f.cfg.Deliver(push, ref.Chain, d)
	loan.End(f.scratch)
	f.fed.Inc()
}
