package executor

import (
	"cmp"
	"fmt"

	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxQueuedSlots pauses the follower, until half of them have run.
	maxQueuedSlots = 512
	// Sections are gathered for the oldest queued slots, until they pass one of these. That is over a second of
	// the busiest chain's peak traffic, which covers a round trip to storage at many times its rate.
	windowBytes    = 32 << 20
	windowSections = 1024
	// backlogSlots is the length of queue from which no CPU time goes to pushes that are not ordered yet.
	backlogSlots = 4
	// turnEffort is how much may run before other events get a turn.
	turnEffort = 50_000
)

// progress is the executor's way through the log.
type progress struct {
	// slot is the newest slot whose state is known. It passes replica.last by slots in which nothing happened.
	slot wire.Slot
	// time is that of the last delivered slot that has run. No later slot has an earlier one.
	time  wire.Time
	queue []*queuedSlot

	gathering                   int // how many queued slots are in the window
	gatherBytes, gatherSections int
	yielding                    bool
	mostOpenLegs                int
	outcomes                    uint64
}

type queuedSlot struct {
	resolve.Input // its batches get their entries when it runs
	sections      []*section
	bytes         int
}

// inputOf is a slot without its entries. It visits the chain's section of each of the input's batches.
func inputOf(p *wire.ProvenSlice, chain wire.ChainID, visit func(*wire.OrderedBatch, wire.SectionRef)) resolve.Input {
	in := resolve.Input{Slot: p.Header.Slot, Time: p.Header.Time, Lagging: p.Header.Lagging, Reports: p.Slice.Reports}
	for i := range p.Slice.Batches {
		batch := &p.Slice.Batches[i]
		for _, ref := range batch.Header.Sections {
			if ref.Chain == chain {
				in.Batches = append(in.Batches, resolve.Batch{Index: batch.Index, Gateway: batch.Header.Lane.Gateway})
				visit(batch, ref)
			}
		}
	}
	return in
}

func (e *executor) deliver(p *wire.ProvenSlice) {
	e.noteRegistry(&p.Header)
	if e.noteTime(p.Header.Time); e.age(p.Header.Time) > hintLateness {
		e.probe()
	}
	q := new(queuedSlot)
	q.Input = inputOf(p, e.Self.Chain, func(batch *wire.OrderedBatch, ref wire.SectionRef) {
		q.sections = append(q.sections, e.inbox.newSection(batch, ref, e.clock.local(p.Header.Time)))
		q.bytes += int(ref.Length)
	})
	e.noteAdmitted(q.Reports)
	e.queue = append(e.queue, q)
	if e.stale(q.Time) {
		e.lookForSnapshot()
	}
	e.advance()
}

// advance moves every stage as far as it can go. Each event that may unblock one ends with it.
func (e *executor) advance() {
	if e.stopped {
		return
	}
	e.adoptSnapshot()
	for start := e.effort; len(e.queue) > 0 && e.mayRun(); {
		if e.effort-start > turnEffort {
			e.yield()
		} else if e.gather(); !e.runNext() {
			break
		}
	}
	if e.stopped {
		return
	}
	e.gather()
	e.inbox.dispatch(len(e.queue) < backlogSlots && !e.behind())
	e.seal()
	e.serveReads()
	e.serveSpans()
	e.steerFollower()
}

func (e *executor) mayRun() bool {
	return !e.stopped && !e.yielding && len(e.reads.running) == 0 && e.transfer.loaded == nil &&
		e.sealer.backlog < maxUnsealedEffort && !e.disk.full()
}

// yield lets waiting events run before the next advance.
func (e *executor) yield() {
	if !e.yielding {
		e.yielding = true
		e.After(0, func() {
			e.yielding = false
			e.advance()
		})
	}
}

func (e *executor) gather() {
	for e.gathering < len(e.queue) && e.gatherBytes < windowBytes && e.gatherSections < windowSections {
		q := e.queue[e.gathering]
		e.gathering++
		e.gatherBytes, e.gatherSections = e.gatherBytes+q.bytes, e.gatherSections+len(q.sections)
		e.inbox.want(q.sections)
	}
}

