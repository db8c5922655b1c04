package check

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	slots   = 30
	perSlot = 20
)

// world is the record of a network that keeps every promise: slot s is told at s seconds, and then read.
type world struct {
	*record.Record
	t      *testing.T
	source *traffic.Generator
	models []*traffic.Model // by chain, from 1
}

func newWorld(t *testing.T) *world {
	source, err := traffic.New(traffic.Config{
		Seed: 1, Users: 40, UserSkew: 1, KeySkew: 1.1, ChainSkew: 1, Exchange: 1, Cards: 1, Payments: 1, Points: 1,
		BundleShare: 0.3, Legs: []float64{0.6, 0.3, 0.1}, HotShare: 0.3, FailingShare: 0.2, ResendShare: 0.2,
		TightShare: 0.2, SizeMedian: 300, SizeP99: 400,
	})
	require.NoError(t, err)
	network := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 4, Executors: 3})
	w := &world{Record: &record.Record{Network: network}, t: t, source: source, models: []*traffic.Model{nil}}
	for _, chain := range source.Chains() {
		model, err := source.NewModel(chain.ID)
		require.NoError(t, err)
		w.models = append(w.models, model)
	}
	for slot := wire.Slot(1); slot <= slots; slot++ {
		for range perSlot {
			w.submit(slot)
		}
		for range perSlot {
			w.read(slot)
		}
	}
	w.audit()
	for replica := range 3 {
		w.Roots = append(w.Roots,
			record.Roots{Chain: 1, Replica: replica, Head: slots - wire.Slot(replica), Roots: []wire.SlotRoot{
				{Slot: 1, Root: sig.Hash{1}}, {Slot: 5, Root: sig.Hash{2}}, {Slot: 9, Root: sig.Hash{3}},
			}[replica:]})
	}
	refused := w.plan()
	w.Begin(refused, record.First, 0).Fate = record.Refused
	w.Begin(refused, record.Lookup, 0).Fate = record.Absent
	return w
}

func (w *world) plan() *record.Submission {
	w.Submissions = append(w.Submissions, w.Planned(w.source.Plan(uint64(len(w.Submissions))), 0))
	return &w.Submissions[len(w.Submissions)-1]
}

func (w *world) submit(slot wire.Slot) {
	s := w.plan()
	plan, place := w.source.Plan(s.Number), wire.Place{Slot: slot}
	commits := plan.Valid() || plan.Tight && w.models[plan.Culprit].Try(plan).Code == ""
	var outcomes []record.Outcome
	for _, chain := range s.Chains.List() {
		o := record.Outcome{Chain: chain, Slot: slot, Place: place, Index: uint32(s.Number)}
		if commits {
			effect := w.models[chain].Apply(plan)
			o.Effect = record.FingerprintOf(effect.Result, effect.Events...)
		} else {
			o.Cause, o.Culprit, o.Failure = wire.Failed, s.Culprit, s.Failure
		}
		outcomes = append(outcomes, o)
	}
	s.Stored = record.Intact
	for _, purpose := range []record.Purpose{record.First, record.Copy} {
		if told := time.Duration(slot) * time.Second; purpose == record.First || plan.Resend {
			*w.Begin(s, purpose, 0) = record.Attempt{
				Saved: told - 2, Provisional: told - 1, Ended: told, Place: place,
				Fate: record.Final, Outcomes: w.Outcomes.Add(outcomes...),
			}
		}
	}
}

func (w *world) answer(chain wire.ChainID, q wire.Question, slot wire.Slot) ([]byte, record.Answer) {
	result, err := w.models[chain].Query(q)
	require.NoError(w.t, err)
	return result, record.Answer{Chain: uint16(chain), Slot: slot, Result: record.FingerprintOf(result)}
}

func (w *world) read(slot wire.Slot) {
	number := uint64(len(w.Reads))
	read := w.source.Read(number)
	var answers []record.Answer
	for _, q := range read.Questions {
		_, answer := w.answer(q.Chain, q.Question, slot)
		answer.Provisional = read.Provisional
		answers = append(answers, answer)
	}
	w.Reads = append(w.Reads, record.Read{
		Number: number, Sent: time.Duration(slot)*time.Second + 1, Provisional: read.Provisional,
		Answers: w.Answers.Add(answers...),
	})
}

