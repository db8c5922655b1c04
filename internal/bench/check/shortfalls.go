package check

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/traffic"
	"harborline.example/harborline/internal/wire"
)

// shortfalls follows a chain's failed tight legs through its replay. A transaction must fail at its outcome's place in
// the order. A bundle's leg fails when it runs, and has its outcome only once that no is in the log, by when the
// account may have been paid. So it must fail at some point from the slot that ordered it to its outcome.
type shortfalls struct {
	submissions []record.Submission
	fails       func(*record.Submission) bool // in the model's present state

	coming      []call               // by the slot that ordered them
	unexplained []*record.Submission // ordered, and have had the funds ever since
}

func (c *checker) shortfallsOf(h *history, source Source, model *traffic.Model) *shortfalls {
	f := &shortfalls{submissions: c.Submissions, fails: func(s *record.Submission) bool {
		return model.Try(source.Plan(s.Number)).Code == c.Text(s.Failure)
	}}
	for _, leg := range h.calls {
		if leg.failed && c.Submissions[leg.submission].Bundle() {
			f.coming = append(f.coming, leg)
		}
	}
	slices.SortFunc(f.coming, func(a, b call) int { return cmp.Compare(a.ordered, b.ordered) })
	return f
}

// reach comes before a slot's calls.
func (f *shortfalls) reach(slot wire.Slot) {
	for ; len(f.coming) > 0 && f.coming[0].ordered <= slot; f.coming = f.coming[1:] {
		if s := &f.submissions[f.coming[0].submission]; !f.fails(s) {
			f.unexplained = append(f.unexplained, s)
		}
	}
}

// retry follows each call that may have lowered a balance.
func (f *shortfalls) retry() { f.unexplained = slices.DeleteFunc(f.unexplained, f.fails) }

// end comes at a failed leg's outcome, and reports whether the run bears it out.
func (f *shortfalls) end(s *record.Submission) bool {
	if !s.Bundle() {
		return f.fails(s)
	}
	at := slices.Index(f.unexplained, s)
	if at >= 0 {
		f.unexplained = slices.Delete(f.unexplained, at, at+1)
	}
	return at < 0
}
