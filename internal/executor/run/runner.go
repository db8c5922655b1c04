// Package run takes a chain through the log: it runs each slot's calls, computes its root, and tells of it.
package run

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// turnEffort is how much may run before other events get a turn, and answers leave. A call can be slow without effort, so
// turnTime bounds that too.
const turnEffort, turnTime = 50_000, 20 * time.Millisecond

const migrationAdvice = "make that step succeed, with no change to what the migration has done so far, " +
	"and start the executors with the new program under the same version"

// Queue is the delivered slots that have yet to run.
type Queue interface {
	// Next returns the oldest, or nil.
	Next() *resolve.Input
	// At returns the one that so many are older than, or nil.
	At(index int) *resolve.Input
	// Fill gives that its entries, if they are ready, and returns the size of its sections.
	Fill(index int, version app.Machine) (bytes int, ready bool)
	Pop()
}

// Slot is a slot that has run.
type Slot struct {
	*resolve.Output
	Changes state.Changes
	// Happened is when it came about, by the local clock.
	Happened time.Time
	// Fresh says that gateways may still be waiting to hear of it unasked.
	Fresh bool
	// HasLegs says that a batch has brought a leg of a bundle that does not decide it.
	HasLegs bool
	// Watchers are the gateways that have asked for its outcomes, by the index of an outcome.
	Watchers map[uint32]wire.MemberSet
	// Block is the hash of its block, or for a timer's slot that of the next one that was delivered.
	Block sig.Hash
	// Record is set once the slot is final, unless it changed nothing.
	Record *history.Record

	bounds
	effort  int
	charges []pass.Charge
	then    []func() // run once it is final
	// spanFrom is set once it is final, if it has outcomes. The slots from there up to it have none.
	spanFrom wire.Slot
}

// Observer is told of each slot twice, in order: when it has run, and when it is final. The runner may be Busy with later slots at both times.
type Observer interface {
	SlotRan(*Slot)
	SlotFinal(*Slot)
}

// Journal holds a replica to what it has answered, also after a restart. An AnswerJournal is one.
type Journal interface {
	// Earlier is the newest slot that an earlier process had answered for, or zero.
	Earlier() wire.Slot
	// Confirm fails unless this is the digest that the earlier process had after that slot.
	Confirm(digest sig.Hash) error
	// Note starts to keep the digest after a slot, unless an earlier note is still on its way. It runs noted as a later event.
	Note(slot wire.Slot, digest sig.Hash, noted func())
	// Noted is the newest slot that this process has noted.
	Noted() wire.Slot
}

// Runner keeps a replica and two cursors, with final <= run.
//
//   - run is the newest slot whose state is known. Only reports and provisional answers may depend on it.
//   - final is the newest slot that the log has made final, whose root is known, and that the journal keeps.
//     All else that is told or stored
//     depends on this one.
//
// Only final slots are queued, so the two differ only while roots and notes are being made. Both also pass the slots in which
// nothing happened.
type Runner struct {
	cfg       node.Config
	program   replica.Program
	queue     Queue
	clock     *Clock
	journal   Journal
	observer  Observer
	goOn      func(now time.Time)
	metrics   metrics
	migration migrationWatch

	replica *replica.Replica
	run     wire.Slot
	time    wire.Time // of the last delivered slot that has run; no later slot has an earlier one
	roots   roots
	summary Summary
	aside   aside
}

// NewRunner returns a runner that has no replica yet. It calls goOn when a large slot has run and another waits. That may call Run.
func NewRunner(
	cfg node.Config, program replica.Program, queue Queue, clock *Clock, journal Journal, observer Observer, goOn func(now time.Time),
) *Runner {
	return &Runner{
		cfg: cfg, program: program, queue: queue, clock: clock, journal: journal, observer: observer, goOn: goOn,
		metrics: newMetrics(cfg.Metrics), migration: newMigrationWatch(cfg),
	}
}