func (w *world) audit() {
	var mu sync.Mutex
	w.Audit = new(record.Audit)
	w.Audit.Accounts, w.Audit.Flaw = w.source.Audit(func(chain wire.ChainID, q wire.Question) ([]byte, error) {
		result, answer := w.answer(chain, q, slots)
		mu.Lock()
		defer mu.Unlock()
		w.Audit.Probes = append(w.Audit.Probes, record.Probe{Question: q, Answer: answer})
		return result, nil
	})
}

// find returns the first submission of a kind, with its first attempt.
func (w *world) find(bundle, valid, resent bool) (*record.Submission, *record.Attempt) {
	i := slices.IndexFunc(w.Submissions, func(s record.Submission) bool {
		return !s.Tight && s.Bundle() == bundle && (s.Culprit == 0) == valid &&
			(w.Attempt(&s, record.Copy) != nil) == resent
	})
	return &w.Submissions[i], w.Attempt(&w.Submissions[i], record.First)
}

// tight returns the outcome of the last tight transaction with a cause.
func (w *world) tight(cause wire.Cause) (*record.Submission, *record.Outcome) {
	for i := len(w.Submissions) - 2; ; i-- { // the very last was refused
		if s := &w.Submissions[i]; s.Tight && !s.Bundle() && w.Verdict(w.Resolved(s)).Cause == cause {
			return s, w.Verdict(w.Resolved(s))
		}
	}
}

func (w *world) bundle() *record.Attempt {
	_, a := w.find(true, true, false)
	return a
}

func (w *world) secondLeg() *record.Outcome { return w.Outcomes.At(w.bundle().Outcomes.First + 1) }

func (w *world) firstRead(provisional bool, questions uint32) (*record.Read, *record.Answer) {
	i := slices.IndexFunc(w.Reads, func(r record.Read) bool {
		return r.Provisional == provisional && r.Answers.Count >= questions
	})
	return &w.Reads[i], w.Answers.At(w.Reads[i].Answers.First)
}

// sheet copies one generator's rows of some slots.
func (w *world) sheet(from, until, part, parts int) *record.Record {
	sheet := &record.Record{Network: w.Network, Until: time.Duration(until)*time.Second + 2}
	for i := from*perSlot + part; i < min(until*perSlot, len(w.Submissions)); i += parts {
		s := w.Submissions[i]
		s.Failure = sheet.Code(w.Text(s.Failure))
		for purpose := range s.Attempts {
			if a := w.Attempt(&w.Submissions[i], record.Purpose(purpose)); a != nil {
				var outcomes []record.Outcome
				for o := range w.Outcomes.In(a.Outcomes) {
					outcomes = append(outcomes, *o)
					outcomes[len(outcomes)-1].Failure = sheet.Code(w.Text(o.Failure))
				}
				own := sheet.Begin(&s, record.Purpose(purpose), 0)
				*own = *a
				own.Outcomes = sheet.Outcomes.Add(outcomes...)
			}
		}
		sheet.Submissions = append(sheet.Submissions, s)
		if i < len(w.Reads) {
			sheet.Reads = append(sheet.Reads, w.Reads[i])
		}
	}
	for answer := range w.Answers.All() {
		sheet.Answers.Add(*answer)
	}
	return sheet
}

// inSheets checks the world as three generators would, in sheets of four slots. It also returns the most calls that waited for a replay.
func (w *world) inSheets() (report *Report, mostWaiting int) {
	checkers := []*Checker{New(w.Network, w.source), New(w.Network, w.source), New(w.Network, w.source)}
	round := func(sheetOf func(part int) *record.Record) {
		hands := make([][]Hand, len(checkers))
		for part, c := range checkers {
			sheet := sheetOf(part)
			c.Add(sheet)
			for to, hand := range Deal(sheet, len(checkers)) {
				hands[to] = append(hands[to], hand)
			}
		}
		for part, c := range checkers {
			c.Replay(hands[part])
			for _, r := range c.replays {
				mostWaiting = max(mostWaiting, len(r.Calls))
			}
		}
	}
	for from := 0; from*perSlot < len(w.Submissions); from += 4 {
		round(func(part int) *record.Record { return w.sheet(from, from+4, part, len(checkers)) })
	}
	round(func(part int) *record.Record {
		if part > 0 {
			return &record.Record{Network: w.Network}
		}
		return &record.Record{Network: w.Network, Roots: w.Roots, Audit: w.Audit}
	})
	report = new(Report)
	for _, c := range checkers {
		report.Merge(c.Finish())
	}
	return report, mostWaiting
}

