// Package sim hosts cores in a made-up world with a fake clock, network and disks. One goroutine runs everything
// from one seed, so the same seed gives the same run. Messages pass through their real encoding.
package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/loan"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Epoch is the time at which every world begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Conditions describe every link. They may be changed at any time.
type Conditions struct {
	Delay, Jitter time.Duration // one way: Delay, and up to Jitter more
	// The shares of messages that are dropped, delivered twice, or held back so that others overtake them.
	Loss, Duplicate, Reorder float64
}

// Harm is counts of messages, and of files whose unsynced writes a crash cost in whole or in part.
type Harm struct{ Lost, Duplicated, Reordered, Dropped, Torn int }

// World is a set of nodes and what lies between them.
type World struct {
	Network    *wire.Network
	Rand       *rand.Rand
	Conditions Conditions
	// WorkTime is the longest that a Work takes, unless its node sets its own.
	WorkTime time.Duration
	// Watch sees each message once, as it is sent. It must not change or keep it.
	Watch func(from *Node, m wire.Message)
	// Filter sees each message on its way to each receiver. It returns the message to deliver, which may be a
	// changed or another one, or nil to drop it.
	Filter func(from, to *Node, m wire.Message) wire.Message
	// Apart adds to the delay of a link for good, so that nodes measure it. Distance adds to it for a while.
	Apart    func(a, b wire.NodeID) time.Duration
	Distance func(from, to *Node) time.Duration
	// answersRollCall has each wire.AskFinalization answered with none, in place of its receivers.
	answersRollCall bool
	// Log takes the nodes' logs, if it is set before they start.
	Log io.Writer
	// Harm counts what the faults have done.
	Harm Harm

	elapsed time.Duration
	events  eventQueue
	serial  uint64
	nodes   []*Node
	seats   map[wire.NodeID][]*Node
	arrival map[link]time.Duration // of the last message on each link
	trace   hash.Hash64
}

// link is a way on which messages keep their order.
type link struct {
	from, to   *Node
	lazy, bulk bool
}

// NewWorld returns a world without nodes, with the links and disks of a healthy data centre. From then on, each buffer that is lent
// is spoilt when it is taken back.
func NewWorld(seed uint64, network *wire.Network) *World {
	loan.Spoil()
	return &World{
		Network: network, Rand: rand.New(rand.NewPCG(seed, 0)),
		Conditions: Conditions{Delay: 200 * time.Microsecond, Jitter: 300 * time.Microsecond},
		WorkTime:   time.Millisecond,
		seats:      map[wire.NodeID][]*Node{}, arrival: map[link]time.Duration{}, trace: fnv.New64a(),
	}
}

// Now is the true time.
func (w *World) Now() time.Time { return Epoch.Add(w.elapsed) }

// Elapsed is the time since Epoch.
func (w *World) Elapsed() time.Duration { return w.elapsed }

// Nodes lists the nodes in the order that they were added.
func (w *World) Nodes() []*Node { return w.nodes }

// Node returns the first node added on a seat.
func (w *World) Node(id wire.NodeID) *Node { return w.seats[id][0] }

// Trace digests every message sent so far, and its time. Two runs of one seed must give the same.
func (w *World) Trace() uint64 { return w.trace.Sum64() }

// After schedules something that belongs to no node, such as a fault or a client's action.
func (w *World) After(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{at: w.elapsed + max(d, 0), serial: w.serial, run: run})
}

// Run lets time pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done, which is asked after each event, or for limit. It returns done's answer.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.elapsed + limit; !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.elapsed = end
			return false
		}
		next := heap.Pop(&w.events).(event)
		w.elapsed = next.at
		next.run()
	}
	return true
}

// Upto draws a duration from zero to limit.
func (w *World) Upto(limit time.Duration) time.Duration {
	return time.Duration(w.Rand.Int64N(int64(limit) + 1))
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

func (w *World) send(from *Node, m wire.Message, seats []wire.NodeID, lazy bool) {
	data := wire.AppendMessage(nil, m)
	if w.Watch != nil {
		if wire.IsPrepared(m) {
			m = must(wire.DecodeMessage(data))
		}
		w.Watch(from, m)
	}
	w.trace.Write(binary.AppendVarint(nil, int64(w.elapsed)))
	w.trace.Write(data)
	for _, seat := range seats {
		if seat == from.ID {
			continue
		}
		if _, asked := m.(*wire.AskFinalization); asked && w.answersRollCall {
			w.After(0, func() { from.Deliver(seat, new(wire.Finalization)) })
			continue
		}
		for _, to := range w.seats[seat] {
			w.transmit(from, to, data, lazy)
			if w.Chance(w.Conditions.Duplicate) {
				w.Harm.Duplicated++
				w.transmit(from, to, data, lazy)
			}
		}
	}
}

func (w *World) transmit(from, to *Node, data []byte, lazy bool) {
	if len(data) > wire.MaxFrameBytes {
		panic(fmt.Sprintf("%s sent a message of %d bytes", from, len(data)))
	}
	if from.Isolated || to.Isolated || !from.knows(to) || !to.knows(from) || w.Chance(w.Conditions.Loss) {
		w.Harm.Lost++
		return
	}
	m, err := wire.DecodeMessage(slices.Clone(data))
	if err != nil {
		panic(fmt.Sprintf("%s sent a %T that does not decode: %v", from, m, err))
	}
	if w.Filter != nil {
		if m = w.Filter(from, to, m); m == nil {
			return
		}
	}
	delay := w.delay(from.ID, to.ID) + w.Upto(w.Conditions.Jitter)
	if w.Distance != nil {
		delay += w.Distance(from, to)
	}
	link := link{from, to, lazy, wire.IsBulk(m)}
	if w.Chance(w.Conditions.Reorder) {
		w.Harm.Reordered++
		delay += w.Upto(20 * time.Millisecond)
	} else {
		w.arrival[link] = max(w.arrival[link], w.elapsed+delay)
		delay = w.arrival[link] - w.elapsed
	}
	era := from.era()
	w.After(delay, func() {
		w.receive(link, len(data), func() {
			if to.era() == era { // links name the era
				to.arrive(from.ID, m, lazy || node.PairingOf(to.ID, from.ID).AlwaysLazy)
			}
		})
	})
}

func (w *World) delay(from, to wire.NodeID) time.Duration {
	if w.Apart == nil {
		return w.Conditions.Delay
	}
	return w.Conditions.Delay + w.Apart(from, to)
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].serial < q[j].serial)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1], *q = event{}, (*q)[:len(*q)-1] // so that its message can go
	return last
}
