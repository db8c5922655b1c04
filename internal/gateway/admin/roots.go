package admin

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxRootsCallers bounds the callers waiting for one chain's roots.
	maxRootsCallers = 1024
	// An executor reads few lists of roots at once, and drops other questions. So one caller has rootsAtOnce asked, and
	// its others wait.
	rootsAtOnce = 2
	// Executors are asked for their roots three times.
	rootsPause, rootsLife = 500 * time.Millisecond, 3 * rootsPause
)

type rootsCaller struct {
	chain wire.ChainID
	name  string
}

// rootsQuery is a call of Roots.
type rootsQuery struct {
	rootsCaller
	ask     wire.AskRoots
	answers []*wire.Roots
	done    func([]*wire.Roots, *refusal.Error) // nil once it has cancelled
}

// Roots asks each of a chain's executors for up to limit roots from a slot on. A silent one's entry is nil.
func (s *Service) Roots(
	caller string, chain wire.ChainID, from wire.Slot, limit uint32, done func([]*wire.Roots, *refusal.Error),
) ask.Cancel {
	no := errOverloaded
	if !s.cfg.Network.HasChain(chain) {
		no = s.view.Currency.At(s.cfg.Now()).Vouch(refusal.New(refusal.UnknownChain, "there is no chain %d", chain))
	} else if s.rootsCallers.Take(chain, caller) {
		s.request++
		q := &rootsQuery{
			rootsCaller: rootsCaller{chain, caller},
			ask:         wire.AskRoots{Request: s.request, From: from, Limit: min(limit, wire.MaxRoots)},
			answers:     make([]*wire.Roots, s.cfg.Network.Executors(chain).Size()), done: done,
		}
		s.rootsLines[q.rootsCaller] = append(s.rootsLines[q.rootsCaller], q)
		s.advanceRoots(q.rootsCaller)
		return func() {
			if q.done = nil; s.roots.Get(q.ask.Request) == nil { // once it is asked, the executors do the work all the same
				s.endRoots(q)
			}
		}
	}
	s.refused(no)
	done(nil, no)
	return ask.NothingToCancel
}

func (s *Service) advanceRoots(caller rootsCaller) {
	line := s.rootsLines[caller]
	for _, q := range line[:min(len(line), rootsAtOnce)] {
		if s.roots.Get(q.ask.Request) == nil {
			s.roots.Open(q.ask.Request, q, s.cfg.Now())
		}
	}
	if len(line) == 0 {
		delete(s.rootsLines, caller)
	}
}

func (s *Service) askRoots(_ uint64, q *rootsQuery, _ int) {
	for i, to := range s.cfg.Network.Executors(q.chain).Nodes {
		if q.answers[i] == nil {
			s.cfg.Send(&q.ask, to)
		}
	}
}

func (s *Service) hearRoots(from wire.NodeID, m *wire.Roots) {
	s.probe.hearUsage(from, m.State)
	q := s.roots.Get(m.Request)
	if q == nil || from.Role != wire.RoleExecutor || q.chain != from.Chain {
		return
	}
	if q.answers[from.Index] = m; !slices.Contains(q.answers, nil) {
		s.endRoots(q)
	}
}

// endRoots ends a call, unless it has ended.
func (s *Service) endRoots(q *rootsQuery) {
	line := s.rootsLines[q.rootsCaller]
	at := slices.Index(line, q)
	if at < 0 {
		return
	}
	s.rootsLines[q.rootsCaller] = slices.Delete(line, at, at+1)
	s.roots.Close(q.ask.Request)
	s.rootsCallers.Free(q.chain, q.name)
	s.advanceRoots(q.rootsCaller)
	if q.done != nil {
		q.done(q.answers, nil)
	}
}
