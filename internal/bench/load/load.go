// Package load sends a workload through the client library, and fills a record with what comes back.
//
// The load is open loop: each submission is due at a time that the schedule fixes, and its wait is counted from
// then, whatever held it up. Submissions are signed a little ahead, so that signing is not part of that wait.
package load

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/traffic"
	"harborline.example/harborline/internal/bench/workload"
)

const (
	// maxLate is how far the generator may fall behind. What is later still is not sent, and counts as infinitely
	// slow: a backlog that is the generator's own must not spill into the next phase.
	maxLate = time.Second
	// claim is how many consecutive operations a sender prepares at once.
	claim = 8
	// quietSlots is how long the traffic may bring no news of a slot before a gateway is asked.
	quietSlots = 20 * time.Millisecond
)

// Part is one generator's share of a workload: every submission and read whose number is Index modulo Of.
type Part struct{ Index, Of int }

func (p Part) rows(total int) int    { return max(total-p.Index+p.Of-1, 0) / p.Of }
func (p Part) number(row int) uint64 { return uint64(row*p.Of + p.Index) }

// Load is one run of a workload.
type Load struct {
	Record *record.Record

	client   *client.Client
	source   *traffic.Generator
	schedule workload.Schedule
	reads    float64 // for each submission
	part     Part
	start    time.Time

	pending                       sync.WaitGroup
	newest                        atomic.Uint64 // slot
	newestAt                      atomic.Int64
	sent, final, unserved, unsent atomic.Int64
}

// New prepares a load with a client of its own.
func New(w *workload.Workload, source *traffic.Generator, network *client.Network, part Part) (*Load, error) {
	c, err := client.New(network, client.Options{})
	if err != nil {
		return nil, err
	}
	l := &Load{client: c, source: source, schedule: w.Schedule(), reads: w.Traffic.ReadsPerWrite, part: part}
	count := l.schedule.Count()
	l.Record = &record.Record{
		Network:     network,
		Submissions: make([]record.Submission, part.rows(count)),
		Reads:       make([]record.Read, part.rows(int(float64(count)*l.reads))),
	}
	return l, nil
}

// Progress counts the distinct submissions so far.
type Progress struct{ Sent, Final, Unserved, Waiting int64 }

// Progress may be called at any time.
func (l *Load) Progress() Progress {
	final, unserved, sent := l.final.Load(), l.unserved.Load(), l.sent.Load()
	return Progress{Sent: sent, Final: final, Unserved: unserved + l.unsent.Load(), Waiting: sent - final - unserved}
}

func (l *Load) now() record.Time { return time.Since(l.start) }

// Run returns when the last phase is over, or ctx ends. start may lie ahead.
func (l *Load) Run(ctx context.Context, start time.Time) {
	l.start = start
	ctx, stop := context.WithCancel(ctx)
	var watcher, senders sync.WaitGroup
	watcher.Go(func() { l.watchSlots(ctx) })
	senders.Go(func() { l.pace(ctx, len(l.Record.Submissions), l.prepareSubmission) })
	senders.Go(func() { l.pace(ctx, len(l.Record.Reads), l.prepareRead) })
	senders.Wait()
	l.sleepUntil(ctx, l.schedule[len(l.schedule)-1].Until)
	stop()
	watcher.Wait()
}

// Drain waits for the answers that are still to come, and gives up those that take longer than patience.
// After it, nothing writes to the record.
func (l *Load) Drain(ctx context.Context, patience time.Duration) error {
	drained := make(chan struct{})
	go func() {
		l.pending.Wait()
		close(drained)
	}()
	select {
	case <-drained:
	case <-ctx.Done():
	case <-time.After(patience):
	}
	err := l.client.Close()
	<-drained
	return err
}

// operation is a submission or a read that is ready to go. send is nil if it was too late.
type operation struct {
	due  record.Time
	send func()
}

// pace prepares rows on all cores, and sends each when it is due.
func (l *Load) pace(ctx context.Context, rows int, prepare func(row int) operation) {
	var next atomic.Int64
	var senders sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		senders.Go(func() {
			ready := make([]operation, 0, claim)
			for end := int(next.Add(claim)); end-claim < rows; end = int(next.Add(claim)) {
				ready = ready[:0]
				for row := end - claim; row < min(end, rows); row++ {
					ready = append(ready, prepare(row))
				}
				for _, op := range ready {
					if !l.sleepUntil(ctx, op.due) {
						return
					}
					if op.send != nil {
						op.send()
					}
				}
			}
		})
	}
	senders.Wait()
}

func (l *Load) sleepUntil(ctx context.Context, at record.Time) bool {
	const longestNap = 100 * time.Millisecond // Sleeping is cheaper than a timer that ctx could end.
	for wait := at - l.now(); wait > 0; wait = at - l.now() {
		if time.Sleep(min(wait, longestNap)); wait > longestNap && ctx.Err() != nil {
			break
		}
	}
	return ctx.Err() == nil
}

// sawSlot notes that a slot is final.
func (l *Load) sawSlot(slot client.Slot) {
	for newest := l.newest.Load(); uint64(slot) > newest; newest = l.newest.Load() {
		if l.newest.CompareAndSwap(newest, uint64(slot)) {
			now := l.now()
			l.newestAt.Store(int64(now))
			l.Record.NewSlots.Add(now)
		}
	}
}

// watchSlots keeps a gap in the traffic from passing for a gap in the log.
func (l *Load) watchSlots(ctx context.Context) {
	gateways := l.Record.Network.Gateways().Size()
	for turn := 0; l.sleepUntil(ctx, max(l.now()+quietSlots, 0)); turn++ {
		if l.now()-time.Duration(l.newestAt.Load()) < quietSlots {
			continue
		}
		l.pending.Go(func() {
			ask, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if status, err := l.client.Status(ask, client.Via(turn%gateways)); err == nil {
				l.sawSlot(status.Slot)
			}
		})
	}
}
