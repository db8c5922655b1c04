// Package admin serves a gateway's callers who look after the network: it takes changes of the registry to the log, and
// asks the nodes how they are.
//
// Every method is an event. A callback may run before the method returns, must not block, and must not call the gateway.
package admin

import (
	"time"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxChanges bounds the callers waiting for a change of the registry.
	maxChanges = 64
	// changePause is how often such a change is looked for in the registry, and sent again.
	changePause = 100 * time.Millisecond
	retrySoon   = 200 * time.Millisecond
)

var (
	errStarting   = refusal.New(refusal.Unavailable, "the gateway has not caught up with the log").After(retrySoon)
	errOverloaded = refusal.New(refusal.Overloaded, "the gateway has all the work that it can take").After(retrySoon)
)

// Service is the part of a gateway that serves admins.
type Service struct {
	cfg     node.Config
	view    *view.View
	refused func(*refusal.Error)
	waiting func(callers float64)

	request uint64
	changes *ask.Table[uint64, *change]
	roots   *ask.Table[uint64, *rootsQuery]
	probe   probe
}

// change is a call of Change.
type change struct {
	*wire.SignedChange
	done     func(wire.Slot, *refusal.Error)
	fitness  fitness       // or nil
	versions *versionCheck // if it is an upgrade
}

// fitness holds a change back until the nodes that it relies on have answered. The log's rules cannot know who is up, or
// who has rebuilt its shards. It guards admins against their mistakes, and is no defence against them. Changes of members
// are numbered, so the answers for one never serve another.
type fitness interface {
	hear(from wire.NodeID)
	// check asks those that have not answered. It reports whether the change may go to the sequencers, or else why it
	// never will.
	check() (bool, error)
}

// New returns a service. inFlight counts the gateway's open submissions, and refused is told of each refusal.
func New(cfg node.Config, v *view.View, inFlight func() int, refused func(*refusal.Error)) *Service {
	s := &Service{cfg: cfg, view: v, refused: refused, request: cfg.Rand().Uint64() >> 1}
	s.waiting = metric.Of(cfg.Metrics, "gateway").Gauge("probes", "Callers waiting for roots or the status.").Set
	s.probe = probe{
		cfg: cfg, view: v, inFlight: inFlight, heard: map[wire.NodeID]time.Time{}, usages: map[wire.NodeID]usage{},
		unready: map[wire.NodeID]bool{},
	}
	s.changes = ask.NewTable(ask.Policy[uint64, *change]{
		Send: s.tryChange, Pause: func(int) time.Duration { return changePause },
	})
	s.roots = ask.NewTable(ask.Policy[uint64, *rootsQuery]{
		Send: s.askRoots, Pause: func(int) time.Duration { return rootsPause },
		GiveUp: func(_ uint64, q *rootsQuery) { q.done(q.answers, nil) }, Life: rootsLife,
	})
	return s
}

// Receive takes every message, since any shows that its sender is up.
func (s *Service) Receive(from wire.NodeID, m wire.Message) {
	s.probe.hear(from)
	switch m := m.(type) {
	case *wire.Fitness:
		if m.Request == probeRequest {
			s.probe.hearFitness(from, m.Fit)
		} else if c := s.changes.Get(m.Request); c != nil && c.fitness != nil && m.Fit {
			c.fitness.hear(from)
		}
	case *wire.Versions:
		if c := s.changes.Get(m.Request); c != nil && c.versions != nil {
			c.versions.hear(from, m)
		}
	case *wire.Roots:
		s.hearRoots(from, m)
	}
}

// EndTurn sends what is due, and returns when it must be called again.
func (s *Service) EndTurn(now time.Time) time.Time {
	s.changes.EndTurn(now)
	s.roots.EndTurn(now)
	s.probe.endTurn(now)
	s.waiting(float64(s.roots.Len() + s.probe.callers.Len()))
	return timing.Earliest(s.changes.Deadline(), s.roots.Deadline(), s.probe.ends)
}

// Newest answers with the newest slot. The gateway's network has learnt the registry of that slot.
func (s *Service) Newest(done func(wire.Slot, *refusal.Error)) ask.Cancel {
	if s.view.Joined {
		done(s.view.Header.Slot, nil)
	} else {
		done(0, errStarting)
	}
	return ask.NothingToCancel
}

// Change takes a change that has passed Verify to the log, and answers with the slot that admitted it. A refusal
// says that no later slot can admit it with these approvals, or else that this call has not sent it on.
func (s *Service) Change(signed *wire.SignedChange, done func(wire.Slot, *refusal.Error)) ask.Cancel {
	switch {
	case !s.view.Joined:
		done(0, errStarting)
	case s.changes.Len() == maxChanges:
		done(0, errOverloaded)
	default:
		request, c := s.cfg.Rand().Uint64(), &change{SignedChange: signed, done: done}
		question := wire.AskFitness{Request: request, Slot: s.view.Header.Slot}
		if seat := signed.Change.Seat; seat != nil {
			c.fitness = &seatFitness{cfg: s.cfg, seat: seat, ask: question, began: s.cfg.Now()}
		} else if groups := signed.Change.Groups; groups != nil {
			c.fitness = &groupFitness{cfg: s.cfg, use: groups.Use, ask: question, began: s.cfg.Now()}
		}
		c.versions = newVersionCheck(s.cfg, request, &signed.Change)
		s.changes.Open(request, c, s.cfg.Now())
		return func() { s.changes.Close(request) }
	}
	return ask.NothingToCancel
}

func (s *Service) tryChange(request uint64, c *change, _ int) {
	n, newest := s.cfg.Network, &s.view.Header
	if slot := n.Admitted(&c.Change); slot != 0 {
		s.changes.Close(request)
		c.done(slot, nil)
		return
	}
	ready, err := true, n.Allows(c.SignedChange, newest.Slot+1, newest.Time)
	if err == nil && c.fitness != nil {
		ready, err = c.fitness.check()
	} else if err == nil && c.versions != nil {
		ready, err = c.versions.check()
	}
	if err != nil {
		s.changes.Close(request)
		c.done(0, refusal.New(refusal.ChangeRefused, "%v", err))
	} else if ready {
		s.cfg.Send(c.SignedChange, n.Sequencers().Nodes...)
	}
}
