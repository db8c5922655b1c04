// Package cohost is the core of a shared executor: it runs the unchanged executor cores of many chains in one node.
//
// The node's loop runs none of a chain's code. It queues each seat's events, and workers take the seats through their turns in a
// round. What a turn sends or starts is only recorded, and the loop carries it out afterwards. So a chain that is slow, loops or
// panics holds up one worker, and the round goes on without it.
//
// When a round ends, its statements get one signature, and its notes one write (commons.go).
package cohost

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Guest is one chain's executor. Its Start is given the node's Config, with the seat's own Env, Self, Network and Commons.
type Guest struct {
	Chain wire.ChainID
	Start node.Start
	// Ended is an event, which tells why the seat has stopped. Its files are closed by then, and it may be added again.
	Ended func(reason error)
}

// Core is a node.SharedCore.
type Core struct {
	cfg     node.Config
	env     node.SharedEnv
	seats   []*seat // by chain
	byChain map[wire.ChainID]*seat
	changes uint32       // of the registry when the seats were last held to it
	woken   []*seat      // may have something to do
	timers  timing.Queue // that wake seats
	began   time.Time
	rounds  rounds
	coming  coming
	commons commons
	trips   trips
	absent  absent
	queries map[wire.ChainID][]node.Queries // that are running. They may outlast their seat
	// stopping is set by Settle. settled is nil once it is called.
	stopping bool
	settled  func()

	dropped prometheus.Counter
}

// New returns a core without seats. cfg.Env must be a node.SharedEnv.
func New(cfg node.Config) (*Core, error) {
	family := metric.Of(cfg.Metrics, "shared")
	c := &Core{
		cfg: cfg, env: cfg.Env.(node.SharedEnv), byChain: map[wire.ChainID]*seat{}, began: cfg.Now(),
		queries: map[wire.ChainID][]node.Queries{},
		dropped: family.Counter("dropped_messages", "Messages for a chain that had too many waiting."),
	}
	c.rounds.init(cfg.Env, family)
	return c, c.commons.open(cfg, family)
}

// Add starts the node's seat in a chain, unless it runs already or the registry has none. It reports whether it does.
func (c *Core) Add(g Guest) bool {
	network := c.cfg.Network.Clone()
	self, seated := network.SeatIn(g.Chain, c.cfg.Key.Public())
	if !seated || c.stopping || c.byChain[g.Chain] != nil {
		return false
	}
	random := c.cfg.Rand()
	s := &seat{
		of: c, self: self, ended: g.Ended, network: network, earlierNote: c.commons.notes.Of(g.Chain),
		earlierFinalization: c.commons.notes.Finalization(),
		known:               condition{loading: true}, rand: rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
		strays: slices.Clone(c.queries[g.Chain]),
	}
	cfg := c.cfg
	cfg.Env, cfg.Commons, cfg.Self, cfg.Network = s, s, self, network
	s.post(func() {
		var err error
		if s.core, err = g.Start(cfg); err != nil {
			s.core = nil
			s.Stop(err)
		}
	})
	at, _ := slices.BinarySearchFunc(c.seats, g.Chain, func(s *seat, chain wire.ChainID) int { return cmp.Compare(s.self.Chain, chain) })
	c.seats, c.byChain[g.Chain] = slices.Insert(c.seats, at, s), s
	return true
}

// Receive implements node.Core.
func (*Core) Receive(wire.NodeID, wire.Message) {}

// ReceiveFor implements node.SharedCore.
func (c *Core) ReceiveFor(chain wire.ChainID, from wire.NodeID, m wire.Message, bytes int, lazy bool) {
	joined, ok := m.(*wire.ProvenSlices)
	if !ok || from.Role != wire.RoleSequencer {
		c.deliver(chain, from, m, bytes, lazy)
		return
	}
	for i := range joined.Parts {
		if slice, err := joined.Open(&joined.Parts[i]); err == nil {
			c.deliver(slice.Topic, from, slice, bytes+decodedPerByte*len(joined.Parts[i].Slice), lazy)
		}
	}
}

// decodedPerByte bounds the memory that a slice takes for each byte of its encoding.
const decodedPerByte = 6

func (c *Core) deliver(chain wire.ChainID, from wire.NodeID, m wire.Message, bytes int, lazy bool) {
	s := c.byChain[chain]
	if s == nil {
		return
	}
	if !s.deliver(from, m, bytes, lazy) {
		c.dropped.Inc()
	}
	switch m := m.(type) {
	case *wire.Push:
		if !c.cfg.Network.Executors(chain).Standby(s.self.Index) {
			c.coming.pushed(s, m, lazy)
		}
	case *wire.ProvenSlice:
		if !lazy && len(m.Slice.Batches) > 0 {
			c.rounds.expect(c.coming.ordered())
		}
	}
}

