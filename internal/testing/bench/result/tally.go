package result

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// Tally counts a generator's sheets, and keeps only what the figures need. Its exported fields travel to the first generator.
type Tally struct {
	Cells                         cells
	Bundles                       series // valid and not exposed
	Breakdown                     breakdown
	Outcomes, ReadErrors          map[string]int
	Unserved                      unserved
	Saved                         int
	SavedBytes                    int64
	MostSlots, MostSlotsForBundle wire.Slot
	Watched                       []watched // only with a crowd

	savedBySlot savedSlots
	workload    *workload.Workload
	schedule    workload.Schedule
	held        []*record.Record
	exposure    exposure // known in the end
}

// NewTally returns one that has counted nothing.
func NewTally(w *workload.Workload, network *wire.Network) *Tally {
	return &Tally{
		Cells: newCells(w), Breakdown: newBreakdown(network), Outcomes: map[string]int{}, ReadErrors: map[string]int{},
		Unserved: unserved{}, savedBySlot: savedSlots{}, workload: w, schedule: w.Schedule(),
	}
}

// Add takes a sheet, and the outages so far. What they expose depends on the run's longest recovery, so a sheet that is
// near a blackout is held until the end.
func (t *Tally) Add(sheet *record.Record, outages []record.Outage) {
	if slices.ContainsFunc(record.Blackouts(sheet.Network, outages), func(b record.Blackout) bool {
		return len(sheet.Submissions) == 0 || sheet.Submissions[0].Due-longestRecovery < b.Until
	}) {
		t.held = append(t.held, sheet)
	} else {
		t.count(sheet)
	}
}

// Merge adds the tally of another generator, which knows of no outage.
func (t *Tally) Merge(other *Tally) {
	for i := range t.Cells {
		t.Cells[i].merge(&other.Cells[i])
	}
	t.Bundles, t.Watched = append(t.Bundles, other.Bundles...), append(t.Watched, other.Watched...)
	t.Breakdown.merge(&other.Breakdown)
	t.Unserved.merge(other.Unserved)
	for outcome, count := range other.Outcomes {
		t.Outcomes[outcome] += count
	}
	for code, count := range other.ReadErrors {
		t.ReadErrors[code] += count
	}
	t.Saved, t.SavedBytes = t.Saved+other.Saved, t.SavedBytes+other.SavedBytes
	t.MostSlots, t.MostSlotsForBundle = max(t.MostSlots, other.MostSlots), max(t.MostSlotsForBundle, other.MostSlotsForBundle)
}

func (t *Tally) count(sheet *record.Record) {
	for i := range sheet.Submissions {
		t.submission(sheet, &sheet.Submissions[i])
	}
	for i := range sheet.Reads {
		t.read(sheet, &sheet.Reads[i])
	}
}

func (t *Tally) submission(sheet *record.Record, s *record.Submission) {
	e, c := experienceOf(sheet, s), t.Cells.at(s.Due)
	c.Offered++
	t.Cells.addWaiting(s.Due, e.ended)
	if e.final != record.Never {
		t.Cells.at(e.final).Served++
	}
	if place, saved := sheet.SavedAt(s); saved {
		t.Saved++
		t.savedBySlot.add(place.Slot, int64(s.Size), e.saved)
		t.SavedBytes += int64(s.Size)
	}
	if a := sheet.Resolved(s); a != nil {
		o := sheet.Verdict(a)
		slots := o.Slot - min(o.Place.Slot, o.Slot)
		if t.MostSlots = max(t.MostSlots, slots); s.Bundle() {
			t.MostSlotsForBundle = max(t.MostSlotsForBundle, slots)
		}
	}
	if t.workload.Clients > 0 {
		t.Watched = append(t.Watched, watchedOf(sheet, s))
	}
	t.bound(c, s, e)
	outcome := outcomeName(sheet, s, e)
	if s.Tight {
		outcome = "tight:" + outcome
	}
	if t.exposure.exposed(&s.Chains, s.Due, e.ended) {
		outcome = "exposed:" + outcome
	} else {
		t.Breakdown.add(s, e, outcome)
		t.time(c, s, e)
	}
	if t.Outcomes[outcome]++; e.final == record.Never {
		t.Unserved.add(secondOf(s.Due), outcome, 1)
	}
}

// time counts the waits of a submission that is not exposed.
func (t *Tally) time(c *cell, s *record.Submission, e experience) {
	took := between(s.Due, e.final)
	c.Waits[toSaved].add(between(s.Due, e.saved))
	if e.final != record.Never {
		c.Waits[ofServed].add(took)
	} else if e.attempt != nil && e.attempt.Fate == record.Refused {
		c.Waits[ofRefused].add(between(s.Due, e.ended))
	}
	switch {
	case s.Culprit != 0:
	case s.Bundle():
		t.Bundles = append(t.Bundles, wait{s.Due, took})
		if s.Hot {
			c.Waits[ofHotBundles].add(took)
		}
		if len(s.Chains.List()) == 4 {
			c.Waits[ofFourLegs].add(took)
		}
		addStages(c.Waits[bundleStages:], s, e)
	default:
		c.Waits[ofTransactions].add(took)
		addStages(c.Waits[txStages:], s, e)
	}
}

func (t *Tally) read(sheet *record.Record, r *record.Read) {
	answered := r.Ended
	if r.Answers.Count == 0 {
		answered = record.Never
		if r.Sent == record.Never {
			t.ReadErrors["unsent"]++
		} else {
			t.ReadErrors[sheet.Text(r.Error)]++
		}
	}
	if !t.exposure.exposed(&r.Chains, r.Due, r.Ended) {
		t.Cells.at(r.Due).Waits[ofReads].add(between(r.Due, answered))
	}
}
