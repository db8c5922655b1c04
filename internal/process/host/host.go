// Package host runs a core in a real process: it is the thin shell that owns the clock, the sockets, the
// goroutines and the disk.
//
// A node works in turns (turn.go). Each takes all the messages, timers and finished work that are ready, runs their
// handlers, calls the core's EndTurn, and writes once to each peer. Waking a process costs as much as four messages
// do, so the host is built to wake as seldom as it can.
package host

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxIdleWorkers bounds the goroutines that are kept, with their grown stacks, for later Work.
const maxIdleWorkers = 32

// Host is a running node. It is its core's node.Env.
type Host struct {
	refusedEra sig.Hash // the last that the core has stayed out of

	cfg         transport.Config
	links       links
	rand        *rand.Rand
	alarm       *alarm
	turns, busy prometheus.Counter
	queue       queue

	// turning is held during each turn, and guards the links and these fields.
	turning  sync.Mutex
	core     node.Core
	stopped  bool
	timers   timing.Queue // they share the alarm, which is set when a turn ends, so one that is cancelled wakes nobody
	clocks   clocks
	disk     disk
	governor *governor // nil unless Govern was called
	spare    []func()
	inlined  time.Duration // the cost of this turn's inline work
	polled   time.Time
	alarmAt  time.Time

	ended   chan struct{} // closed with stopped
	failure error
	working sync.WaitGroup
	idle    chan chan func()
	delayed atomic.Int64 // see computeDelay

	closing  sync.Once
	closeErr error
}

// Start builds a core on the folder dir, and begins to deliver its messages.
func Start(cfg transport.Config, dir string, start node.Start) (*Host, error) {
	return startWith(cfg, dir, start, func(h *Host) (links, error) { return transport.New(cfg, h) })
}

func startWith(cfg transport.Config, dir string, start node.Start, link func(*Host) (links, error)) (*Host, error) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	h := &Host{
		cfg: cfg, rand: rand.New(rand.NewChaCha8(seed)), ended: make(chan struct{}), idle: make(chan chan func(), maxIdleWorkers),
		turns: metric.Of(cfg.Metrics, "host").Counter("turns", "Turns of the node's loop."),
		busy:  metric.Of(cfg.Metrics, "host").Counter("busy_seconds", "Time in turns. A node is full when that is all its time."),
	}
	var err error
	if h.links, err = link(h); err != nil {
		return nil, err
	}
	if h.alarm, err = newAlarm(); err != nil {
		return nil, errors.Join(err, h.links.Close())
	}
	h.Do(func() {
		h.core, err = start(node.Config{
			Env: h, Self: cfg.Self, Key: cfg.Key, Network: cfg.Network, Log: cfg.Log, Metrics: cfg.Metrics,
			FS: disks, Dir: dir, Crowded: cputime.Crowded, Spare: cputime.Spare, Slack: cputime.Slack,
		})
		if err != nil {
			h.Stop(err)
			return
		}
		h.alarm.start(h.Wake)
		h.links.Start()
	})
	if err != nil {
		return nil, errors.Join(err, h.closeSockets())
	}
	return h, nil
}

// closeSockets is called once the node has stopped, after which no turn touches them.
func (h *Host) closeSockets() error {
	h.awaitTurn()
	return errors.Join(h.links.Close(), h.alarm.close(), h.disk.closeIfIdle())
}

// Receive implements transport.Loop.
func (h *Host) Receive(from wire.NodeID, m wire.Message) {
	if !h.stopped {
		h.core.Receive(from, m)
	}
}

// ReceiveFor implements transport.SharedLoop.
func (h *Host) ReceiveFor(chain wire.ChainID, from wire.NodeID, m wire.Message, bytes int, lazy bool) {
	if !h.stopped {
		h.core.(node.SharedCore).ReceiveFor(chain, from, m, bytes, lazy)
	}
}

// Teach tells the node of the changes of members that did not reach it through the log.
func (h *Host) Teach(known *wire.Network) {
	h.Do(func() {
		if err := node.Teach(h.core, h.cfg.Network, known); errors.Is(err, wire.ErrNewEra) {
			h.Stop(err)
		} else if era := known.Era(); err != nil && era != h.refusedEra {
			h.refusedEra = era
			h.cfg.Log.Error("this node stays out of a new era", "era", era, "error", err)
		}
	})
}

// Respond implements transport.Loop.
func (h *Host) Respond(question wire.Message, answer func(wire.Message)) {
	h.Do(func() { node.Respond(h.core, h.cfg.Network, question, answer) })
}

// Ready reports whether the core is, and its links are up.
func (h *Host) Ready() (ready bool) {
	h.Do(func() { ready = h.core.Ready() && h.links.Connected() })
	return ready
}

