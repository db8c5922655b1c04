// Package load sends a workload through the client library, and fills a record with what comes back.
//
// The load is open loop: each submission is due at a time that the schedule fixes, and its wait is counted from
// then, whatever held it up. Submissions are signed ahead, so that signing is not part of that wait.
package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

const (
	// maxLate is how far the generator may fall behind. What is later still is not sent, and counts as infinitely
	// slow: a backlog that is the generator's own must not spill into the next phase.
	maxLate = time.Second
	// Rows are prepared in chunks, up to prepareAhead before they are due. chunksAhead of them
	// cover that time at up to 320,000 a second.
	prepareAhead = 100 * time.Millisecond
	chunkRows    = 32
	chunksAhead  = 1024
	// A stream has a client for each clientRate a second. On a saturated machine the threads of one wait for its lock,
	// whose holder has lost its core, and at twice this rate it fell half a second behind.
	clientRate = 40_000
	maxClients = 8
	// It has a goroutine that sends for each senderRate a second, since on such a machine one gets only part of a core.
	senderRate = 30_000
	// quietSlots is how long the traffic may bring no news of a slot before a gateway is asked.
	quietSlots = 20 * time.Millisecond
)

// Part is one generator's share of a workload: every submission and read whose number is Index modulo Of.
type Part struct{ Index, Of int }

func (p Part) rows(total int) int    { return max(total-p.Index+p.Of-1, 0) / p.Of }
func (p Part) number(row int) uint64 { return uint64(row*p.Of + p.Index) }

// Load is one run of a workload.
type Load struct {
	Record             *record.Record // the last sheet, which has no rows
	Submissions, Reads int            // of this part
	MaxLate            time.Duration  // may be raised before Run

	cut       Sheets
	sheets    []sheet
	drained   chan struct{}
	drainedAt time.Time

	// Reads have their own clients. A client never reads older state than its own outcomes, which would hide a
	// gateway that serves stale reads.
	writers, readers []*client.Client

	source   *traffic.Generator
	schedule workload.Schedule
	rate     float64 // of this part in the fastest phase
	reads    float64 // for each submission
	part     Part
	start    time.Time
	// Each goroutine that sends has a lane, from this one on. It is random, since an earlier load may have had the same signers.
	firstLane uint32

	submissionArrivals, readArrivals traffic.Arrivals

	presigned []*presigned // by chunk; nil for those that are signed during the load

	pending                       sync.WaitGroup
	newest                        atomic.Uint64 // slot
	newestAt                      atomic.Int64
	sent, final, unserved, unsent atomic.Int64
}

// New prepares a load with clients of its own. Call Drain in the end.
func New(w *workload.Workload, source *traffic.Generator, network *client.Network, part Part, cut Sheets) (*Load, error) {
	l := &Load{source: source, schedule: w.Schedule(), reads: w.Traffic.ReadsPerWrite, part: part, cut: cut, drained: make(chan struct{})}
	l.MaxLate, l.firstLane = maxLate, 1+rand.Uint32N(1<<31)
	for _, phase := range w.Phases {
		l.rate = max(l.rate, phase.Rate/float64(part.Of))
	}
	err := errors.Join(connect(&l.writers, network, l.rate), connect(&l.readers, network, l.rate*l.reads))
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	count := l.schedule.Count()
	reads := int(float64(count) * l.reads)
	l.submissionArrivals, l.readArrivals = source.Arrivals(count, reads)
	l.Record, l.Submissions, l.Reads = &record.Record{Network: network}, part.rows(count), part.rows(reads)
	l.sheets = make([]sheet, (Part{Of: part.Of}.rows(count)+cut.Rows-1)/cut.Rows)
	return l, nil
}

// connect makes enough clients for a rate.
func connect(clients *[]*client.Client, network *client.Network, rate float64) error {
	for range min(1+int(rate/clientRate), maxClients) {
		c, err := client.New(network, client.Options{AllGateways: true})
		if err != nil {
			return err
		}
		*clients = append(*clients, c)
	}
	return nil
}

func (l *Load) close() (err error) {
	for _, c := range slices.Concat(l.writers, l.readers) {
		err = errors.Join(err, c.Close())
	}
	return err
}