func TestSheetsGetTheChecksOfTheWholeRecordAndAreNotKept(t *testing.T) {
	w := newWorld(t)
	report, mostWaiting := w.inSheets()
	require.Empty(t, report.Violations)
	require.Equal(t, Run(w.Record, w.source).Checked, report.Checked)
	require.Zero(t, mostWaiting)
}

func TestWhatNamesASlotThatWasReplayedIsCaught(t *testing.T) {
	w := newWorld(t)
	_, late := w.tight(wire.Committed)
	late.Slot, late.Place.Slot = 1, 1
	report, _ := w.inSheets()
	require.Positive(t, report.Broken[SerialReplay])

	w = newWorld(t)
	for answer := range w.Answers.All() {
		answer.Slot = min(answer.Slot, slots-8)
	}
	report, _ = w.inSheets()
	require.Positive(t, report.Broken[FreshReads])
}

func TestARightRecordPassesEveryCheck(t *testing.T) {
	w := newWorld(t)
	report := Run(w.Record, w.source)
	require.Empty(t, report.Violations)
	for check := range checks {
		require.Positive(t, report.Checked[check], check)
	}
}

var plantedFlaws = []struct {
	name  string
	check Check
	plant func(w *world)
}{
	{"saved data is gone", SavedData, func(w *world) { w.Submissions[0].Stored = record.Lost }},
	{"saved data is altered", SavedData, func(w *world) { w.Submissions[0].Stored = record.Altered }},
	{"provisional before saved", StagesInTurn, func(w *world) { w.bundle().Provisional = 0 }},
	{"saved before it was ordered", StagesInTurn, func(w *world) { w.bundle().Place.Slot-- }},
	{"saved and then refused", StagesInTurn, func(w *world) { w.bundle().Fate = record.Refused }},
	{"a refused one commits", RefusedNoEffect, func(w *world) {
		s, a := w.find(false, true, false)
		*w.Begin(s, record.Lookup, 0) = *a
		*a = record.Attempt{Fate: record.Refused, Saved: record.Never, Provisional: record.Never}
	}},
	{"an expired bundle aborts", RefusedNoEffect, func(w *world) {
		s, _ := w.find(true, false, false)
		w.Begin(s, record.Copy, 0).Fate = record.Expired
	}},
	{"an expired one commits", RefusedNoEffect, func(w *world) {
		s, _ := w.find(false, true, false)
		w.Begin(s, record.Copy, 0).Fate = record.Expired
	}},
	{"a failing bundle commits", ExpectedOutcome, func(w *world) {
		_, a := w.find(true, false, false)
		for o := range w.Outcomes.In(a.Outcomes) {
			o.Cause = wire.Committed
		}
	}},
	{"a failing bundle fails otherwise", ExpectedOutcome, func(w *world) {
		_, a := w.find(true, false, false)
		w.Verdict(a).Failure = w.Code("other")
	}},
	{"a valid transaction fails", ExpectedOutcome, func(w *world) {
		_, a := w.find(false, true, false)
		w.Verdict(a).Cause = wire.Failed
	}},
	{"a tight one fails for another reason than its funds", ExpectedOutcome, func(w *world) {
		_, o := w.tight(wire.Failed)
		o.Failure = w.Code("other")
	}},
	{"a tight one spends what it lacks", SerialReplay, func(w *world) {
		_, o := w.tight(wire.Failed)
		o.Cause = wire.Committed
	}},
	{"a tight one fails though it has the funds", SerialReplay, func(w *world) {
		s, o := w.tight(wire.Committed)
		o.Cause, o.Culprit, o.Failure = wire.Failed, s.Culprit, s.Failure
	}},
	{"a tight bundle fails though it has the funds", SerialReplay, func(w *world) {
		w.Reads, w.Audit = nil, nil
		for {
			s := w.plan()
			if plan := w.source.Plan(s.Number); !s.Tight || !s.Bundle() || w.models[plan.Culprit].Try(plan).Code != "" {
				w.Begin(s, record.First, 0).Fate = record.Refused
				continue
			}
			var outcomes []record.Outcome
			for _, chain := range s.Chains.List() {
				outcomes = append(outcomes, record.Outcome{
					Chain: chain, Slot: slots + 2, Place: wire.Place{Slot: slots + 1},
					Cause: wire.Failed, Culprit: s.Culprit, Failure: s.Failure,
				})
			}
			a := w.Begin(s, record.First, 0)
			a.Fate, a.Outcomes = record.Final, w.Outcomes.Add(outcomes...)
			return
		}
	}},
	{"one leg aborts", AllOrNone, func(w *world) { w.secondLeg().Cause = wire.TimedOut }},
	{"one leg is missing", AllOrNone, func(w *world) { w.bundle().Outcomes.Count-- }},
	{"a copy runs again", AtMostOnce, func(w *world) {
		s, _ := w.find(false, true, true)
		w.Verdict(w.Attempt(s, record.Copy)).Slot++
	}},
	{"legs commit in two slots", OneSlot, func(w *world) { w.secondLeg().Slot++ }},
	{"a late yes counts", NoHang, func(w *world) {
		for o := range w.Outcomes.In(w.bundle().Outcomes) {
			o.Slot = o.Place.Slot + w.Network.Params.Deadline + 1
		}
	}},
	{"a saved bundle never resolves", NoHang, func(w *world) { w.bundle().Fate = record.Unknown }},
	{"a result is wrong", SerialReplay, func(w *world) { w.secondLeg().Effect += 2 }},
	{"the order is not the one that ran", SerialReplay, func(w *world) {
		for o := range w.Outcomes.All() {
			o.Index = ^o.Index
		}
	}},
	{"a final read shows a held write", FinalReads, func(w *world) {
		_, answer := w.firstRead(false, 1)
		answer.Result += 2
	}},
	{"a bundle is applied twice, and nobody is told", FinalReads, func(w *world) {
		s, _ := w.find(true, true, false)
		for _, chain := range s.Chains.List() {
			w.models[chain].Apply(w.source.Plan(s.Number))
		}
		w.audit()
	}},
	{"a final read is stale", FreshReads, func(w *world) {
		read, _ := w.firstRead(false, 1)
		read.Sent += time.Second
	}},
	{"a provisional read is labelled final", ReadLabels, func(w *world) {
		_, answer := w.firstRead(true, 1)
		answer.Provisional = false
	}},
	{"a snapshot is of two slots", ReadLabels, func(w *world) {
		_, answer := w.firstRead(false, 2)
		answer.Slot++
	}},
	{"value is made", ValueConserved, func(w *world) { w.Audit.Flaw = errors.New("one coin too many") }},
	{"a root differs", SameRoots, func(w *world) { w.Roots[2].Roots[0].Root[0]++ }},
	{"a root changes a slot late", SameRoots, func(w *world) { w.Roots[1].Roots[1].Slot++ }},
}

