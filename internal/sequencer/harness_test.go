package sequencer_test

import (
	"os"
	"slices"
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

const ms = time.Millisecond

// cluster is real sequencers, with stand-ins for a gateway and the executors. It checks every message that an
// honest sequencer sends: no key contradicts itself, and no slot has two blocks.
type cluster struct {
	excuse func(member uint8) // if set, may forget votes before the member's next is checked
	*sim.World
	t          *testing.T
	seed       uint64
	sequencers []*sim.Node
	liars      map[wire.NodeID]bool
	wiped      [wire.MaxMembers]bool
	gateway    *gateway
	tamper     func(from, to *sim.Node, m wire.Message) wire.Message

	votes   map[voteKey]sig.Hash
	slots   map[wire.Slot]sig.Hash
	blocks  map[sig.Hash]*wire.Block
	leaders map[sig.Hash]uint8 // of the blocks
}

type voteKey struct {
	member uint8
	view   wire.View
	kind   wire.VoteKind
}

func newCluster(t *testing.T, seed uint64, sequencers int, change ...func(*wire.Genesis)) *cluster {
	c := layOutCluster(t, seed, sequencers, change...)
	c.start(c.Nodes()...)
	c.awaitReady()
	return c
}

// layOutCluster starts no node.
func layOutCluster(t *testing.T, seed uint64, sequencers int, change ...func(*wire.Genesis)) *cluster {
	n := sim.NewNetwork(sim.Shape{Sequencers: sequencers, Storage: 1, Gateways: 2, Chains: 2, Executors: 3}, change...)
	c := &cluster{
		World: sim.NewWorld(seed, n), t: t, seed: seed, liars: map[wire.NodeID]bool{},
		votes: map[voteKey]sig.Hash{}, slots: map[wire.Slot]sig.Hash{}, blocks: map[sig.Hash]*wire.Block{},
		leaders: map[sig.Hash]uint8{},
	}
	if c.Filter = c.observe; os.Getenv("HARBORLINE_SIM_LOG") != "" {
		c.Log = t.Output()
	}
	for _, id := range n.Sequencers().Nodes {
		c.sequencers = append(c.sequencers, c.Add(id, sequencer.Start))
	}
	c.AddEmptyStorage()
	c.Add(n.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		c.gateway = newGateway(c, cfg)
		return c.gateway, nil
	})
	for _, id := range n.Executors(1).Nodes[:2] {
		c.Add(id, newExecutor)
	}
	return c
}

// loaded returns seven sequencers that have been ordering batches for a while.
func loaded(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.gateway.sending = true
	c.Run(300 * ms)
	return c
}

func (c *cluster) observe(from, to *sim.Node, m wire.Message) wire.Message {
	if from.ID.Role == wire.RoleSequencer && !c.liars[from.ID] {
		switch m := m.(type) {
		case *wire.Proposal:
			hash := m.Block.Header.Hash()
			c.blocks[hash], c.leaders[hash] = &m.Block, from.ID.Index
		case *wire.Vote:
			c.checkVote(m)
		case *wire.ProvenSlice:
			c.checkSlot(&m.Header)
		case *wire.FoundSlice:
			c.checkSlot(&m.Header)
		}
	}
	if c.tamper != nil {
		return c.tamper(from, to, m)
	}
	return m
}

func (c *cluster) checkVote(v *wire.Vote) {
	if c.excuse != nil {
		c.excuse(v.Endorsement.Index)
	}
	key := voteKey{v.Endorsement.Index, v.Ballot.View, v.Ballot.Kind}
	if earlier, ok := c.votes[key]; ok && earlier != v.Ballot.Block {
		c.t.Fatalf("seed %d: two blocks signed for %+v", c.seed, key)
	}
	c.votes[key] = v.Ballot.Block
	for view := v.Ballot.From; key.kind == wire.Abandon && view <= key.view; view++ {
		c.checkVote(&wire.Vote{Ballot: wire.Ballot{Kind: wire.Nullify, View: view}, Endorsement: v.Endorsement})
	}
	_, nullified := c.votes[voteKey{key.member, key.view, wire.Nullify}]
	_, finalized := c.votes[voteKey{key.member, key.view, wire.Finalize}]
	if nullified && finalized && (key.kind != wire.Nullify || !c.wiped[key.member] || c.mayBeFinalized(key.view)) {
		c.t.Fatalf("seed %d: sequencer %d signed both nullify and finalize in view %d", c.seed, key.member, key.view)
	}
}

// mayBeFinalized reports whether a quorum can ever have voted to finalize a view, counting liars. One that was wiped casts no new vote for it.
func (c *cluster) mayBeFinalized(view wire.View) bool {
	committee, may := c.Network.Sequencers(), 0
	for member := range uint8(committee.Size()) {
		_, nullified := c.votes[voteKey{member, view, wire.Nullify}]
		if _, finalized := c.votes[voteKey{member, view, wire.Finalize}]; finalized || !nullified && !c.wiped[member] {
			may++
		}
	}
	return may >= committee.Quorum
}

func (c *cluster) wipe(n *sim.Node) {
	n.Wipe()
	c.wiped[n.ID.Index] = true
}

func (c *cluster) checkSlot(h *wire.BlockHeader) {
	if earlier, ok := c.slots[h.Slot]; ok && earlier != h.Hash() {
		c.t.Fatalf("seed %d: slot %d has two blocks", c.seed, h.Slot)
	}
	c.slots[h.Slot] = h.Hash()
}

func (c *cluster) start(nodes ...*sim.Node) {
	for _, n := range nodes {
		require.NoError(c.t, n.Start())
	}
}

func (c *cluster) await(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(limit, done), "seed %d at %v: waiting for %s", c.seed, c.Elapsed(), what)
}