// Connected reports whether each link has been dialled once.
func (h *Host) Connected() (connected bool) {
	h.Do(func() { connected = h.links.Connected() })
	return connected
}

// Outdated reports whether a peer runs an older release. It may be called outside events.
func (h *Host) Outdated(peer wire.NodeID) bool { return h.links.Outdated(peer) }

// closePatience bounds a stop's wait for Works and writes, since an application's query may never return, and a disk may hang.
const closePatience = 15 * time.Second

// ErrWorkHangs says that the core was not closed, so its files may still be in use until the process ends.
var ErrWorkHangs = errors.New("some work does not end, so the next start recovers as after a crash")

// Wait runs until ctx ends, and then closes the core; or until the core stops, and then returns its reason.
func (h *Host) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		h.settle()
	case <-h.ended:
	}
	err := h.closeSockets()
	if h.failure != nil {
		return h.failure
	}
	return errors.Join(err, h.Close())
}

// settle stops the node once its core has saved its work.
func (h *Host) settle() {
	h.Do(func() { node.Settle(h.core, func() { h.Stop(nil) }) })
	select {
	case <-h.ended:
	case <-time.After(closePatience):
		h.Do(func() { h.Stop(ErrWorkHangs) })
	}
}

// Close lets the Works end, and closes the core, unless Wait has done so. After Wait has returned a core's reason, the process
// must either exit or call Close, before it opens the same files again.
func (h *Host) Close() error {
	h.closing.Do(func() { h.closeErr = h.closeCore() })
	return h.closeErr
}

func (h *Host) closeCore() error {
	idle := make(chan error, 1)
	go func() {
		h.working.Wait()
		idle <- h.disk.close()
	}()
	select {
	case err := <-idle:
		return errors.Join(err, h.core.Close())
	case <-time.After(closePatience):
		return ErrWorkHangs
	}
}

// Now implements node.Env.
func (*Host) Now() time.Time { return time.Now() }

// Rand implements node.Env.
func (h *Host) Rand() *rand.Rand { return h.rand }

// Send implements node.Env.
func (h *Host) Send(m wire.Message, to ...wire.NodeID) {
	if wire.IsBulk(m) {
		h.send(transport.Bulk, m, to)
	} else {
		h.send(transport.Prompt, m, to)
	}
}

// SendLazy implements node.Env.
func (h *Host) SendLazy(m wire.Message, to ...wire.NodeID) { h.send(transport.Lazy, m, to) }

func (h *Host) send(class transport.Class, m wire.Message, to []wire.NodeID) {
	if !h.stopped {
		h.links.Send(class, m, to...)
	}
}

// SendParcel implements node.SharedEnv.
func (h *Host) SendParcel(p node.Parcel, to ...wire.NodeID) {
	class := transport.Prompt
	if p.Lazy {
		class = transport.Lazy
	} else if p.Bulk {
		class = transport.Bulk
	}
	if !h.stopped {
		h.links.SendEncoded(class, p.Chain, p.Message, to...)
	}
}

// After implements node.Env.
func (h *Host) After(d time.Duration, event func()) node.Timer {
	return h.timers.Add(time.Now().Add(d), event)
}

// RoundTrip implements node.Env.
func (h *Host) RoundTrip(peer wire.NodeID) time.Duration { return h.links.RoundTrip(peer) }

// Congested implements node.Env.
func (h *Host) Congested(peer wire.NodeID) bool { return h.links.Congested(peer, time.Now()) }

// ZoneOf implements node.Env.
func (h *Host) ZoneOf(peer wire.NodeID) string { return h.links.ZoneOf(peer) }

// Stop implements node.Env.
func (h *Host) Stop(err error) {
	if !h.stopped {
		h.stopped, h.failure = true, err
		close(h.ended)
	}
}

// Work implements node.Env.
func (h *Host) Work(work, done func()) {
	if h.stopped {
		return
	}
	h.working.Add(1)
	job := func() {
		work()
		h.serve(done)
		h.working.Done()
	}
	select {
	case worker := <-h.idle:
		worker <- job
	default:
		go h.runWorker(job)
	}
}

// LongWork implements node.Env.
func (h *Host) LongWork(work, done func()) { h.Work(h.governor.beside(work), done) }

func (h *Host) runWorker(job func()) {
	for jobs := make(chan func(), 1); ; {
		job()
		select {
		case h.idle <- jobs:
		default:
			return
		}
		select {
		case job = <-jobs:
		case <-h.ended:
			if len(jobs) == 0 {
				return
			}
			job = <-jobs
		}
	}
}
