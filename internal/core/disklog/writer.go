package disklog

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/core/node"
)

const (
	// RetryFullEvery is how often a full disk is tried again.
	RetryFullEvery = 250 * time.Millisecond
	// StallAfter is how long a write may take before the disk counts as hung.
	StallAfter = 5 * time.Second
	// maxGroupBytes ends a group, and so bounds how long one sync keeps the next waiting.
	maxGroupBytes = 8 << 20
)

// Writer is the part of a core that appends to a log. A turn's records leave as one group, and while that is being
// written and synced, the next gathers. Callbacks are events, run in the order of the calls, and each is released by
// the sync that backs it. Most groups need no thread; one that starts a segment or prepares more room takes a Work.
//
// In a shortage, such as a full disk, the records wait until it is over. Any other failure stops the node. The caller
// bounds what waits, by way of PendingBytes.
type Writer struct {
	env     node.Env
	log     *Log
	records [][]byte // not yet durable
	waiters []waiter
	bytes   int
	busy    bool
	full    bool
	paused  bool
	syncs   int
	stall   Stall
}

type waiter struct {
	durable func(Position)
	barrier func() // if set, there is no record
}

// NewWriter returns a writer, which must be the log's only one.
func NewWriter(env node.Env, log *Log) *Writer { return &Writer{env: env, log: log} }

// Append queues a record, which the caller must not change any more. durable may be nil.
func (w *Writer) Append(record []byte, durable func(at Position)) {
	w.records, w.waiters = append(w.records, record), append(w.waiters, waiter{durable: durable})
	w.bytes += len(record)
	if !w.busy && !w.paused {
		w.busy = true
		w.env.After(0, w.resume) // behind the turn's other events
	}
}

// Barrier calls durable once every earlier record is durable: at once, if none is pending.
func (w *Writer) Barrier(durable func()) {
	if len(w.waiters) == 0 {
		durable()
		return
	}
	w.waiters = append(w.waiters, waiter{barrier: durable})
}

// PendingBytes is the length of the records that are not yet durable.
func (w *Writer) PendingBytes() int { return w.bytes }

// Full reports whether the last write found the disk full.
func (w *Writer) Full() bool { return w.full }

// Stalled reports whether a group has been on its way for StallAfter, for whatever reason.
func (w *Writer) Stalled() bool { return w.stall.Stalled(w.env) }

// Syncs counts the groups that have been written.
func (w *Writer) Syncs() int { return w.syncs }

// Pause holds the next group back, or lets it go, for a caller that expects more records very soon.
func (w *Writer) Pause(paused bool) {
	w.paused = paused
	w.start()
}

func (w *Writer) start() {
	if w.busy || w.paused || len(w.records) == 0 {
		return
	}
	w.busy = true
	w.stall.Begin(w.env)
	count := 0
	for size := 0; count < len(w.records) && size < maxGroupBytes; count++ {
		size += len(w.records[count])
	}
	group := w.records[:count:count]
	started := w.log.startCommit(w.env, group, func(first Position, err error) {
		if errors.Is(err, node.ErrWouldBlock) {
			w.commitInWork(group)
		} else {
			w.finish(first, count, err)
		}
	})
	if !started {
		w.commitInWork(group)
	}
}

func (w *Writer) commitInWork(group [][]byte) {
	var first Position
	var err error
	w.env.Work(func() { first, err = w.log.commit(group) }, func() { w.finish(first, len(group), err) })
}

func (w *Writer) finish(first Position, count int, err error) {
	w.full = errors.Is(err, ErrFull)
	switch {
	case IsShortage(err):
		w.env.After(RetryFullEvery, w.resume)
	case err != nil:
		w.env.Stop(err)
	default:
		w.syncs++
		w.stall.End()
		w.release(first, count)
		w.resume()
	}
}

func (w *Writer) resume() {
	w.busy = false
	w.start()
}

// release runs the callbacks of a group, and the barriers behind it. They may append.
func (w *Writer) release(at Position, count int) {
	for len(w.waiters) > 0 && (count > 0 || w.waiters[0].barrier != nil) {
		next := w.waiters[0]
		w.waiters[0], w.waiters = waiter{}, w.waiters[1:]
		if next.barrier != nil {
			next.barrier()
			continue
		}
		length := len(w.records[0])
		w.records[0], w.records = nil, w.records[1:]
		w.bytes -= length
		if next.durable != nil {
			next.durable(at)
		}
		at, count = at.Next(length), count-1
	}
}

// Stall times a write from its first try until it succeeds. The zero value has none under way.
type Stall struct{ since time.Time }

// Begin notes a try.
func (s *Stall) Begin(env node.Env) {
	if s.since.IsZero() {
		s.since = env.Now()
	}
}

// End notes that the write has succeeded.
func (s *Stall) End() { s.since = time.Time{} }

// Stalled reports whether the write has taken StallAfter.
func (s *Stall) Stalled(env node.Env) bool {
	return !s.since.IsZero() && env.Now().Sub(s.since) >= StallAfter
}