// runNext steps the next timer or else the oldest queued slot. It returns false if that lacks a section.
func (e *executor) runNext() bool {
	q, timer := e.queue[0], e.chain.NextTimer()
	if next := min(q.Slot, cmp.Or(timer, q.Slot)); !e.checkWitness(next-1) || !e.enter(next) {
		return false
	}
	if timer != 0 && timer < q.Slot {
		e.step(resolve.Input{Slot: timer}, 0, !e.stale(q.Time))
		return true
	}
	e.slot = q.Slot - 1
	e.awaitPeers()
	for _, s := range q.sections {
		if !s.ready() {
			return false
		}
	}
	for i, s := range q.sections {
		q.Batches[i].Entries = s.parcel.entriesAt(e.Network, q.Slot, e.inbox.app)
	}
	if len(q.Batches) > 0 || len(q.Reports) > 0 || timer == q.Slot {
		e.step(q.Input, q.bytes, !e.stale(q.Time))
	}
	if !e.checkWitness(q.Slot) {
		return false
	}
	e.slot, e.time = q.Slot, q.Time
	e.dequeue()
	e.inbox.expire(e.clock.local(q.Time))
	return true
}

func (e *executor) dequeue() {
	q := e.queue[0]
	e.queue[0], e.queue = nil, e.queue[1:]
	if e.gathering > 0 {
		e.gathering--
		e.gatherBytes, e.gatherSections = e.gatherBytes-q.bytes, e.gatherSections-len(q.sections)
		e.inbox.release(q.sections)
	}
}

// step runs one slot. Gateways hear of it only if it is fresh, or if they asked.
func (e *executor) step(in resolve.Input, bytes int, fresh bool) {
	out, err := e.chain.Step(&finalState{source: e.state}, in)
	if err != nil {
		e.fail(fmt.Errorf("slot %d: %w; %s", in.Slot, err, divergedAdvice))
		return
	}
	if !e.checkWitness(in.Slot) {
		return
	}
	if out.Report != nil {
		e.report(out.Report, fresh && in.Slot >= e.witness.slot)
	}
	if out.Panic != "" {
		e.notePanic(out)
	}
	changes := changesOf(out.Writes)
	e.state.Apply(uint64(in.Slot), changes)
	effort := effortPerSlot + bytes/bytesPerEffort
	for i := range in.Batches {
		effort += effortPerEntry * len(in.Batches[i].Entries)
	}
	e.slot, e.last.Slot = in.Slot, in.Slot
	e.effort, e.forgetIDs = e.effort+uint64(effort), max(e.forgetIDs, out.ForgetIDs)
	e.disk.note(changes, out.NewIDs)
	e.sealer.add(&ranSlot{
		out: out, time: in.Time, changes: changes, effort: effort, fresh: fresh, watchers: e.takeWatchers(out),
	})
	if fresh {
		e.answerCopies(out.Copies)
	}
	e.outcomes += uint64(len(out.Outcomes))
	e.metrics.outcomes.Add(float64(len(out.Outcomes)))
	e.observe()
}

// steerFollower asks for the slots that a timer or a read needs, and says whether one is due.
func (e *executor) steerFollower() {
	if len(e.queue) >= maxQueuedSlots {
		e.follower.Pause(true)
	} else if len(e.queue) <= maxQueuedSlots/2 {
		e.follower.Pause(false)
	}
	timer, read := e.chain.NextTimer(), e.firstAwaited(e.follower.Head())
	// Only a newer slot can show that there is nothing more to run.
	if len(e.queue) == 0 && (e.behind() || (e.replaying() && !e.sealer.idle())) {
		e.follower.Wake(e.follower.Head() + 1)
	}
	if timer > e.follower.Head() && (read == 0 || timer < read) {
		e.follower.Wake(timer)
	} else {
		e.follower.Wake(read)
	}
	e.follower.Expect(timer != 0 || read != 0 || e.inbox.awaitsOrder())
	e.metrics.slot.Set(float64(e.slot))
	e.metrics.queuedSlots.Set(float64(len(e.queue)))
}
