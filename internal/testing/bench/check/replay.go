package check

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// replay runs a chain's committed calls in the order in which they became final, and answers each final read
// between the slots. The audit's reads cover every balance, so an effect that no client was told of shows too.
type replay struct {
	History    // what has not been run or answered yet
	chain      wire.ChainID
	source     Source
	model      *traffic.Model // loaded when it is first needed
	last       Call           // that has run
	shortfalls shortfalls
}

func (r *replay) add(h *History) {
	r.Calls, r.Queries = append(r.Calls, h.Calls...), append(r.Queries, h.Queries...)
	r.shortfalls.expect(h.Calls, r.source)
}

func compareCalls(a, b Call) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Index, b.Index))
}

// runThrough needs every call up to a slot.
func (r *replay) runThrough(c *job, complete wire.Slot) {
	name := c.chain(uint16(r.chain))
	if r.model == nil {
		var err error
		if r.model, err = r.source.NewModel(r.chain); err != nil {
			c.fail(SerialReplay, "%s cannot be replayed: %v", name, err)
			return
		}
		r.shortfalls.model = r.model
	}
	slices.SortFunc(r.Calls, compareCalls)
	slices.SortStableFunc(r.Queries, func(a, b Query) int { return cmp.Compare(a.Slot, b.Slot) })
	for ; len(r.Queries) > 0 && r.Queries[0].Slot < r.last.Slot; r.Queries = r.Queries[1:] {
		c.fail(FreshReads, "a read of %s is of slot %d, but began after slot %d was told", name, r.Queries[0].Slot, r.last.Slot)
	}
	for ; len(r.Calls) > 0 && r.Calls[0].Slot <= complete; r.Calls = r.Calls[1:] {
		for ; len(r.Queries) > 0 && r.Queries[0].Slot < r.Calls[0].Slot; r.Queries = r.Queries[1:] {
			r.answer(&c.Report, name, r.Queries[0])
		}
		if flaw := r.run(r.Calls[0]); c.breaks(SerialReplay, flaw == "") {
			c.fail(SerialReplay, "submission %d, in slot %d of %s, %s", r.last.Number, r.last.Slot, name, flaw)
		}
	}
	if complete == allSlots {
		r.answerAll(&c.Report, name)
	}
}

// run returns what is wrong with the next call, if anything.
func (r *replay) run(call Call) (flaw string) {
	plan, before := r.source.Plan(call.Number), r.last
	r.last = call
	r.shortfalls.reach(call.Slot)
	if call.Failed {
		if r.shortfalls.end(plan) {
			return ""
		}
		return fmt.Sprintf("failed with %s, but does not in a serial run", plan.FailureCode)
	}
	effect := r.model.Apply(plan)
	if plan.Tight { // nothing else takes from a tight account
		r.shortfalls.retry()
	}
	switch {
	case effect.Code != "":
		return fmt.Sprintf("committed, but fails with %s in a serial run", effect.Code)
	case record.FingerprintOf(effect.Result, effect.Events...) != call.Effect:
		return fmt.Sprintf("has another result or other events than a serial run's %s", effect.Result)
	case compareCalls(before, call) == 0:
		return fmt.Sprintf("shares number %d with another", call.Index)
	case compareCalls(before, call) > 0:
		return fmt.Sprintf("was sent after slot %d was told", before.Slot)
	}
	return ""
}

// answerAll answers side by side. The audit's queries read every account, which takes longer than the calls do.
func (r *replay) answerAll(report *Report, chain string) {
	reports := make([]Report, min(len(r.Queries), runtime.GOMAXPROCS(0)))
	var all sync.WaitGroup
	for i := range reports {
		all.Go(func() {
			for q := i; q < len(r.Queries); q += len(reports) {
				r.answer(&reports[i], chain, r.Queries[q])
			}
		})
	}
	all.Wait()
	for i := range reports {
		report.Merge(&reports[i])
	}
}

func (r *replay) answer(report *Report, chain string, q Query) {
	question := q.Probe
	if question == nil {
		question = &r.source.Read(q.Read).Questions[q.Question].Question
	}
	var want record.Fingerprint
	result, err := r.model.Query(*question)
	if err == nil {
		want = record.FingerprintOf(result)
	}
	if report.breaks(FinalReads, q.Result == want) {
		report.fail(FinalReads, "%s answered %s %s at slot %d otherwise than a serial run, which gives %.200s (error: %v)",
			chain, question.Query, question.Args, q.Slot, result, err)
	}
}
