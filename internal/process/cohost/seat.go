package cohost

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxWaitingBytes bounds the messages that wait for a seat's turn. Later ones are dropped, as on a link that is full. Each
	// counts messageOverhead besides its bytes.
	maxWaitingBytes, messageOverhead = 48 << 20, 256
	// inlineBudget is how much of a seat's Compute runs within one of its turns.
	inlineBudget = 500 * time.Microsecond
	// keptBytes is the largest buffer that a seat keeps for its messages, since there may be hundreds of seats.
	keptBytes = 64 << 10
	// lookEvery is how often a busy seat tells the loop how it is.
	lookEvery = 100 * time.Millisecond
)

// lazyDelay leaves half of a lazy message's time to the links.
var lazyDelay = node.LazyDelay(wire.RoleExecutor) / 2

// seat is one chain's executor, and the node.Env and node.Commons of its core.
type seat struct {
	of                  *Core
	self                wire.NodeID
	ended               func(error)
	earlierNote         []byte
	earlierFinalization *wire.Decision
	strays              []node.Queries // that its earlier lives had left running when it started

	// These are the loop's.
	waiting      []event
	waitingBytes int
	timer        *timing.Timer
	woken        bool      // something waits that is not lazy
	lazyBy       time.Time // when the rest is due, or zero
	away         bool      // with a worker, or waiting for its signature
	leftAt       time.Time
	works        int // but for queries
	closing      bool
	asked        bool // by a stranger, and it has yet to answer
	known        condition

	// The rest is the worker's while the seat is away, and otherwise the loop's.
	core     node.Core
	network  *wire.Network // its own, so that it learns nothing in the middle of a turn
	rand     *rand.Rand
	trips    seatTrips
	events   []event
	timers   timing.Queue
	inline   []event
	inlined  time.Duration
	deadline time.Time
	stopped  bool
	reason   error
	seen     condition
	seenAt   time.Time

	encoded []byte
	parcels []parcel
	to      []wire.NodeID
	starts  []func() // of Works and writes
	requests
}

// event is a message, or else a function.
type event struct {
	run     func()
	from    wire.NodeID
	message wire.Message
}

// parcel is a recorded message. Its bytes and receivers begin where those of the one before it end.
type parcel struct {
	end, endOfTo int
	lazy, bulk   bool
}

// condition is what others may ask of a seat while it is away.
type condition struct {
	ready, loading, settled bool
	log, work               *wire.LogState // the answers to an AskLogState without a slot, and with any
}

func (s *seat) look() (c condition) {
	c.loading, c.settled = s.core == nil || node.Loading(s.core), s.seen.settled
	if s.core != nil {
		c.ready = s.core.Ready()
		node.Respond(s.core, s.network, new(wire.AskLogState), func(m wire.Message) { c.log, _ = m.(*wire.LogState) })
		node.Respond(s.core, s.network, &wire.AskLogState{Slot: 1}, func(m wire.Message) { c.work, _ = m.(*wire.LogState) })
	}
	return c
}

func (s *seat) post(run func()) {
	s.waiting = append(s.waiting, event{run: run})
	s.wake()
}

func (s *seat) wake() {
	if !s.woken {
		if s.woken = true; !s.away {
			s.of.schedule(s)
		}
	}
}

func (s *seat) cancelTimer() {
	if s.timer != nil {
		s.timer.Cancel()
		s.timer = nil
	}
}

// comeBack follows a turn, once all that it has asked for is carried out.
func (s *seat) comeBack() {
	s.away = false
	s.of.schedule(s)
}

// deliver reports whether there was room.
func (s *seat) deliver(from wire.NodeID, m wire.Message, bytes int, lazy bool) bool {
	if s.waitingBytes >= maxWaitingBytes {
		return false
	}
	if s.closing {
		return true
	}
	s.waiting, s.waitingBytes = append(s.waiting, event{from: from, message: m}), s.waitingBytes+bytes+messageOverhead
	if !lazy || s.waitingBytes > maxWaitingBytes/2 {
		s.wake()
	} else if !s.woken && s.lazyBy.IsZero() {
		if s.lazyBy = s.Now().Add(lazyDelay); !s.away {
			s.of.schedule(s)
		}
	}
	return true
}

// leave readies the seat for a worker.
func (s *seat) leave(now time.Time) {
	s.away, s.leftAt, s.woken, s.lazyBy = true, now, false, time.Time{}
	s.events, s.waiting, s.waitingBytes = s.waiting, s.events, 0
	s.cancelTimer()
	s.network.Adopt(s.of.cfg.Network)
}

// turn runs on a worker. It takes the core through as many turns as its inline work needs, but none after a signature is asked for.
func (s *seat) turn() {
	defer s.survive()
	s.inlined = 0
	for {
		s.runEvents()
		now := s.Now()
		if s.timers.RunDue(now, &s.stopped); s.stopped {
			return
		}
		s.deadline = timing.Earliest(s.core.EndTurn(), s.timers.Next())
		if s.events, s.inline = s.inline, s.events; len(s.events) > 0 && !s.awaitsSignature() {
			continue
		}
		if s.events, s.inline = s.inline, s.events; len(s.inline) > 0 {
			s.deadline = now
		}
		if now.Sub(s.seenAt).Abs() >= lookEvery && !s.stopped {
			s.seen, s.seenAt = s.look(), now
		}
		return
	}
}

