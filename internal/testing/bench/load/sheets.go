package load

import (
	"context"
	"math"
	"sync"
	"time"

	"harborline.example/harborline/internal/testing/bench/record"
)

// Sheets says how a load's record is cut.
type Sheets struct {
	Rows int // the submissions of each sheet
	// Kept is how many further sheets are sent before one is checked. A run with fewer is checked after the load,
	// so that checking takes no core from the nodes.
	Kept int
}

// DefaultSheets keeps 6.5 million submissions, in about 2.4 GB. That is over four minutes of the peak.
var DefaultSheets = Sheets{Rows: 1 << 18, Kept: 24}

// sheet takes its memory when its first row is prepared.
type sheet struct {
	*record.Record
	made sync.Once
	open sync.WaitGroup // counts the rows that are still to be sent, and the attempts that have not ended
}

// SheetCount is the same for all parts of a workload.
func (l *Load) SheetCount() int { return len(l.sheets) }

func (l *Load) readsPerSheet() int { return int(math.Ceil(float64(l.cut.Rows) * l.reads)) }

func (l *Load) sheet(i int) *sheet {
	s := &l.sheets[i]
	s.made.Do(func() {
		share := func(total, each int) int { return min(max(total-i*each, 0), each) }
		s.Record = &record.Record{
			Network: l.Record.Network, Until: l.sheetBegins(i + 1),
			Submissions: make([]record.Submission, share(l.Submissions, l.cut.Rows)),
			Reads:       make([]record.Read, share(l.Reads, l.readsPerSheet())),
		}
		s.open.Add(len(s.Submissions) + len(s.Reads))
	})
	return s
}

// sheetBegins is when a sheet's first row is due, or Never.
func (l *Load) sheetBegins(i int) record.Time {
	at := record.Never
	if row := i * l.cut.Rows; row < l.Submissions {
		at = l.submissionDue(row)
	}
	if row := i * l.readsPerSheet(); row < l.Reads {
		at = min(at, l.readDue(row))
	}
	return at
}

func (l *Load) submissionSheet(row int) *sheet { return l.sheet(row / l.cut.Rows) }
func (l *Load) readSheet(row int) *sheet       { return l.sheet(row / l.readsPerSheet()) }

func (l *Load) submission(row int) *record.Submission {
	return &l.submissionSheet(row).Submissions[row%l.cut.Rows]
}

// Take waits until a sheet is to be checked and nothing writes to it any more. The load then forgets it.
func (l *Load) Take(ctx context.Context, i int, start time.Time) (*record.Record, error) {
	s, settled := l.sheet(i), make(chan struct{})
	if at := l.sheetBegins(i + 1 + l.cut.Kept); at != record.Never {
		defer time.AfterFunc(time.Until(start.Add(at)), func() {
			s.open.Wait()
			close(settled)
		}).Stop()
	}
	select {
	case <-settled:
	case <-l.drained:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	taken := s.Record
	s.Record = nil
	return taken, nil
}

// outwait returns once a submission that was given up can no longer be on its way. A fault may hold it until it
// expires, or until the load has drained.
func (l *Load) outwait(s *record.Submission) {
	last, params := s.Expiry.Std(), l.Record.Network.Params
	select {
	case <-time.After(time.Until(last)):
	case <-l.drained:
		last = l.drainedAt
	}
	time.Sleep(time.Until(last.Add(time.Duration(params.Deadline) * params.SlotInterval())))
}

// begin counts something that will write to a sheet, until end is called.
func (l *Load) begin(s *sheet) {
	l.pending.Add(1)
	s.open.Add(1)
}

func (l *Load) end(s *sheet) {
	s.open.Done()
	l.pending.Done()
}
