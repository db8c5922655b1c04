package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/traffic"
	"harborline.example/harborline/internal/wire"
)

// history is what clients were told of one chain.
type history struct {
	calls   []call
	queries []query
}

// call is a committed leg, or a tight one that found too little in its account.
type call struct {
	ordered    wire.Slot
	slot       wire.Slot
	effect     record.Fingerprint
	index      uint32
	submission uint32
	failed     bool
}

// query is a final answer.
type query struct {
	answer *record.Answer
	// question makes the question again, since keeping millions of them would cost more than the answers do.
	question func() wire.Question
}

// histories sorts the record by chain. Position 0 is chain 1.
func histories(rec *record.Record, source Source) []*history {
	all := make([]*history, rec.Network.ChainCount())
	for i := range all {
		all[i] = new(history)
	}
	for i := range rec.Submissions {
		s := &rec.Submissions[i]
		a := rec.Resolved(s)
		if a == nil {
			continue
		}
		for o := range rec.Outcomes.In(a.Outcomes) {
			failed := s.Tight && o.Chain == s.Culprit && o.Cause == wire.Failed && s.Expects(o)
			if (o.Cause == wire.Committed || failed) && slices.Contains(s.Chains.List(), o.Chain) {
				h := all[o.Chain-1]
				h.calls = append(h.calls, call{
					ordered: o.Place.Slot, slot: o.Slot, index: o.Index, effect: o.Effect, submission: uint32(i), failed: failed,
				})
			}
		}
	}
	ask := func(answer *record.Answer, question func() wire.Question) {
		if !answer.Provisional {
			all[answer.Chain-1].queries = append(all[answer.Chain-1].queries, query{answer, question})
		}
	}
	for i := range rec.Reads {
		read := &rec.Reads[i]
		for q := range read.Answers.Count {
			ask(rec.Answers.At(read.Answers.First+q), func() wire.Question {
				return source.Read(read.Number).Questions[q].Question
			})
		}
	}
	if rec.Audit != nil {
		for i := range rec.Audit.Probes {
			probe := &rec.Audit.Probes[i]
			ask(&probe.Answer, func() wire.Question { return probe.Question })
		}
	}
	return all
}

// replay runs a chain's committed calls in the order in which they became final, and answers each final read
// between the slots. The audit's reads cover every balance, so an effect that no client was told of shows too.
func (c *checker) replay(source Source, chain wire.ChainID, h *history) {
	if len(h.calls)+len(h.queries) == 0 {
		return // It may be a chain that the source does not know.
	}
	name := c.chain(uint16(chain))
	model, err := source.NewModel(chain)
	if err != nil {
		c.fail(SerialReplay, "%s cannot be replayed: %v", name, err)
		return
	}
	order := func(a, b call) int { return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.index, b.index)) }
	slices.SortFunc(h.calls, order)
	slices.SortStableFunc(h.queries, func(a, b query) int { return cmp.Compare(a.answer.Slot, b.answer.Slot) })
	queries, shortfalls := h.queries, c.shortfallsOf(h, source, model)
	for i, next := range h.calls {
		for ; len(queries) > 0 && queries[0].answer.Slot < next.slot; queries = queries[1:] {
			c.answer(model, name, queries[0])
		}
		s := &c.Submissions[next.submission]
		shortfalls.reach(next.slot)
		if next.failed {
			if c.breaks(SerialReplay, shortfalls.end(s)) {
				c.blame(SerialReplay, s, "failed on %s in slot %d with %s, but does not in a serial run",
					name, next.slot, c.Text(s.Failure))
			}
			continue
		}
		effect := model.Apply(source.Plan(s.Number))
		if s.Tight { // nothing else takes from a tight account
			shortfalls.retry()
		}
		switch {
		case c.breaks(SerialReplay, effect.Code == ""):
			c.blame(SerialReplay, s, "committed on %s in slot %d, but fails there with %s in a serial run",
				name, next.slot, effect.Code)
		case record.FingerprintOf(effect.Result, effect.Events...) != next.effect:
			c.blame(SerialReplay, s, "has another result or other events on %s in slot %d than a serial run's %s",
				name, next.slot, effect.Result)
		case i > 0 && order(h.calls[i-1], next) == 0:
			c.blame(SerialReplay, s, "shares number %d of slot %d on %s with another", next.index, next.slot, name)
		}
	}
	c.answerAll(model, name, queries)
}

// answerAll answers side by side. The audit's queries read every account, which takes longer than the calls do.
func (c *checker) answerAll(model *traffic.Model, chain string, queries []query) {
	checkers := make([]checker, min(len(queries), runtime.GOMAXPROCS(0)))
	var all sync.WaitGroup
	for i := range checkers {
		all.Go(func() {
			for q := i; q < len(queries); q += len(checkers) {
				checkers[i].answer(model, chain, queries[q])
			}
		})
	}
	all.Wait()
	for i := range checkers {
		c.Report.Merge(&checkers[i].Report)
	}
}

func (c *checker) answer(model *traffic.Model, chain string, q query) {
	question := q.question()
	var want record.Fingerprint
	result, err := model.Query(question)
	if err == nil {
		want = record.FingerprintOf(result)
	}
	if c.breaks(FinalReads, q.answer.Result == want) {
		c.fail(FinalReads, "%s answered %s %s at slot %d otherwise than a serial run, which gives %.200s (error: %v)",
			chain, question.Query, question.Args, q.answer.Slot, result, err)
	}
}
