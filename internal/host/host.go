// Package host runs a core in a real process: it is the thin shell that owns the clock, the sockets, the
// goroutines and the disk.
//
// An event runs under one lock, on whichever goroutine brought it, so none waits for a hand-over. That goroutine
// then releases the lock and writes the event's messages itself.
package host

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/transport"
	"harborline.example/harborline/internal/wire"
)

// maxIdleWorkers bounds the goroutines that are kept, with their grown stacks, for later Work.
const maxIdleWorkers = 32

// Host is a running node. It is its core's node.Env.
type Host struct {
	links *transport.Transport
	rand  *rand.Rand

	mu       sync.Mutex
	core     node.Core
	stopped  bool
	timers   timers
	governor *governor // nil unless Govern was called

	ended   chan struct{} // closed with stopped
	failure error
	working sync.WaitGroup
	idle    chan chan func()
}

// Start builds a core on the folder dir, and begins to deliver its messages.
func Start(cfg transport.Config, dir string, start node.Start) (*Host, error) {
	links, err := transport.New(cfg)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	h := &Host{
		links: links, rand: rand.New(rand.NewChaCha8(seed)),
		ended: make(chan struct{}), idle: make(chan chan func(), maxIdleWorkers),
	}
	if h.timers.alarm, err = newAlarm(h.ring); err != nil {
		return nil, errors.Join(err, links.Close())
	}
	h.Do(func() {
		h.core, err = start(node.Config{
			Env: h, Self: cfg.Self, Key: cfg.Key, Network: cfg.Network, Log: cfg.Log, Metrics: cfg.Metrics,
			FS: vfs.Default, Dir: dir,
			OpenStore: func(name string) (kv.Store, error) {
				return kv.OpenPebble(vfs.Default, filepath.Join(dir, name), cfg.Log)
			},
		})
		if err != nil {
			h.Stop(err)
		}
	})
	if err != nil {
		return nil, errors.Join(err, links.Close(), h.timers.alarm.close())
	}
	go links.Serve(func(from wire.NodeID, m wire.Message) { h.Do(func() { h.core.Receive(from, m) }) }, h.Teach)
	return h, nil
}

// Teach tells the node of the changes of members that did not reach it through the log.
func (h *Host) Teach(known *wire.Network) {
	h.Do(func() { node.Teach(h.core, h.links.Network, known) })
}

// Do runs an event and returns when it has run. Once the node has stopped it does nothing.
func (h *Host) Do(event func()) {
	h.mu.Lock()
	if !h.stopped {
		event()
		h.timers.arm()
		h.governor.adjust()
	}
	pending := h.links.TakePending()
	h.mu.Unlock()
	pending.Flush()
}

// Ready reports whether the core is, and its links are up.
func (h *Host) Ready() (ready bool) {
	h.Do(func() { ready = h.core.Ready() })
	return ready && h.links.Connected()
}

// Outdated reports whether a peer runs an older release. It may be called outside events.
func (h *Host) Outdated(peer wire.NodeID) bool { return h.links.Outdated(peer) }

// closePatience bounds a stop's wait for Works, since an application's query may never return.
const closePatience = 15 * time.Second

// Wait runs until ctx ends, and then closes the core; or until the core stops, and then returns its reason.
func (h *Host) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		h.Do(func() { h.Stop(nil) })
	case <-h.ended:
	}
	err := errors.Join(h.links.Close(), h.timers.alarm.close())
	if h.failure != nil {
		return h.failure
	}
	idle := make(chan struct{})
	go func() {
		h.working.Wait()
		close(idle)
	}()
	select {
	case <-idle:
	case <-time.After(closePatience):
		return errors.Join(err, errors.New("some work does not end, so the next start recovers as after a crash"))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return errors.Join(err, h.core.Close())
}

// Now implements node.Env.
func (*Host) Now() time.Time { return time.Now() }

// Rand implements node.Env.
func (h *Host) Rand() *rand.Rand { return h.rand }

// Send implements node.Env.
func (h *Host) Send(m wire.Message, to ...wire.NodeID) {
	if !h.stopped {
		h.links.Send(m, to...)
	}
}

// RoundTrip implements node.Env.
func (h *Host) RoundTrip(peer wire.NodeID) time.Duration { return h.links.RoundTrip(peer) }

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
		h.Do(done)
		h.working.Done()
	}
	select {
	case worker := <-h.idle:
		worker <- job
	default:
		go h.runWorker(job)
	}
}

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
