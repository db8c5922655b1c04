package standby

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A primary calls the standbys once its report has waited a quarter longer than the slowest recent one, within these
// bounds. A multiple of the mean would call them all the time on a busy machine, just when their savings count most.
// The slowest is forgotten by 1/forgetting with each report. It is learnt only after the fact, so the least wait also
// grows by stretchFactor times the slots' stretch, which shows at once that all machines are slow.
// No wait is over half of ReportAge, or the standby's share would come too late for the log.
const (
	leastReportWait, mostReportWait = 40 * time.Millisecond, 500 * time.Millisecond
	forgetting                      = 128
	stretchFactor                   = 10
)

// reportWatch is a primary's watch for the other primaries' shares, which it can see only by their reports' admission.
type reportWatch struct {
	params  wire.Params
	waiting []sentReport // oldest first
	newest  wire.Slot    // admitted
	own     wire.Slot    // the last that this replica has made
	slowest time.Duration
	stretch time.Duration // of slots
	called  time.Time     // when the standbys last were, or zero if a report has been admitted since
	heard   time.Time     // when a slice last came
}

type sentReport struct {
	slot wire.Slot
	at   time.Time
}

func (w *reportWatch) sent(slot wire.Slot, now time.Time) {
	w.own = slot
	// After a call the list would otherwise grow for as long as the chain's reports are missed.
	if w.called.IsZero() && slot > w.newest {
		w.waiting = append(w.waiting, sentReport{slot, now})
	}
}

// overtaken reports whether the log has the peers' report of a slot that is well past this replica's last.
func (w *reportWatch) overtaken(heartbeat wire.Slot) bool { return w.newest > w.own+heartbeat }

func (w *reportWatch) admitted(slot wire.Slot, now time.Time) {
	w.newest, w.called = slot, time.Time{}
	for ; len(w.waiting) > 0 && w.waiting[0].slot <= slot; w.waiting = w.waiting[1:] {
		took := min(now.Sub(w.waiting[0].at), mostReportWait)
		w.slowest = max(w.slowest-w.slowest/forgetting, took)
	}
}

// due is when to call the standbys, or zero. While the log itself stands still they could not help, so that takes a slice
// in the second half of the wait. The call is repeated, since a standby may miss it, or rest again too soon.
func (w *reportWatch) due() time.Time {
	if len(w.waiting) == 0 {
		return time.Time{}
	}
	since, age := w.waiting[0].at, time.Duration(w.params.ReportAge)*(w.params.SlotInterval()+w.stretch)
	if w.called.After(since) {
		since = w.called
	}
	wait := min(max(w.slowest*5/4, leastReportWait+stretchFactor*w.stretch), mostReportWait, age/2)
	if w.heard.Sub(since) < wait/2 {
		return time.Time{}
	}
	return since.Add(wait)
}
