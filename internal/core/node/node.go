// Package node is the seam between a role's logic and the world.
//
// A role is a Core: a state machine with no clock, socket, goroutine or lock of its own. Its host calls it for
// one event at a time, and it acts through an Env. Events come in turns: all that are ready, and then EndTurn. What a
// turn sends to a peer leaves together at its end. There are two hosts: package host for real processes, and
// package sim, which runs whole networks from one seed. For a seed to replay, a core must not let map order
// reach anything that it sends, stores or schedules.
package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/wire"
)

// Core is a running node.
type Core interface {
	// Receive handles a message, which the core may keep. The sender's seat is authentic; the rest is not
	// checked, not even whether its role may send such a message.
	Receive(from wire.NodeID, m wire.Message)
	// EndTurn follows the other events of a turn. Those should only record what has happened, and this should decide
	// and send, once for them all. It returns when it needs the next turn even if nothing happens, or zero.
	EndTurn() (deadline time.Time)
	// Ready reports whether the node has caught up and is doing its job.
	Ready() bool
	// Close is the last call of a clean stop, made when no Work is running. A crash skips it.
	Close() error
}

// Settler is a Core that needs some turns before a clean stop.
type Settler interface {
	// Settle has the core begin no new work, and save what it has done. It calls settled once, in this event or a later one.
	Settle(settled func())
}

// Settle begins a clean stop. It must be called during an event.
func Settle(core Core, settled func()) {
	if settler, ok := core.(Settler); ok {
		settler.Settle(settled)
	} else {
		settled()
	}
}

// Loader is a Core that reads its disk beside its first events.
type Loader interface {
	// Loading reports whether the core has yet to learn which slots its disk has.
	Loading() bool
}

// Loading is that of a Loader, and false for any other core.
func Loading(core Core) bool {
	loader, ok := core.(Loader)
	return ok && loader.Loading()
}

// RegistryKeeper is a Core with state that follows the registry.
type RegistryKeeper interface {
	// NoteRegistry is called in each event in which the host has taught the core's Network.
	NoteRegistry()
}

// Respondent is a Core that answers the questions of a recovery, which anyone may ask.
type Respondent interface {
	// Respond calls answer at most once, in this event or a later one, with nil if the question is not for this role. The
	// answer is encoded after the event, so it must not change. An AskLogState without a slot is answered at once.
	Respond(question wire.Message, answer func(wire.Message))
}

// Respond answers a question for a core with this network. It must be called during an event.
func Respond(core Core, own *wire.Network, question wire.Message, answer func(wire.Message)) {
	if ask, ok := question.(*wire.AskRegistry); ok {
		answer(&wire.KnownRegistry{Registry: own.ProveTo(ask.Era, ask.Changes)})
	} else if respondent, ok := core.(Respondent); ok {
		respondent.Respond(question, answer)
	} else {
		answer(nil)
	}
}

// Teach gives a core's network the registry of another, if that knows of later changes of members, or of more
// changes than a slice may bring. It must be called during an event. A core lives in one era, so for a later one Teach returns a
// *wire.NewEraError, and the host must stop the core with that. After wire.ErrOverrun the core goes on in its own era.
func Teach(core Core, own, known *wire.Network) error {
	switch known = known.Clone(); {
	case !known.Newer(own):
	case known.Era() != own.Era() && Loading(core): // it may have overrun that era, and will be told again
	case known.Era() != own.Era():
		var err error = &wire.NewEraError{Network: known}
		Respond(core, own, new(wire.AskLogState), func(answer wire.Message) {
			if state, ok := answer.(*wire.LogState); ok && known.Overran(state.Era, state.Time) {
				err = wire.ErrOverrun
			}
		})
		return err
	case known.LineupRevision() > own.LineupRevision() || known.Registry().Changes > own.Registry().Changes+wire.FewAmendments:
		own.Adopt(known)
		if keeper, ok := core.(RegistryKeeper); ok {
			keeper.NoteRegistry()
		}
	}
	return nil
}

