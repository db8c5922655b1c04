package query

import (
	"time"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxRootsLookups run at once, and maxWaitingRoots wait. Further questions are dropped.
	maxRootsLookups, maxWaitingRoots = 4, 1024
	// rootsWait is how long a question waits. By then its gateway has asked again, or has given up.
	rootsWait = 500 * time.Millisecond
)

// rootsQueue is the questions for lists of roots, which are read from history.
type rootsQueue struct {
	running int
	waiting []rootsQuestion // oldest first
}

type rootsQuestion struct {
	*wire.AskRoots
	from wire.NodeID
	at   time.Time
}

func (s *lookups) askRoots(from wire.NodeID, m *wire.AskRoots) {
	switch {
	case m.Limit == 0:
		answer := s.replica.Progress()
		answer.Request = m.Request
		s.Send(&answer, from)
	case len(s.roots.waiting) == maxWaitingRoots:
		s.dropped.Inc()
	default:
		s.roots.waiting = append(s.roots.waiting, rootsQuestion{m, from, s.Now()})
		s.startRoots()
	}
}

// startRoots looks at the chain, so no slot may be running.
func (s *lookups) startRoots() {
	for q := &s.roots; q.running < maxRootsLookups && len(q.waiting) > 0; {
		next := q.waiting[0]
		if q.waiting = q.waiting[1:]; s.Now().Sub(next.at) > rootsWait {
			s.dropped.Inc()
		} else {
			s.readRoots(next)
		}
	}
}

func (s *lookups) readRoots(q rootsQuestion) {
	answer, read := s.replica.Progress(), s.replica.History(history.Archive)
	answer.Request = q.Request
	var err error
	s.roots.running++
	s.Work(func() {
		err = read(func(v *history.View) (err error) {
			answer.Since = v.NewestGap().Until
			answer.Roots, err = v.Roots(q.From, int(min(q.Limit, wire.MaxRoots)))
			return err
		})
	}, func() {
		if s.roots.running--; err == nil {
			s.Send(&answer, q.from)
		}
		if len(s.roots.waiting) > 0 {
			s.whenFree(0, s.startRoots)
		}
	})
}
