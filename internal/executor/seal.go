package executor

import (
	"fmt"
	"slices"
	"sort"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxUnsealedEffort stops slots from running until the roots of earlier ones are known: some 20,000 calls.
	maxUnsealedEffort = 1_000_000
	// maxMarks is how many changes of the root stay in memory, for reads and for peers: over a minute's.
	maxMarks = 8192
)

// sealer computes roots, one Work at a time and in the order of the slots.
type sealer struct {
	waiting []*ranSlot
	working []*ranSlot
	backlog int         // the effort of both
	marks   []timedMark // the slots that changed the root, oldest first; never empty
	link    sig.Hash    // of the newest mark

	provisional []wire.Provisional // for reuse
}

// timedMark adds the time of a mark's slot, or zero if the slot was skipped. The mark's own time is the chain's, which
// stands still in a slot that has only a timer.
type timedMark struct {
	history.Mark
	slotTime wire.Time
}

// ranSlot is a slot that has run and has no root yet.
type ranSlot struct {
	out      *resolve.Output
	time     wire.Time // zero if the slot was skipped
	changes  state.Changes
	effort   int
	fresh    bool
	watchers map[uint32]wire.MemberSet // by the index of an outcome
	then     []func()                  // run once it and all before it are sealed

	record  *history.Record // nil if it changed nothing
	results []addressed
}

func (s *sealer) add(r *ranSlot) { s.waiting, s.backlog = append(s.waiting, r), s.backlog+r.effort }

func (s *sealer) idle() bool { return len(s.waiting)+len(s.working) == 0 }

// whenSealed runs an event once every slot that has run so far has its root and its record.
func (s *sealer) whenSealed(event func()) {
	for _, list := range [][]*ranSlot{s.waiting, s.working} {
		if len(list) > 0 {
			last := list[len(list)-1]
			last.then = append(last.then, event)
			return
		}
	}
	event()
}

// sealed is the newest slot whose root is known.
func (e *executor) sealed() wire.Slot {
	for _, list := range [][]*ranSlot{e.sealer.working, e.sealer.waiting} {
		if len(list) > 0 {
			return list[0].out.Slot - 1
		}
	}
	return e.slot
}

// markAt returns the last change of the root up to a slot, if that slot is sealed and recent.
func (e *executor) markAt(slot wire.Slot) (history.Mark, bool) {
	marks, after := e.sealer.marks, e.sealer.marksUpTo(slot)
	if after == 0 || slot > e.sealed() {
		return history.Mark{}, false
	}
	return marks[after-1].Mark, true
}

// periodOf returns the times between which the state is known to have been as after a sealed and recent slot.
func (e *executor) periodOf(slot wire.Slot) (from, until wire.Time, known bool) {
	mark, known := e.markAt(slot)
	if next := e.sealer.marksUpTo(slot); next < len(e.sealer.marks) {
		return mark.Time, max(e.sealer.marks[next].Time, e.sealer.marks[next].slotTime), known
	}
	until = max(mark.Time, e.time)
	if len(e.queue) > 0 && e.queue[0].Slot == e.slot+1 { // the empty slots before it were skipped, and have no time here
		until = max(until, e.queue[0].Time)
	}
	return mark.Time, until, known
}

func (s *sealer) marksUpTo(slot wire.Slot) int {
	return sort.Search(len(s.marks), func(i int) bool { return s.marks[i].Slot > slot })
}

// sealable is how many of the waiting slots may have their roots. Nothing of a slot is told or saved before that.
//
// A slot from before this start may have been answered for by another program. So it waits until the report that
// covers it has come back in the log and matched, or the replay has matched the witness and read the log to its end.
// If running has stopped and no slot is left that is safe to seal, it cannot wait.
func (e *executor) sealable() int {
	s := &e.sealer
	if !e.replaying() && !e.owesWitness() {
		return len(s.waiting)
	}
	count := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].out.Slot > e.chain.Confirmed() })
	if count == 0 && (s.backlog >= maxUnsealedEffort || e.disk.full() || e.transfer.loaded != nil) {
		return len(s.waiting)
	}
	return count
}

func (e *executor) seal() {
	s := &e.sealer
	count := e.sealable()
	if len(s.working) > 0 || count == 0 {
		return
	}
	s.working, s.waiting = s.waiting[:count:count], slices.Clone(s.waiting[count:])
	slots, c := s.working, e.commitment
	var err error
	e.Work(func() {
		for _, r := range slots {
			if r.record = c.add(r.out, r.changes); r.record != nil {
				e.cutPages(r)
			}
		}
		last := slots[count-1].out
		err = e.witness.note(last.Slot, last.Digest)
	}, func() {
		if err != nil {
			e.fail(fmt.Errorf("writing the chain's store: %w", err))
			return
		}
		for _, r := range slots {
			e.sendResults(r)
			e.keep(r)
			s.working, s.backlog = s.working[1:], s.backlog-r.effort
			for _, event := range r.then {
				event()
			}
		}
		s.working = nil
		e.armTellRoot()
		if e.disk.unsavedBytes > saveEarlyBytes {
			e.checkpoint()
		}
		e.advance()
	})
}

func (e *executor) keep(r *ranSlot) {
	s := &e.sealer
	if r.record == nil {
		return
	}
	mark := timedMark{history.Mark{SlotRoot: r.record.SlotRoot, Time: r.out.Time}, r.time}
	s.marks, s.link = append(s.marks[max(len(s.marks)+1-maxMarks, 0):], mark), r.record.Link
	e.disk.records = append(e.disk.records, r.record)
	e.disk.unsavedBytes += recordOverhead + r.record.Bytes()
}