// Start builds a core from its disk. It counts as the core's first event.
type Start func(Config) (Core, error)

// Env is all that a core can do. Its methods may be called only during an event, never from Work's work.
type Env interface {
	// Now reads the node's clock, which may differ from other nodes' clocks.
	Now() time.Time
	// Clocks reads the machine's clocks, for a core that must notice when the wall clock is set.
	Clocks() Clocks
	// Send encodes m at once and never blocks. It may be lost, delayed, repeated or overtaken, though a healthy
	// link keeps order, apart from that between bulk messages (wire.IsBulk) and others. A far link that loses packets
	// keeps it only among small messages, and not between sequencers.
	// A node does not send to itself: its own seat among to is passed over.
	Send(m wire.Message, to ...wire.NodeID)
	// SendLazy is Send for a message that need not wake its receiver. It is read when the receiver next wakes,
	// ahead of what woke it, and within its LazyDelay. It does not keep order with the messages of Send.
	SendLazy(m wire.Message, to ...wire.NodeID)
	// RoundTrip is the least time that the way to a peer and back has lately taken, so it has no queue in it. It is
	// zero while there is no link. A peer can make it longer, so only speed may depend on it.
	RoundTrip(peer wire.NodeID) time.Duration
	// Congested reports whether the way to a far peer has lately lost so many packets that its line must be full. A peer
	// can make it seem so.
	Congested(peer wire.NodeID) bool
	// ZoneOf is the zone that a peer has named on its link, if any. A peer can name any, so only costs may depend on it.
	ZoneOf(peer wire.NodeID) string
	// After schedules an event.
	After(d time.Duration, event func()) Timer
	// Work runs work beside the events, for what may block, and then done as an event. Works
	// run in any order and in parallel, so work may touch only what no event touches meanwhile.
	Work(work, done func())
	// LongWork is Work for a chore that may compute for many milliseconds on end. The host keeps a processor free for
	// the events meanwhile, which costs too much to do for every slot.
	LongWork(work, done func())
	// Compute is Work for what never blocks, and takes about cost. The host runs small ones between its turns, which
	// saves waking a thread.
	Compute(cost time.Duration, work, done func())
	// WriteDirect writes whole blocks durably, at far less cost than a Work, and then runs done as an event. The file
	// must be in direct mode, and data must be aligned and stay unchanged. After ErrWouldBlock
	// the caller must do the whole write in a Work.
	WriteDirect(file vfs.File, data []byte, offset int64, done func(error))
	// Rand is the node's source of randomness, which differs on each start.
	Rand() *rand.Rand
	// Stop ends the node with an error that says why it cannot go on. Nothing is sent after it.
	Stop(err error)
}

// Clocks is a reading of a machine's clocks.
type Clocks struct {
	Wall time.Time
	// Uptime cannot be set, and goes on while the machine sleeps.
	Uptime time.Duration
	// Boot is one word. Uptimes can be compared only while it stays the same.
	Boot string
}

// ErrWouldBlock says that the system cannot do a write unless a thread waits for it.
var ErrWouldBlock = errors.New("the write needs a thread")

// ErrStartAgain stops a core that its host is to start again at once.
var ErrStartAgain = errors.New("the core has asked for a new start")

// Timer is a scheduled event.
type Timer interface {
	// Cancel makes sure that the event does not run, if it has not yet.
	Cancel()
}

// NewDiskMark is the file that creating a network leaves in each node's Dir, so that a new disk differs from a
// wiped one. A core that relies on it removes it before it signs anything.
const NewDiskMark = "new-disk"

