// Package gateway takes submissions from clients to their outcomes, and serves reads.
//
// A gateway keeps nothing on disk and trusts no single node. It says Saved only of a proven slot, and Final or
// Expired only with the word of each of a submission's chains, or the log's in its place. It refuses a
// submission only before putting it in a batch; after that it keeps trying, in fresh lanes if need be, for as long as anyone is watching. An id
// takes effect once however often it is ordered, so trying again is always safe.
//
// Check and FinalHeader may be called from any goroutine. Every other method is an event, and answers through a
// callback, which may run before the method returns, must not block, and must not call the gateway.
package gateway

import (
	"fmt"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/gateway/admin"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/quorum"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

// Gateway is a node.Core.
type Gateway struct {
	*queries
	*admins
	*history

	cfg     node.Config
	net     *wire.Network
	metrics *metrics
	gate    gate
	view    view.View
	told    []*session // those with updates in this turn

	follower    *follower.Follower // nil until the gateway has found the end of the log
	newest      wire.BlockHeader
	finalHeader atomic.Pointer[[]byte] // newest with its proof, encoded
	lag         time.Duration          // by which that came later than slots do at their best
	lagAsked    time.Time              // when the barrier was last asked whether that lag is real
	joiners     map[uint8]bool         // the sequencers that have told us their newest slot
	noted       uint32                 // one more than the amendments that NoteRegistry has seen

	verifier *quorum.Verifier
	admitter *admitter
	batcher  *batcher
	flights  *flights
	outcomes *outcomes
	courier  *courier
	inquests *inquests
	recalls  *recalls
}

// New starts a gateway.
func New(cfg node.Config) (*Gateway, error) {
	if cfg.Self.Role != wire.RoleGateway {
		return nil, fmt.Errorf("%s is not a gateway's seat", cfg.Network.Name(cfg.Self))
	}
	g := &Gateway{cfg: cfg, net: cfg.Network, metrics: newMetrics(cfg), joiners: map[uint8]bool{}}
	g.gate.senders = admission.NewSenders(wire.MaxChains, cfg.Rand().Uint64())
	g.verifier = quorum.NewVerifier(cfg.Env)
	g.admitter, g.batcher, g.flights, g.outcomes = newAdmitter(g), newBatcher(g), newFlights(g), newOutcomes(g)
	g.queries = query.New(cfg, &g.view, g.verifier, g.metrics.refused)
	g.admins = admin.New(cfg, &g.view, func() int { return len(g.flights.byID) }, g.metrics.refused)
	g.history = recent.New(cfg.Now)
	g.courier, g.inquests = newCourier(g), newInquests(g)
	g.recalls = &recalls{Gateway: g}
	g.NoteRegistry()
	g.admitter.publish()
	g.seek()
	return g, nil
}

// Receive implements node.Core.
func (g *Gateway) Receive(from wire.NodeID, m wire.Message) {
	g.admins.Receive(from, m)
	g.queries.Receive(from, m)
	switch from.Role {
	case wire.RoleSequencer:
		g.fromSequencer(from, m)
	case wire.RoleStorage:
		g.fromStorage(from, m)
	case wire.RoleExecutor:
		g.fromExecutor(from, m)
	case wire.RoleGateway:
	}
}

func (g *Gateway) fromSequencer(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.ProvenSlice:
		if g.follower != nil {
			g.follower.Receive(from, m)
			g.NoteRegistry() // a forged slice may come with true amendments
		}
	case *wire.FoundSlice:
		if g.follower == nil {
			g.join(from.Index, &m.ProvenSlice)
		}
	case *wire.StoreRefused:
		g.batcher.sequencerFull[from.Index] = g.cfg.Now()
		g.admitter.publish() // no slot may come to do so
	case *wire.Clock:
		if g.follower != nil {
			g.batcher.clocked(from, m.Time)
		}
	case *wire.Tip:
		if g.follower != nil {
			g.expectSlot()
		}
	}
}

func (g *Gateway) fromStorage(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Receipt:
		g.batcher.receive(from.Index, m)
	case *wire.StoreRefused:
		g.batcher.refused(from.Index, m)
	}
}