// Install goes on from a loaded state. The runner must be Idle.
func (r *Runner) Install(loaded *replica.Replica) {
	if !r.Idle() {
		panic("a replica was replaced while its roots were being computed")
	}
	for next := r.queue.Next(); next != nil && next.Slot <= loaded.Last.Slot; next = r.queue.Next() {
		r.queue.Pop()
	}
	if r.replica != nil { // a snapshot; after a start, only the log tells how old the state is
		r.time = loaded.Last.Time
	}
	r.replica, r.run = loaded, loaded.Last.Slot
	loaded.Speculator = r.cfg.Speculator
	r.roots.marks, r.roots.link = []timedMark{{Mark: loaded.Last}}, loaded.Commitment.Link
	r.metrics.counted = resolve.Stats{}
	r.summary = summaryOf(loaded)
	r.observe()
}

// observe follows the steps of a turn.
func (r *Runner) observe() {
	r.metrics.observe(r.replica, r.run)
	r.migration.observe(r.replica.Chain.Migration(), r.run)
}

// Replica is the state after the slot Ran. The runner must not be Busy.
func (r *Runner) Replica() *replica.Replica {
	if r.Busy() {
		panic("a replica was used while a slot was running on it")
	}
	return r.replica
}

// ViewAt is the state after a slot that has run, if that is still kept. It can be read while later slots run.
func (r *Runner) ViewAt(slot wire.Slot) (state.View, bool) { return r.replica.State.At(uint64(slot)) }

// ProverAt is the replica's Prove for a final slot.
func (r *Runner) ProverAt(slot wire.Slot) func(key []byte) (*proof.KeyPath, state.Undoing, error) {
	of := r.replica
	return func(key []byte) (*proof.KeyPath, state.Undoing, error) { return of.Prove(slot, key) }
}

// Ran is the run cursor.
func (r *Runner) Ran() wire.Slot { return r.run }

// Time is the newest time that the state is known to hold for.
func (r *Runner) Time() wire.Time { return max(r.time, r.summary.Time) }

// Totals returns the most legs that have been open at once, and the number of outcomes, since the start.
func (r *Runner) Totals() (mostOpenLegs int, outcomes uint64) {
	return r.metrics.mostOpenLegs, r.metrics.outcomeCount
}

// Behind reports whether the next slot to run, or else the newest that has, is stale.
func (r *Runner) Behind() bool {
	if next := r.queue.Next(); next != nil {
		return r.clock.Stale(next.Time)
	}
	return r.clock.Stale(r.time)
}

// Lag is how long ago the state is last known to have held.
func (r *Runner) Lag() time.Duration { return r.cfg.Now().Sub(r.clock.Local(r.Time())) }

// Replaying reports whether every slot that has run is from before the start.
func (r *Runner) Replaying() bool { return r.clock.beforeStart(r.time) }

// OwesJournal reports whether the replay has yet to reach what an earlier process had answered for.
func (r *Runner) OwesJournal() bool { return r.run < r.journal.Earlier() }

// Run runs the slots that are ready. If it stops only to let other events in, it asks for a turn at once. It leaves the
// runner Busy if it has come to a large slot.
func (r *Runner) Run(now time.Time) (deadline time.Time, err error) {
	if r.aside.justEnded {
		r.aside.justEnded = false
		return now, nil
	}
	from, effort := r.run, r.replica.Effort
	for more := true; more && r.queue.Next() != nil && r.roots.backlog < maxBacklog; {
		if r.replica.Effort-effort > turnEffort || (r.run != from && r.cfg.Now().Sub(now) > turnTime) {
			deadline = now
			break
		}
		more, err = r.runNext()
	}
	if r.run != from && !r.Busy() {
		r.observe()
	}
	return deadline, err
}