// Config is what a host gives a core.
type Config struct {
	Env
	Self    wire.NodeID
	Key     *sig.Key
	Network *wire.Network

	FS  vfs.FS
	Dir string // the core's own folder on FS, which exists
	// CheckpointDir is where an executor keeps the checkpoints that must outlast Dir. If it is empty, they lie within Dir.
	CheckpointDir string
	// OpenStore opens or creates a store in Dir. It is for storage nodes.
	OpenStore func(name string) (kv.Store, error)
	Archiving Archiving
	// FinalOnly keeps an executor from running blocks that are only proposed.
	FinalOnly bool
	// Watchdog is for executors, and may be nil.
	Watchdog Watchdog
	// WatchCalls, unless it is nil, has the host log any call of this chain that does not return. It replaces the last chain.
	WatchCalls func(CallRunner)
	// LargeSlot is from how many entries on an executor runs a slot beside its events. Zero stands for the usual number.
	// Only tests set it, since their slots are small.
	LargeSlot int
	// Crowded reports whether the machine has lately been short of processor time. It may be called on any goroutine.
	Crowded func() bool
	// Spare reports whether it has had much to spend on a shorter wait, and Slack whether it has had a little.
	Spare, Slack func() bool
	// Memory is the bytes that the process may use, or zero if that is not known.
	Memory uint64
	// StateMemory is how much of that an executor's state may keep. Zero stands for the usual share.
	StateMemory int
	// StateShare, unless it is nil, lowers that as other chains join the process. It may be called on any goroutine.
	StateShare func() int
	// Speculator, unless it is nil, runs an executor's costly calls in parallel. No other core may have the same one.
	Speculator *speculate.Speculator
	// CallThread, unless it is nil, runs an executor's large slots. No other core may have the same one.
	CallThread *parallel.Thread
	// Commons is nil unless the core is one seat of a shared executor.
	Commons Commons
	// ConfirmedTime, unless it is zero, has come by the word of a sequencer's operator.
	ConfirmedTime wire.Time
	// LostSlots are whole pages of the log that no sequencer has, by the word of the node's operator.
	LostSlots spans.Set[wire.Slot]
	// UpgradePatience, unless it is zero, is how long a sequencer lets the last nodes put off a switch that a quorum is ready for.
	UpgradePatience time.Duration
	// Zone is the node's own, if its operator has named one.
	Zone string

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Observes reports whether the node is an observer, which has no key and reaches others only through gateways.
func (cfg *Config) Observes() bool { return cfg.Key == nil }

// CheckLostSlots stops the node, and returns false, if its operator has given up a slot that is not in the past.
func (cfg *Config) CheckLostSlots(newest wire.Slot) bool {
	ahead := cfg.LostSlots.Without(spans.Of(0, newest))
	if len(ahead) > 0 {
		cfg.Stop(fmt.Errorf("lost_slots in node.toml reaches slot %d, but the log ends at %d: correct it", ahead[0].Until, newest))
	}
	return len(ahead) == 0
}

// CallRunner is a chain whose calls a host watches.
type CallRunner interface {
	// Running names the call that is running, if any. It may be called on any goroutine.
	Running() (id wire.ID, method string, ok bool)
}

// Every runs an event again and again, with a pause of d before each run.
func Every(env Env, d time.Duration, event func()) {
	env.After(d, func() {
		Every(env, d, event)
		event()
	})
}

// Reach is the round trip to the nearest quorum of a committee, so the members that may lie cannot lengthen it.
func (cfg *Config) Reach(c *wire.Committee) time.Duration {
	trips := make([]time.Duration, 0, c.Size())
	for _, id := range c.Nodes {
		if id == cfg.Self {
			trips = append(trips, 0)
		} else if trip := cfg.RoundTrip(id); trip > 0 {
			trips = append(trips, trip)
		}
	}
	if len(trips) < c.Quorum {
		return 0
	}
	slices.Sort(trips)
	return trips[c.Quorum-1]
}

// LinesFull reports whether every quorum of a committee has a member that is Congested. The members that may lie or fail
// cannot bring that about.
func (cfg *Config) LinesFull(c *wire.Committee) bool {
	open := c.Size()
	for _, id := range c.Nodes {
		if cfg.Congested(id) {
			open--
		}
	}
	return open < c.Quorum
}

// Watchdog runs a step during an event, and restarts the node if the step does not return.
type Watchdog func(step func())