func (g *Gateway) fromExecutor(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Results:
		g.flights.provisional(from.Chain, m.Provisional)
		g.outcomes.receive(from, m)
	case *wire.Unresolved:
		for i := range m.IDs {
			g.flights.unresolved(from, &m.IDs[i])
		}
	}
}

// EndTurn implements node.Core.
func (g *Gateway) EndTurn() time.Time {
	now := g.cfg.Now()
	deadline := timing.Earliest(g.queries.EndTurn(now), g.admins.EndTurn(now))
	g.verifier.EndTurn()
	g.deliverUpdates()
	return deadline
}

// refreshView is called once admission has heard of a slot.
func (g *Gateway) refreshView() {
	v := &g.view
	v.Joined, v.Arrived = true, g.cfg.Now()
	v.Interval, v.Overloaded = g.batcher.lanes[small].rhythm.interval, g.admitter.window.Congested()
	v.RoundTrip, v.Wide = g.follower.Reach(), g.follower.Wide()
	v.Nearest = g.follower.Source().Index
	for id, c := range g.admitter.chains {
		v.Chains[id] = view.Chain{Lag: c.Lag(), Flagged: c.Flagged(), Stuck: c.Stuck(), Shed: c.Shed()}
	}
}

// Ready implements node.Core.
func (g *Gateway) Ready() bool {
	return g.view.Ready(g.cfg.Now())
}

// Close implements node.Core.
func (g *Gateway) Close() error { return nil }

// seek asks for the newest slot until the gateway has joined. It needs no history, and reads none.
func (g *Gateway) seek() {
	if g.follower == nil {
		g.cfg.Send(&wire.AskSlice{Topic: wire.Overview, Changes: g.net.Registry().Changes}, g.net.Sequencers().Nodes...)
		g.cfg.After(retrySoon/2, g.seek)
	}
}

// join starts from the newest of enough answers that one of them is honest.
func (g *Gateway) join(sequencer uint8, p *wire.ProvenSlice) {
	if p.Topic != wire.Overview || p.Teach(g.net) != nil {
		return
	}
	if g.NoteRegistry(); p.Verify(g.net) != nil {
		return
	}
	if p.Header.Slot > g.newest.Slot {
		g.reach(p)
	}
	if g.joiners[sequencer] = true; len(g.joiners) <= g.net.Sequencers().Faults() {
		return
	}
	g.follower = follower.New(g.cfg, follower.Options{
		Topic: wire.Overview, After: g.newest.Slot, EverySlot: true, Signed: true, Deliver: g.deliver,
	})
	g.admitter.observe(&wire.ProvenSlice{Header: g.newest})
	g.refreshView()
	g.Slot(&wire.ProvenSlice{Header: g.newest})
	g.admitter.publish()
}

func (g *Gateway) deliver(p *wire.ProvenSlice) {
	g.NoteRegistry()
	previous := g.newest.Time
	g.reach(p)
	g.noteDistance()
	g.noteLag(previous)
	g.admitter.observe(p)
	g.refreshView()
	g.batcher.ordered(p, previous)
	g.Ordered(p, g.cfg.Now())
	g.outcomes.release()
	g.Slot(p)
	g.admitter.publish()
	g.expectSlot()
}

// reach makes a slice's slot the newest.
func (g *Gateway) reach(p *wire.ProvenSlice) {
	g.newest, g.view.Header = p.Header, p.Header
	g.finalHeader.Store(new(codec.Encode(&wire.FinalHeader{Header: p.Header, Finality: p.Finality})))
}

// FinalHeader returns the newest slot's wire.FinalHeader, encoded, or nil before the gateway has one. No answer given
// so far speaks of a later slot.
func (g *Gateway) FinalHeader() []byte {
	if encoded := g.finalHeader.Load(); encoded != nil {
		return *encoded
	}
	return nil
}

// expectSlot tells the follower whether we know that a slot is due.
func (g *Gateway) expectSlot() { g.follower.Expect(g.batcher.awaitsSlot() || g.AwaitsSlot()) }

func nothingToCancel() {}
