package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
)

// judge completes, checks and counts one generator's sheets in turn, and then drops them. Parts that have met go through
// theirs in step, and each replays the chains that are dealt to it.
type judge struct {
	*run
	sent      *load.Load
	inspector load.Inspector
	others    *meeting
	start     time.Time

	checker   *check.Checker
	replaying sync.WaitGroup
	tally     *result.Tally
	lastSlots record.LastSlots
	// These are the first errors of looking up outcomes, and of reading back.
	incomplete, unread error
}

func (b *run) newJudge(l *load.Load, in load.Inspector, others *meeting, start time.Time) *judge {
	return &judge{
		run: b, sent: l, inspector: in, others: others, start: start,
		checker: check.New(b.network, b.source), tally: result.NewTally(b.workload, b.network), lastSlots: record.LastSlots{},
	}
}

// ask returns an inspector whose patience counts from the end of the load, since a fault may last until then.
func (j *judge) ask() load.Inspector {
	in := j.inspector
	if in.Patience += max(time.Until(j.start.Add(j.workload.Duration())), 0); j.incomplete != nil || j.unread != nil {
		in.Patience = failedPatience
	}
	return in
}

// A sheet that is read back during the load can still be lost afterwards. So this many of its rows are read again in the end.
const rowsReadAgain = 64

// takeSheets runs beside the load.
func (j *judge) takeSheets(ctx context.Context) error {
	early := &record.Record{Network: j.network}
	for i := range j.sent.SheetCount() {
		sheet, err := j.sent.Take(ctx, i, j.start)
		if err != nil {
			return err
		}
		j.incomplete = cmp.Or(j.incomplete, j.ask().LookUp(ctx, sheet, j.start, j.sent))
		if err := j.deal(sheet); err != nil {
			return err
		}
		if time.Since(j.start) < j.workload.Duration() {
			early.AddSaved(sheet, rowsReadAgain)
		}
		j.unread = cmp.Or(j.unread, j.ask().ReadBack(ctx, sheet, j.ReadBack/time.Duration(j.sent.SheetCount())))
		j.checker.Add(sheet)
		for o := range sheet.Outcomes.All() {
			j.lastSlots.Note(wire.ChainID(o.Chain), o.Slot)
		}
		var outages []record.Outage
		if j.local != nil {
			outages = j.local.faults.Outages()
		}
		j.tally.Add(sheet, outages)
	}
	j.unread = cmp.Or(j.unread, j.ask().ReadBack(ctx, early, j.ReadBack))
	j.checker.AddReadAgain(early)
	return nil
}

// deal exchanges a sheet's histories with the other parts, and starts to replay those that it gets.
func (j *judge) deal(sheet *record.Record) error {
	sheet.Partial = j.sent.Record.Partial || j.incomplete != nil
	hands, err := exchange(j.others, check.Deal(sheet, j.others.parts)...)
	if err == nil {
		j.replaying.Wait()
		j.replaying.Go(func() { j.checker.Replay(hands) })
	}
	return err
}

// summary is what a part has for the first one, once it has taken all its sheets.
type summary struct {
	Tally     *result.Tally
	LastSlots record.LastSlots
	Failures  []string
}

// gather gives the first part every summary. Afterwards the network is at rest.
func (j *judge) gather() error {
	if j.incomplete != nil {
		j.fail(fmt.Errorf("the chains' histories are incomplete, and were not replayed to the end: %w", j.incomplete))
	}
	j.fail(j.unread)
	own := summary{Tally: j.tally, LastSlots: j.lastSlots}
	for _, err := range j.failures {
		own.Failures = append(own.Failures, err.Error())
	}
	summaries, err := exchange(j.others, own)
	if err != nil || j.guest() {
		return err
	}
	for i, other := range summaries[1:] {
		j.tally.Merge(other.Tally)
		for chain, slot := range other.LastSlots {
			j.lastSlots.Note(chain, slot)
		}
		for _, failure := range other.Failures {
			j.fail(fmt.Errorf("part %d: %s", i+2, failure))
		}
	}
	return nil
}

// inspect adds the roots and the audit to the last sheet.
func (j *judge) inspect(ctx context.Context, roots *load.RootWatch) {
	in, last := j.ask(), j.sent.Record
	j.log("collecting roots")
	err := roots.Finish(ctx, last, j.lastSlots, in.Patience)
	if j.local != nil {
		j.fail(err)
		j.local.measureDisks()
	} else if err != nil { // Nodes of somebody else's network may be down on purpose.
		j.notes = append(j.notes, err.Error())
	}
	if len(j.failures) > 0 {
		in.Patience = failedPatience
	}
	if j.Part.Of == j.others.parts {
		j.log("auditing every chain")
		last.Audit, err = in.Audit(ctx)
		j.fail(err)
	}
}

// finish checks the last sheet. The first part gets what all have found.
func (j *judge) finish() (*check.Report, error) {
	if err := j.deal(j.sent.Record); err != nil {
		return nil, err
	}
	j.checker.Add(j.sent.Record)
	j.replaying.Wait()
	reports, err := exchange(j.others, j.checker.Finish())
	if err != nil || j.guest() {
		return nil, err
	}
	for _, other := range reports[1:] {
		reports[0].Merge(other)
	}
	return reports[0], nil
}