func (s *seat) runEvents() {
	for i := 0; i < len(s.events) && !s.stopped; i++ {
		if e := &s.events[i]; e.run != nil {
			e.run()
		} else {
			s.core.Receive(e.from, e.message)
		}
	}
	clear(s.events)
	s.events = s.events[:0]
}

// survive is deferred. It keeps a panic to the seat, whose state is then not saved.
func (s *seat) survive() {
	if cause := recover(); cause != nil {
		s.Stop(panicked(cause))
	}
}

func panicked(cause any) error { return fmt.Errorf("panic: %v\n%s", cause, debug.Stack()) }

// close belongs in a Work.
func (s *seat) close() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = panicked(cause)
		}
	}()
	core := s.core
	if s.core = nil; core == nil {
		return nil
	}
	if abortable, ok := core.(node.Abortable); ok && s.stopped {
		abortable.Abort(s.reason)
	}
	return core.Close()
}

// carryOut sends and starts what has been recorded.
func (s *seat) carryOut() {
	var start, startOfTo int
	for _, p := range s.parcels {
		s.of.env.SendParcel(node.Parcel{Chain: s.self.Chain, Message: s.encoded[start:p.end], Lazy: p.lazy, Bulk: p.bulk},
			s.to[startOfTo:p.endOfTo]...)
		start, startOfTo = p.end, p.endOfTo
	}
	if s.encoded, s.parcels, s.to = s.encoded[:0], s.parcels[:0], s.to[:0]; cap(s.encoded) > keptBytes {
		s.encoded = nil
	}
	for _, start := range s.starts {
		start()
	}
	clear(s.starts)
	s.starts, s.known = s.starts[:0], s.seen
}

// finished is the loop's event at the end of one of the seat's Works or writes.
func (s *seat) finished(done func()) {
	if s.works--; s.closing {
		s.of.end(s, s.reason)
	} else {
		s.post(done)
	}
}

func (s *seat) Now() time.Time   { return s.of.env.Now() }
func (s *seat) Rand() *rand.Rand { return s.rand }

// Clocks has no uptime, for which no executor asks.
func (s *seat) Clocks() node.Clocks { return node.Clocks{Wall: s.Now()} }

func (s *seat) RoundTrip(peer wire.NodeID) time.Duration { return s.trips.to(peer) }

// Congested and ZoneOf are for gateways and storage nodes.
func (*seat) Congested(wire.NodeID) bool { return false }
func (*seat) ZoneOf(wire.NodeID) string  { return "" }

func (s *seat) Send(m wire.Message, to ...wire.NodeID)     { s.record(m, to, false) }
func (s *seat) SendLazy(m wire.Message, to ...wire.NodeID) { s.record(m, to, true) }

func (s *seat) record(m wire.Message, to []wire.NodeID, lazy bool) {
	s.encoded, s.to = wire.AppendMessage(s.encoded, m), append(s.to, to...)
	s.parcels = append(s.parcels, parcel{len(s.encoded), len(s.to), lazy, wire.IsBulk(m)})
}

func (s *seat) After(d time.Duration, event func()) node.Timer {
	return s.timers.Add(s.Now().Add(d), event)
}

func (s *seat) Work(work, done func())     { s.startWork(node.Env.Work, work, done) }
func (s *seat) LongWork(work, done func()) { s.startWork(node.Env.LongWork, work, done) }

func (s *seat) startWork(start func(env node.Env, work, done func()), work, done func()) {
	s.starts = append(s.starts, func() {
		s.works++
		start(s.of.env, func() { done = s.contain(work, done) }, func() { s.finished(done) })
	})
}

// contain runs a Work, and returns the event that follows it. After a panic that stops the seat.
func (s *seat) contain(work, done func()) (then func()) {
	defer func() {
		if cause := recover(); cause != nil {
			err := panicked(cause)
			then = func() { s.Stop(err) }
		}
	}()
	work()
	return done
}

// Compute never uses the node's, which might run the chain's code on the loop.
func (s *seat) Compute(cost time.Duration, work, done func()) {
	if s.inlined+cost > inlineBudget {
		s.Work(work, done)
		return
	}
	s.inlined += max(cost, time.Microsecond)
	s.inline = append(s.inline, event{run: work}, event{run: done})
}

func (s *seat) WriteDirect(file vfs.File, data []byte, offset int64, done func(error)) {
	s.starts = append(s.starts, func() {
		s.works++
		s.of.env.WriteDirect(file, data, offset, func(err error) { s.finished(func() { done(err) }) })
	})
}

func (s *seat) Stop(err error) {
	if !s.stopped {
		s.stopped, s.reason = true, err
	}
}
