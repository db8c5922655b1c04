package cohost

import (
	"slices"

	"harborline.example/harborline/internal/core/node"
)

// RunQueries implements node.Commons.
func (s *seat) RunQueries(q node.Queries, done func()) {
	s.starts = append(s.starts, func() {
		running, chain := s.of.queries, s.self.Chain
		running[chain] = append(running[chain], q)
		s.of.env.Work(func() { done = s.contain(q.Run, done) }, func() {
			running[chain] = slices.DeleteFunc(running[chain], func(other node.Queries) bool { return other == q })
			if !s.closing {
				s.post(done)
			}
		})
	})
}

// Loops implements node.Commons. Without it, each of a seat's lives could leave a further core busy.
func (s *seat) Loops(name string) bool {
	return slices.ContainsFunc(s.strays, func(q node.Queries) bool { return q.Runs(name) })
}