// awaitReady also waits for the backfills.
func (c *cluster) awaitReady() {
	c.t.Helper()
	c.await(10*time.Second, "every live sequencer to join", func() bool {
		return !slices.ContainsFunc(c.sequencers, func(n *sim.Node) bool {
			return n.Up() && !c.liars[n.ID] && (!n.Core.Ready() || hasGap(n))
		})
	})
}

// awaitProgress waits until all that was sent so far, and some more, is ordered.
func (c *cluster) awaitProgress(limit time.Duration) {
	c.t.Helper()
	goal := c.gateway.sent + 3
	c.await(limit, "batches to be ordered", func() bool { return c.gateway.ordered >= goal })
}

// metric sums a node's counters or gauges of one name, or those among them with a label's value.
func (c *cluster) metric(n *sim.Node, name string, label ...string) (sum float64) {
	families, err := n.Metrics.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			named := family.GetName() == "harborline_sequencer_"+name
			if named && (label == nil || m.GetLabel()[0].GetValue() == label[0]) {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// longestGap runs for a while, and returns the longest time between the slots made meanwhile.
func (c *cluster) longestGap(d time.Duration) time.Duration {
	return max(c.longestPause(d), c.Now().Sub(c.gateway.follower.Time().Std()))
}

// longestPause is longestGap without the age of the last slot.
func (c *cluster) longestPause(d time.Duration) (gap time.Duration) {
	first := len(c.gateway.headers) - 1
	c.Run(d)
	headers := c.gateway.headers[first:]
	for i := range headers[1:] {
		gap = max(gap, headers[i+1].Time.Std().Sub(headers[i].Time.Std()))
	}
	return gap
}

func certify(n *wire.Network, h wire.BatchHeader) *wire.Certificate {
	h.Coding = n.CodingFor(0)
	signature := sim.Key(n.Storage().Nodes[0]).Sign(wire.ReceiptDigest(n, h.Root()))
	return &wire.Certificate{Header: h, Receipts: []wire.Endorsement{{Signature: signature}}}
}

type standIn struct{ follower *follower.Follower }

func (standIn) EndTurn() time.Time { return time.Time{} }
func (standIn) Ready() bool        { return true }
func (standIn) Close() error       { return nil }

func (s standIn) Receive(from wire.NodeID, m wire.Message) {
	if p, ok := m.(*wire.ProvenSlice); ok {
		s.follower.Receive(from, p)
	} else if pace, ok := m.(*wire.Pace); ok {
		s.follower.HearPace(from, pace)
	}
}

// gateway sends batches in one lane, and checks that each is ordered once and in turn.
type gateway struct {
	standIn
	cfg           node.Config
	sending       bool
	lane          wire.Lane
	pending       []*wire.Certificate
	sent, ordered int
	headers       []wire.BlockHeader
	reportAges    []wire.Slot
	answers       []wire.Message
}

func newGateway(c *cluster, cfg node.Config) *gateway {
	g := &gateway{cfg: cfg, lane: wire.Lane{Nonce: uint64(cfg.Network.EraRank().Time)}}
	g.follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: func(p *wire.ProvenSlice) {
		g.headers = append(g.headers, p.Header)
		for _, batch := range p.Slice.Batches {
			if p.Header.Slot <= cfg.Network.EraBegan() {
				continue
			}
			require.NotEmpty(c.t, g.pending, "seed %d: a batch was ordered twice", c.seed)
			require.Equal(c.t, g.pending[0].Header.Root(), batch.Root, "seed %d: a batch is out of turn", c.seed)
			g.pending, g.ordered = g.pending[1:], g.ordered+1
		}
		for _, report := range p.Slice.Reports {
			g.reportAges = append(g.reportAges, p.Header.Slot-report.Slot)
		}
		g.follower.Expect(g.sending)
	}})
	node.Every(cfg, 25*ms, func() {
		if g.sending && len(g.pending) < 32 {
			g.send()
		}
	})
	node.Every(cfg, 200*ms, func() {
		for _, cert := range g.pending {
			cfg.Send(cert, cfg.Network.Sequencers().Nodes...)
		}
	})
	return g
}

func (g *gateway) send() {
	n := g.cfg.Network
	cert := certify(n, wire.BatchHeader{
		Lane: g.lane, Sequence: uint64(g.sent), LastSlot: g.follower.Head() + n.Params.BatchLife, StorageEpoch: n.StorageEpoch(),
		Sections: []wire.SectionRef{{Chain: 1, Length: 100}, {Chain: 2, Length: 100}},
	})
	g.pending, g.sent = append(g.pending, cert), g.sent+1
	g.cfg.Send(cert, g.follower.Leaders()...)
}

func (g *gateway) Receive(from wire.NodeID, m wire.Message) {
	switch m.(type) {
	case *wire.ProvenSlice, *wire.Clock, *wire.Pace, *wire.Unfollow: // these come unasked
	default:
		g.answers = append(g.answers, m)
	}
	g.standIn.Receive(from, m)
}

// newExecutor reports on each slot with a batch, once and to one sequencer.
func newExecutor(cfg node.Config) (node.Core, error) {
	e := new(standIn)
	var prev wire.Slot
	e.follower = follower.New(cfg, follower.Options{Topic: cfg.Self.Chain, Deliver: func(p *wire.ProvenSlice) {
		if len(p.Slice.Batches) == 0 {
			return
		}
		report := wire.Report{Chain: cfg.Self.Chain, Slot: p.Header.Slot, Prev: prev}
		prev = report.Slot
		endorsement := wire.Endorsement{Index: cfg.Self.Index, Signature: cfg.Key.Sign(report.Digest(cfg.Network))}
		cfg.Send(&wire.ReportShare{Report: report, Endorsement: endorsement}, e.follower.Leader())
	}})
	return e, nil
}
