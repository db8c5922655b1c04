package check

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// shortfalls follows a chain's failed tight legs through its replay. A transaction must fail at its outcome's place in
// the order. A bundle's leg fails when it runs, and has its outcome only once that no is in the log, by when the
// account may have been paid. So it must fail at some point from the slot that ordered it to its outcome.
type shortfalls struct {
	model       *traffic.Model
	coming      []shortfall     // by the slot that ordered them
	unexplained []*traffic.Plan // ordered, and have had the funds ever since
}

type shortfall struct {
	ordered wire.Slot
	plan    *traffic.Plan
}

// fails tries a leg in the model's present state.
func (f *shortfalls) fails(plan *traffic.Plan) bool {
	return f.model.Try(plan).Code == plan.FailureCode
}

// expect takes calls that the replay has not reached.
func (f *shortfalls) expect(calls []Call, source Source) {
	for _, call := range calls {
		if !call.Failed {
			continue
		}
		if plan := source.Plan(call.Number); plan.Bundle() {
			f.coming = append(f.coming, shortfall{call.Ordered, plan})
		}
	}
	slices.SortFunc(f.coming, func(a, b shortfall) int { return cmp.Compare(a.ordered, b.ordered) })
}

// reach comes before a slot's calls.
func (f *shortfalls) reach(slot wire.Slot) {
	for ; len(f.coming) > 0 && f.coming[0].ordered <= slot; f.coming = f.coming[1:] {
		if plan := f.coming[0].plan; !f.fails(plan) {
			f.unexplained = append(f.unexplained, plan)
		}
	}
}

// retry follows each call that may have lowered a balance.
func (f *shortfalls) retry() { f.unexplained = slices.DeleteFunc(f.unexplained, f.fails) }

// end comes at a failed leg's outcome, and reports whether the run bears it out.
func (f *shortfalls) end(plan *traffic.Plan) bool {
	if !plan.Bundle() {
		return f.fails(plan)
	}
	at := slices.IndexFunc(f.unexplained, func(p *traffic.Plan) bool { return p.Number == plan.Number })
	if at >= 0 {
		f.unexplained = slices.Delete(f.unexplained, at, at+1)
	}
	return at < 0
}
