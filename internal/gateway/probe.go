package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxProbes bounds the callers waiting for roots, and those waiting for the status.
	maxProbes = 1024
	// Executors are asked for their roots up to rootsTries times, rootsPause apart.
	rootsPause = 500 * time.Millisecond
	rootsTries = 3
	// A node is answering if it was heard within answeringFor. Silent ones are probed at most once in probeEvery.
	answeringFor = 2 * time.Second
	probeEvery   = answeringFor / 2
	probeWait    = 300 * time.Millisecond
)

// rootsQuery is a call of Roots.
type rootsQuery struct {
	chain   wire.ChainID
	ask     wire.AskRoots
	answers []*wire.Roots
	done    func([]*wire.Roots, *refusal.Error)
	timer   node.Timer
}

// probes serves the calls that look at the nodes themselves.
type probes struct {
	*Gateway
	request uint64
	roots   map[uint64]*rootsQuery

	watched []wire.NodeID
	heard   map[wire.NodeID]time.Time
	probed  time.Time
	silent  map[wire.NodeID]bool // those that the running probe waits for
	callers []*func(*Status)     // each is set to nil when its caller cancels
	report  alarm
}

func newProbes(g *Gateway) *probes {
	s := &probes{
		Gateway: g, request: g.cfg.Rand().Uint64() >> 1, roots: map[uint64]*rootsQuery{},
		heard: map[wire.NodeID]time.Time{}, silent: map[wire.NodeID]bool{},
	}
	s.report = alarm{env: g.cfg.Env, event: s.answerCallers}
	return s
}

// Roots asks each of a chain's executors for up to limit roots from a slot on. A silent one's entry is nil.
func (g *Gateway) Roots(
	chain wire.ChainID, from wire.Slot, limit uint32, done func([]*wire.Roots, *refusal.Error),
) Cancel {
	s, no := g.probes, g.checkChain(chain)
	if no == nil && len(s.roots) >= maxProbes {
		no = errOverloaded
	}
	if no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	s.request++
	q := &rootsQuery{
		chain: chain, ask: wire.AskRoots{Request: s.request, From: from, Limit: min(limit, wire.MaxRoots)},
		answers: make([]*wire.Roots, g.net.Executors(chain).Size()), done: done,
	}
	s.roots[s.request] = q
	s.askRoots(q, 0)
	return func() { s.closeRoots(q) }
}

func (s *probes) askRoots(q *rootsQuery, tries int) {
	if tries == rootsTries {
		s.closeRoots(q)
		q.done(q.answers, nil)
		return
	}
	for i, to := range s.net.Executors(q.chain).Nodes {
		if q.answers[i] == nil {
			s.cfg.Send(&q.ask, to)
		}
	}
	q.timer = s.cfg.After(rootsPause, func() { s.askRoots(q, tries+1) })
}

func (s *probes) closeRoots(q *rootsQuery) {
	q.timer.Cancel()
	delete(s.roots, q.ask.Request)
}

func (s *probes) receive(from wire.NodeID, m *wire.Roots) {
	q := s.roots[m.Request]
	if q == nil || q.chain != from.Chain {
		return
	}
	if q.answers[from.Index] = m; !slices.Contains(q.answers, nil) {
		s.closeRoots(q)
		q.done(q.answers, nil)
	}
}

// Status answers at once if every node was heard or probed lately, and otherwise after a probe, within half a second.
func (g *Gateway) Status(done func(*Status)) Cancel {
	s := g.probes
	if now := g.cfg.Now(); now.Sub(s.probed) >= probeEvery {
		s.probe(now)
	}
	if len(s.silent) == 0 || len(s.callers) >= maxProbes {
		done(s.status())
		return nothingToCancel
	}
	s.callers = append(s.callers, &done)
	return func() { done = nil }
}

// probe asks each node that has been silent for the least that it will answer.
func (s *probes) probe(now time.Time) {
	s.probed = now
	questions := map[wire.Role]wire.Message{
		wire.RoleSequencer: &wire.AskTip{}, wire.RoleStorage: &wire.AskShards{}, wire.RoleExecutor: &wire.AskRoots{},
	}
	for _, id := range s.watched {
		if now.Sub(s.heard[id]) >= probeEvery/2 {
			s.silent[id] = true
			s.cfg.Send(questions[id.Role], id)
			s.report.set(probeWait)
		}
	}
}

func (s *probes) hear(from wire.NodeID) {
	s.heard[from] = s.cfg.Now()
	if s.silent[from] {
		if delete(s.silent, from); len(s.silent) == 0 {
			s.report.ring()
		}
	}
}

func (s *probes) answerCallers() {
	status := s.status()
	for _, done := range s.callers {
		if *done != nil {
			(*done)(status)
		}
	}
	s.callers = nil
	clear(s.silent)
}

func (s *probes) status() *Status {
	status := &Status{Ready: s.Ready(), Slot: s.newest.Slot, Time: s.newest.Time, InFlight: len(s.flights.byID)}
	for i, chain := range s.admitter.chains[1:] {
		status.Chains = append(status.Chains, ChainStatus{
			Chain: wire.ChainID(i + 1), Lag: chain.Lag(), Flagged: chain.Flagged(), Shed: chain.Shed(),
		})
	}
	now := s.cfg.Now()
	for _, id := range s.watched {
		status.Nodes = append(status.Nodes, NodeStatus{Node: id, Answering: now.Sub(s.heard[id]) < answeringFor})
	}
	return status
}