func TestEachPlantedFlawIsCaught(t *testing.T) {
	var caught [checks]bool
	for _, flaw := range plantedFlaws {
		caught[flaw.check] = true
		t.Run(flaw.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			flaw.plant(w)
			ofSheets, _ := w.inSheets()
			for _, report := range []*Report{Run(w.Record, w.source), ofSheets} {
				require.Positive(t, report.Broken[flaw.check], report.Violations)
				require.True(t, slices.ContainsFunc(report.Violations, func(v Violation) bool {
					return v.Check == flaw.check
				}))
			}
		})
	}
	require.NotContains(t, caught, false, "every check needs a flaw that it catches")
}

func TestViolationsAreAllCountedButFewDescribed(t *testing.T) {
	w := newWorld(t)
	for i := range w.Submissions {
		w.Submissions[i].Stored = record.Lost
	}
	report := Run(w.Record, w.source)
	require.Equal(t, len(w.Submissions), report.Broken[SavedData])
	require.Len(t, report.Violations, maxExamples)
}

func TestAPartialRecordIsNotReplayed(t *testing.T) {
	w := newWorld(t)
	w.Submissions, w.Partial = w.Submissions[perSlot:], true
	report := Run(w.Record, w.source)
	require.Empty(t, report.Violations)
	require.Zero(t, report.Checked[SerialReplay]+report.Checked[FinalReads])
}

func TestALossAfterASheetWasCheckedIsCaught(t *testing.T) {
	w := newWorld(t)
	c, early := New(w.Network, w.source), &record.Record{Network: w.Network}
	early.AddSaved(w.Record, 3)
	require.Len(t, early.Submissions, 3)
	want, _ := w.SavedAt(&w.Submissions[0])
	place, saved := early.SavedAt(&early.Submissions[0])
	require.True(t, saved)
	require.Equal(t, want, place)
	early.Submissions[2].Stored = record.Lost
	c.AddReadAgain(early)
	require.Equal(t, 1, c.Finish().Broken[SavedData])
}