// Progress counts the distinct submissions so far.
type Progress struct{ Sent, Final, Unserved, Waiting int64 }

// Plus adds up two loads.
func (p Progress) Plus(q Progress) Progress {
	return Progress{p.Sent + q.Sent, p.Final + q.Final, p.Unserved + q.Unserved, p.Waiting + q.Waiting}
}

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
	for _, s := range []stream{
		{l.writers, l.rate, l.Submissions, l.submissionDue, l.submissionSheet, l.prepareSubmission, &l.unsent},
		{l.readers, l.rate * l.reads, l.Reads, l.readDue, l.readSheet, l.prepareRead, new(atomic.Int64)},
	} {
		senders.Go(func() { l.pace(ctx, s) })
	}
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
	err := l.close()
	<-drained
	l.drainedAt = time.Now()
	close(l.drained)
	return err
}

// sender sends one prepared row.
type sender func(through *client.Client)

// stream is the submissions or the reads of a load, by their rows in the record.
type stream struct {
	clients []*client.Client
	rate    float64 // the highest
	rows    int
	due     func(row int) record.Time
	sheet   func(row int) *sheet
	// prepare fills in a row, and returns what sends it. That is nil if the row is late.
	prepare func(row int, due record.Time, late bool) (send sender)
	unsent  *atomic.Int64
}

// chunk is consecutive rows.
type chunk struct {
	first int
	sends []sender
	ready chan struct{} // closed once sends is filled in
}

// sendersFor is how many goroutines send a stream. They take its chunks in turn.
func sendersFor(clients []*client.Client, rate float64) int {
	return max(len(clients), 1+int(rate/senderRate))
}

// pace sends each of a stream's rows when it is due. Each goroutine sends its own in their order, which is that of its lane.
func (l *Load) pace(ctx context.Context, s stream) {
	queues, ahead := make([]chan chunk, sendersFor(s.clients, s.rate)), make(chan struct{}, chunksAhead)
	var senders sync.WaitGroup
	for turn := range queues {
		queues[turn] = make(chan chunk, chunksAhead)
		through := s.clients[turn%len(s.clients)]
		senders.Go(func() {
			for c := range queues[turn] {
				<-c.ready
				for i, send := range c.sends {
					if at := s.due(c.first + i); l.sleepUntil(ctx, at) && send != nil && l.now()-at <= l.MaxLate {
						send(through)
					} else {
						s.unsent.Add(1)
					}
					s.sheet(c.first + i).open.Done()
				}
				<-ahead
			}
		})
	}
	l.prepare(ctx, s, queues, ahead)
	senders.Wait()
}

// prepare deals chunks to the queues, each with a place in ahead, and fills them in on all cores.
func (l *Load) prepare(ctx context.Context, s stream, queues []chan chunk, ahead chan<- struct{}) {
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for first := 0; first < s.rows && l.sleepUntil(ctx, s.due(first)-prepareAhead); first += chunkRows {
		ahead <- struct{}{}
		c := chunk{first: first, sends: make([]sender, min(chunkRows, s.rows-first)), ready: make(chan struct{})}
		queues[first/chunkRows%len(queues)] <- c
		go func() {
			cores <- struct{}{}
			for i := range c.sends {
				// With the sender's own limit here, an overloaded generator would sign only what it then drops.
				at := s.due(first + i)
				c.sends[i] = s.prepare(first+i, at, l.now()-at > l.MaxLate/2)
			}
			<-cores
			close(c.ready)
		}()
	}
	for _, queue := range queues {
		close(queue)
	}
}

func (l *Load) sleepUntil(ctx context.Context, at record.Time) bool {
	return SleepUntil(ctx, l.start, at)
}

// SleepUntil waits until a time of a load, and reports whether ctx has lasted.
func SleepUntil(ctx context.Context, start time.Time, at record.Time) bool {
	const longestNap = 100 * time.Millisecond // Sleeping is cheaper than a timer that ctx could end.
	for wait := at - time.Since(start); wait > 0 && ctx.Err() == nil; wait = at - time.Since(start) {
		time.Sleep(min(wait, longestNap))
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
			// Status would have each gateway probe every node.
			if slot, err := l.writers[0].Refresh(ask, client.Via(turn%gateways)); err == nil {
				l.sawSlot(slot)
			}
		})
	}
}
