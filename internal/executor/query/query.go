// Package query answers gateways' questions to an executor: reads, lookups, spans, listings, roots and tickets.
//
// Anyone can cause these, so none may take the time in which the chain runs. Each kind has a bounded queue, one Work at
// a time (reads have two), and at most half of that Work's time.
// Reads are charged by what they cost, to the caller that made them.
package query

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// patience is how long a read or a span may wait. Its gateway has asked again by then, or given up.
const patience = 2 * time.Second

// Replica is the chain as far as questions need it.
type Replica interface {
	// Ran is the newest slot that has run, and Final the newest that has its root.
	Ran() wire.Slot
	Final() wire.Slot
	// Time is the newest that the state after Ran is known to hold for.
	Time() wire.Time
	// WhenFinal runs an event once the slots that have run so far are final.
	WhenFinal(event func())
	// MarkAt returns the last change of the root up to a final and recent slot.
	MarkAt(wire.Slot) (history.Mark, bool)
	// TimeOf returns the time of a slot that the chain has stepped, if that is known.
	TimeOf(wire.Slot) (wire.Time, bool)
	// HeldAt reports whether the state after a final slot is known to have been the chain's at a time.
	HeldAt(wire.Slot, wire.Time) bool

	// CatchingUp reports whether stale slots wait to run.
	CatchingUp() bool
	// Readable reports whether the rules of all slots that have run are known.
	Readable() bool
	// Keeps reports whether the state and the root after a slot that has run are still kept.
	Keeps(wire.Slot) bool
	// FinalState is the state after a slot that has run. It is valid for as long as that is kept.
	FinalState(wire.Slot) State
	// ProvisionalState is FinalState after Ran, unless anything is Unresolved. Then it needs a replica that is not Busy,
	// and is valid only until the next slot runs.
	ProvisionalState() State
	Unresolved() bool

	// Busy reports whether the slot after Ran is running. WhenFree runs an event as soon as none is.
	Busy() bool
	WhenFree(event func())
	// Chain is the bundles' state after Ran. Like Progress, it needs a replica that is not Busy.
	Chain() *versioned.Chain
	// Doubt says that a gateway expects a slot that has not come.
	Doubt()
	// History returns a function, for a Work, that shows the records of all slots that are final now.
	History(history.Source) func(use func(*history.View) error) error
	// Recall gets the archived blocks that a read of history has wanted.
	Recall(into *history.Recalled, done func(error))
	// Backfilling reports whether missing history is on its way.
	Backfilling() bool
	// Progress is an answer to AskRoots, without roots.
	Progress() wire.Roots
	// ProverAt returns a function that belongs in a Work.
	ProverAt(final wire.Slot) Prover
}

// State is what a query runs on.
type State struct {
	Rules resolve.Config // without an application if the program lacks it
	resolve.Store
	Size  interface{ Size() state.Size } // nil for provisional state
	Limit uint64                         // on that
}

// Outbox signs all statements of a turn at once, and then sends the messages that hold them.
type Outbox interface {
	Sign(digest sig.Hash, into *wire.TreeSignature)
	Send(m wire.Message, to ...wire.NodeID)
}

// Service is the part of an executor that answers questions.
type Service struct {
	reads   reads
	lookups lookups
	spans   spans
	tickets *tickets
}

// base is what all parts of the service are given.
type base struct {
	node.Config
	replica Replica
	outbox  Outbox
	dropped prometheus.Counter
}

// New returns a service. It does not use the replica before the first question.
func New(cfg node.Config, replica Replica, outbox Outbox) *Service {
	family := metric.Of(cfg.Metrics, "executor")
	b := &base{cfg, replica, outbox, family.Counter("lookups_dropped", "Questions about ids or roots that were over a limit.")}
	s := &Service{reads: newReads(b, family), lookups: newLookups(b), spans: newSpans(b)}
	s.tickets = newTickets(b, &s.reads, family)
	return s
}

// Receive takes a gateway's message, and passes over those that are no questions.
func (s *Service) Receive(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.AskReads:
		s.reads.ask(from.Index, m.Reads)
	case *wire.AskTickets:
		s.tickets.ask(from.Index, m)
	case *wire.AskOutcomes:
		s.lookups.whenFree(len(m.IDs), func() { s.lookups.ask(from.Index, m.IDs, true) })
	case *wire.AskRoots:
		s.lookups.whenFree(0, func() { s.lookups.askRoots(from, m) })
	case *wire.AskSpan:
		q := askedSpan(*m)
		q.Newest = 0 // so that a repeated question is the same one
		s.spans.ask(q, from)
	case *wire.AskListing:
		s.spans.ask(askedListing(*m), from)
	}
}

// TakeSlice takes a sequencer's answer, and reports whether a read asked for it.
func (s *Service) TakeSlice(from wire.NodeID, p *wire.ProvenSlice) bool {
	return from.Role == wire.RoleSequencer && s.reads.dates.take(p)
}

// EndTurn follows the turn's slots, and comes before its signature. It returns when it must be called again.
func (s *Service) EndTurn(now time.Time) time.Time {
	deadline := timing.Earliest(s.reads.endTurn(now), s.lookups.endTurn(now), s.spans.endTurn(now))
	s.tickets.endTurn(now)
	return deadline
}

// SlotRan takes each slot as soon as it has run.
func (s *Service) SlotRan(out *resolve.Output) { s.tickets.slotRan(out) }

// HoldsState reports whether queries are running on unresolved work, so that no slot may.
func (s *Service) HoldsState() bool { return s.reads.rounds[holding] != nil }

// AnswersSoon reports whether a few light queries are running. The turn's signature should wait for their readings.
func (s *Service) AnswersSoon() bool {
	return slices.ContainsFunc(s.reads.rounds[:], func(r *round) bool { return r != nil && r.brief })
}

// Awaited is the first slot past this one that a question waits for, or 0.
func (s *Service) Awaited(after wire.Slot) (first wire.Slot) {
	consider := func(slot wire.Slot) {
		if slot > after && (first == 0 || slot < first) {
			first = slot
		}
	}
	for _, r := range s.reads.early {
		consider(r.Slot)
	}
	for _, w := range s.spans.waiting {
		_, until := w.slots()
		consider(until)
	}
	return first
}

// gateway does not ask the registry, which after a start may be older than the checkpoint that names the gateway.
func gateway(index uint8) wire.NodeID { return wire.NodeID{Role: wire.RoleGateway, Index: index} }
