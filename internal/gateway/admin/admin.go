// Package admin serves a gateway's callers who look after the network: it takes changes of the registry to the log, and
// asks the nodes how they are.
//
// Every method is an event. A callback may run before the method returns, must not block, and must not call the gateway.
package admin

import (
	"time"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

var errOverloaded = refusal.New(refusal.Overloaded, "the gateway has all the work that it can take").
	After(200 * time.Millisecond)

// Service is the part of a gateway that serves admins.
type Service struct {
	cfg     node.Config
	view    *view.View
	log     *query.Service
	refused func(*refusal.Error)
	waiting func(callers float64)

	request uint64
	changes *ask.Table[uint64, *change]
	roots   *ask.Table[uint64, *rootsQuery]
	probe   probe
	signed  map[uint8]wire.Slot // the last that ordered a batch with each storage seat's receipt
	hinted  map[uint8]wire.Slot // by storage group: the last that ordered a batch without naming its signers

	changers, rootsCallers *ask.Budget[string]
	rootsLines             map[rootsCaller][]*rootsQuery // oldest first
}

// New returns a service. inFlight counts the gateway's open submissions, and refused is told of each refusal.
func New(
	cfg node.Config, v *view.View, inFlight func() int, log *query.Service, refused func(*refusal.Error),
) *Service {
	s := &Service{
		cfg: cfg, view: v, log: log, refused: refused, request: cfg.Rand().Uint64() >> 1,
		signed: map[uint8]wire.Slot{}, hinted: map[uint8]wire.Slot{},
		changers: ask.NewBudget[string](maxChanges), rootsCallers: ask.NewBudget[string](maxRootsCallers),
		rootsLines: map[rootsCaller][]*rootsQuery{},
	}
	s.waiting = metric.Of(cfg.Metrics, "gateway").Gauge("probes", "Callers waiting for roots or the status.").Set
	s.probe = probe{
		cfg: cfg, view: v, inFlight: inFlight, heard: map[wire.NodeID]contact{}, usages: map[wire.NodeID]usage{},
		fitness: map[wire.NodeID]wire.Fitness{}, callers: new(ask.Callers[*Status]), later: new(ask.Callers[*Status]),
	}
	s.changes = ask.NewTable(ask.Policy[uint64, *change]{
		Send: s.tryChange, Pause: func(int) time.Duration { return changePause },
	})
	s.roots = ask.NewTable(ask.Policy[uint64, *rootsQuery]{
		Send: s.askRoots, Pause: func(int) time.Duration { return rootsPause },
		GiveUp: func(_ uint64, q *rootsQuery) { s.endRoots(q) }, Life: rootsLife,
	})
	return s
}

// Receive takes every message, since any shows that its sender is up.
func (s *Service) Receive(from wire.NodeID, m wire.Message) {
	s.probe.hear(from)
	switch m := m.(type) {
	case *wire.Fitness:
		if m.Request == probeRequest {
			s.probe.hearFitness(from, m)
		} else if c := s.changes.Get(m.Request); c != nil && c.fitness != nil {
			c.fitness.Hear(from, m)
		}
	case *wire.AskFitness:
		if from.Role == wire.RoleSequencer {
			s.cfg.Send(&wire.Fitness{Request: m.Request, Fit: s.view.Ready(s.cfg.Now()), Knows: s.cfg.Network.Program().Knows}, from)
		}
	case *wire.AskContact:
		s.probe.tellContact(from, m)
	case *wire.Versions:
		if c := s.changes.Get(m.Request); c != nil && c.versions != nil {
			c.versions.hear(from, m)
		}
	case *wire.Roots:
		s.hearRoots(from, m)
	}
}

// Observe takes each slot's overview.
func (s *Service) Observe(p *wire.ProvenSlice) {
	for i := range p.Slice.Batches {
		batch := &p.Slice.Batches[i]
		nodes := s.cfg.Network.Group(batch.Header.Coding.Group).Nodes
		for _, position := range batch.Signers {
			s.signed[nodes[position].Index] = p.Header.Slot
		}
		if len(batch.Signers) == 0 {
			s.hinted[batch.Header.Coding.Group] = p.Header.Slot
		}
	}
}

// EndTurn sends what is due, and returns when it must be called again.
func (s *Service) EndTurn(now time.Time) time.Time {
	s.changes.EndTurn(now)
	s.roots.EndTurn(now)
	s.probe.endTurn(now)
	s.waiting(float64(s.rootsCallers.Total() + s.probe.callers.Len() + s.probe.later.Len()))
	return timing.Earliest(s.changes.Deadline(), s.roots.Deadline(), s.probe.deadline())
}

// Newest answers with the newest slot. The gateway's network has learnt the registry of that slot.
func (s *Service) Newest(done func(wire.Slot, *refusal.Error)) ask.Cancel {
	if s.view.Joined {
		done(s.view.Header.Slot, nil)
	} else {
		done(0, view.ErrBehind)
	}
	return ask.NothingToCancel
}