// EndTurn implements node.Core.
func (c *Core) EndTurn() time.Time {
	now := c.cfg.Now()
	finished, roundEnded := c.rounds.collect(now)
	for _, s := range finished {
		c.takeBack(s)
	}
	if roundEnded {
		c.commons.serve()
	}
	c.dismissReplaced()
	if settled := c.settled; settled != nil && !slices.ContainsFunc(c.seats, func(s *seat) bool { return !s.closing && !s.known.settled }) {
		c.settled = nil
		settled()
		return time.Time{}
	}
	c.timers.RunDue(now, new(bool))
	for _, s := range c.woken {
		if !s.away && !s.closing {
			c.trips.refresh(&c.cfg, s, now)
			s.leave(now)
			c.rounds.add(s)
		}
	}
	c.woken = emptied(c.woken)
	return timing.Earliest(c.timers.Next(), c.rounds.start(now))
}

// A deadline that is over farOff away is put off to a multiple of slack, so that the slow timers of idle chains wake the process together.
const farOff, slack = 500 * time.Millisecond, 50 * time.Millisecond

// schedule sees to the next turn of a seat that is not away.
func (c *Core) schedule(s *seat) {
	if s.woken {
		c.woken = append(c.woken, s)
		return
	}
	at := s.deadline
	if at.Sub(s.leftAt) > farOff {
		at = at.Add(slack - at.Sub(c.began)%slack)
	}
	s.cancelTimer()
	if at = timing.Earliest(at, s.lazyBy); !at.IsZero() {
		s.timer = c.timers.Add(at, s.wake)
	}
}

// takeBack carries out what a seat's turn has recorded.
func (c *Core) takeBack(s *seat) {
	if s.network.Era() == c.cfg.Network.Era() {
		c.cfg.Network.Adopt(s.network)
	}
	if s.stopped {
		s.away = false
		c.end(s, s.reason)
		return
	}
	if s.carryOut(); !c.commons.take(s) {
		s.comeBack()
	}
}

// dismissReplaced waits for a seat that is away, which most likely stops by itself.
func (c *Core) dismissReplaced() {
	changes, all := c.cfg.Network.Registry().Changes, true
	if changes == c.changes {
		return
	}
	for _, s := range c.seats {
		if s.closing || c.cfg.Network.Member(s.self).Key == c.cfg.Key.Public() {
			continue
		} else if all = all && !s.away; !s.away {
			s.Stop(fmt.Errorf("%w: the chain's owner has given its seat to another executor", wire.ErrRetired))
			c.end(s, s.reason)
		}
	}
	if all {
		c.changes = changes
	}
}

// end closes a seat that has stopped, once none of its Works is running but queries.
func (c *Core) end(s *seat, reason error) {
	if errors.Is(reason, wire.ErrNewerRules) || errors.Is(reason, wire.ErrNewEra) {
		c.cfg.Stop(reason)
		return
	}
	c.absent.note(s)
	if s.closing, s.waiting = true, nil; s.works > 0 {
		return
	}
	s.works++
	queries := slices.Clone(c.queries[s.self.Chain])
	c.cfg.Work(func() {
		for _, q := range queries {
			q.Detach()
		}
		if err := s.close(); err != nil {
			reason = errors.Join(reason, err)
		}
	}, func() {
		chain := s.self.Chain
		delete(c.byChain, chain)
		c.seats = slices.DeleteFunc(c.seats, func(other *seat) bool { return other == s })
		if errors.Is(reason, wire.ErrRetired) {
			c.commons.notes.Forget(chain)
		}
		s.ended(reason)
	})
}

// Ready implements node.Core. One chain's trouble is no reason to restart the others, so it does not ask the seats.
func (*Core) Ready() bool { return true }

// stuckAfter is how long a seat's turn may last before it counts as not ready.
const stuckAfter = time.Second

// SeatReady is node.Core's Ready for the seat in a chain.
func (c *Core) SeatReady(chain wire.ChainID) bool {
	s := c.byChain[chain]
	switch {
	case s == nil || s.closing:
		return false
	case s.away:
		return s.known.ready && c.cfg.Now().Sub(s.leftAt) < stuckAfter
	}
	s.known = s.look()
	return s.known.ready
}

// Settle implements node.Settler. Each seat saves by itself, so one that hangs costs no other its checkpoint.
func (c *Core) Settle(settled func()) {
	c.stopping, c.settled = true, settled
	for _, s := range c.seats {
		s.post(func() { node.Settle(s.core, func() { s.seen.settled = true }) })
	}
}

// Close implements node.Core.
func (c *Core) Close() error {
	errs := make([]error, len(c.seats)+1)
	parallel.For(len(c.seats), func(i int) { errs[i] = c.seats[i].close() })
	errs[len(c.seats)] = c.commons.notes.Close()
	return errors.Join(errs...)
}