// runNext steps the next timer or else the oldest queued slot. It returns false if that lacks a section, or runs aside.
func (r *Runner) runNext() (ran bool, err error) {
	chain, next := r.replica.Chain, r.queue.Next()
	slot, steps := nextStep(r.replica, r.cfg.Network, next)
	if err := r.moveTo(slot - 1); err != nil {
		return false, err
	}
	rules, err := r.program.Require(r.cfg.Network, r.cfg.Self.Chain, slot)
	if err != nil {
		return false, err
	}
	chain.Configure(rules)
	if loaded := &r.roots.marks[0]; loaded.latest == 0 {
		loaded.latest = next.Time
	}
	if slot < next.Slot && r.OnDisk() {
		r.runAside()
		return false, nil
	} else if slot < next.Slot {
		err = r.step(resolve.Input{Slot: slot}, 0, bounds{r.time, next.Time})
		return err == nil, err
	}
	bytes, ready := r.queue.Fill(0, rules.App)
	switch {
	case !ready:
		return false, nil
	case steps && (r.isLarge(next) || r.OnDisk()):
		r.runAside()
		return false, nil
	case steps:
		err = r.step(*next, bytes, bounds{next.Time, next.Time})
	default:
		err = r.moveTo(slot)
	}
	r.pop()
	return err == nil, err
}

// nextStep returns a queued slot, or else that of a timer before it, and whether the chain has anything to do there.
func nextStep(on *replica.Replica, network *wire.Network, next *resolve.Input) (_ wire.Slot, steps bool) {
	timer := on.Chain.NextStep(network)
	slot := min(next.Slot, cmp.Or(timer, next.Slot))
	return slot, timer == slot || len(next.Batches) > 0 || len(next.Reports) > 0
}

// pop removes the oldest queued slot, which has run.
func (r *Runner) pop() {
	r.time = r.queue.Next().Time
	r.queue.Pop()
}

// moveTo advances the run cursor to a slot up to which the chain has run.
func (r *Runner) moveTo(slot wire.Slot) error {
	if r.OwesJournal() && slot >= r.journal.Earlier() {
		if err := r.journal.Confirm(r.replica.Chain.Digest()); err != nil {
			return err
		}
	}
	r.run = max(r.run, slot)
	return nil
}

// step runs a slot.
func (r *Runner) step(in resolve.Input, bytes int, when bounds) error {
	s := &Slot{bounds: when}
	if err := s.run(&r.cfg, r.replica, in, bytes, nil); err != nil {
		return explained(err)
	}
	return r.stepped(s, summaryOf(r.replica))
}

func (s *Slot) run(cfg *node.Config, on *replica.Replica, in resolve.Input, bytes int, offer resolve.Offer) (err error) {
	s.HasLegs = slices.ContainsFunc(in.Batches, func(b resolve.Batch) bool {
		return slices.ContainsFunc(b.Entries, func(e resolve.Entry) bool { return len(e.Header.Legs) > 1 && e.Header.Decider != cfg.Self.Chain })
	})
	if s.Output, s.Changes, s.effort, err = on.StepOn(in, bytes, offer); err == nil {
		s.charges = chargesOf(cfg, on.Chain, &in, s.Output)
	}
	return err
}

// explained adds advice to the error of running a slot.
func explained(err error) error {
	switch {
	case errors.Is(err, resolve.ErrUnreadable):
		return err
	case errors.Is(err, resolve.ErrMigration):
		return fmt.Errorf("%w; %s", err, migrationAdvice)
	}
	return fmt.Errorf("%w; %s", err, replica.DivergedAdvice)
}

// stepped moves the run cursor over a slot that has run.
func (r *Runner) stepped(s *Slot, after Summary) error {
	if err := r.moveTo(s.Slot); err != nil {
		return err
	}
	r.summary = after
	s.Happened, s.Fresh = r.clock.Local(s.latest), !r.clock.Stale(s.latest)
	r.roots.slots = append(r.roots.slots, s)
	r.roots.backlog += s.effort
	r.metrics.count(r.cfg, s.Output)
	r.observer.SlotRan(s)
	return nil
}
