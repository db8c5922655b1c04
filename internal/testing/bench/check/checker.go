package check

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// Checker checks one generator's sheets, and replays the chains that are dealt to that generator. It keeps no sheet. Add
// and Replay may run side by side.
type Checker struct {
	network   *wire.Network
	source    Source
	freshness freshness
	replays   map[wire.ChainID]*replay // nil once a history is known to be incomplete

	mu     sync.Mutex
	report Report
}

// New returns a checker that has seen nothing.
func New(network *wire.Network, source Source) *Checker {
	return &Checker{
		network: network, source: source, freshness: newFreshness(), replays: map[wire.ChainID]*replay{},
		report: Report{Violations: []Violation{}},
	}
}

// Run makes every check that the record of a whole run allows.
func Run(rec *record.Record, source Source) *Report {
	c := New(rec.Network, source)
	c.Add(rec)
	c.Replay(Deal(rec, 1))
	return c.Finish()
}

// Add makes the checks that need no other generator's sheet.
func (c *Checker) Add(sheet *record.Record) {
	work := []func(*job){(*job).labels, (*job).roots, (*job).audit, c.freshness.add}
	for rows := range slices.Chunk(sheet.Submissions, 1<<16) {
		work = append(work, func(j *job) {
			for i := range rows {
				j.submission(&rows[i])
			}
		})
	}
	c.sideBySide(sheet, work)
}

// AddReadAgain checks submissions of earlier sheets, which were read back a second time.
func (c *Checker) AddReadAgain(sample *record.Record) {
	c.sideBySide(sample, []func(*job){func(j *job) {
		for i := range j.Submissions {
			if s := &j.Submissions[i]; s.Stored != record.Intact { // the others have been counted
				j.savedData(s)
			}
		}
	}})
}

// Replay takes one hand from each generator, and runs the chains as far as their histories are complete.
func (c *Checker) Replay(hands []Hand) {
	complete := allSlots
	for _, hand := range hands {
		if hand.Partial || c.replays == nil {
			c.replays = nil
			return
		}
		complete = min(complete, hand.Complete)
		for chain, h := range hand.Histories {
			if c.replays[chain] == nil {
				c.replays[chain] = &replay{chain: chain, source: c.source}
			}
			c.replays[chain].add(h)
		}
	}
	c.replayThrough(complete)
}

// Finish makes the checks that had to wait for the last sheet, and returns what all have found.
func (c *Checker) Finish() *Report {
	c.replayThrough(allSlots)
	c.freshness.judge(&c.report)
	return &c.report
}

const allSlots wire.Slot = math.MaxUint64

func (c *Checker) replayThrough(slot wire.Slot) {
	var work []func(*job)
	for _, chain := range slices.Sorted(maps.Keys(c.replays)) {
		work = append(work, func(j *job) { c.replays[chain].runThrough(j, slot) })
	}
	c.sideBySide(&record.Record{Network: c.network}, work)
}

func (c *Checker) sideBySide(sheet *record.Record, work []func(*job)) {
	jobs := make([]job, len(work))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, do := range work {
		jobs[i].Record = sheet
		group.Go(func() error {
			do(&jobs[i])
			return nil
		})
	}
	_ = group.Wait() // no job fails
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range jobs {
		c.report.Merge(&jobs[i].Report)
	}
}
