package executor

import (
	"iter"
	"math/bits"
	"sort"

	"harborline.example/harborline/internal/executor/archive"
	"harborline.example/harborline/internal/resolve"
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
	backlog int            // the effort of both
	marks   []archive.Mark // the slots that changed the root, oldest first; never empty
}

// ranSlot is a slot that has run and has no root yet.
type ranSlot struct {
	out      *resolve.Output
	changes  state.Changes
	effort   int
	fresh    bool
	watchers gatewaySet
	then     []func() // run once it and all before it are sealed

	record  *archive.Record
	results wire.Results
	owed    gatewaySet // those that get the outcomes
}

// gatewaySet has a bit for each index.
type gatewaySet [4]uint64

func (s *gatewaySet) add(index uint8)      { s[index/64] |= 1 << (index % 64) }
func (s *gatewaySet) has(index uint8) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s gatewaySet) all() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint8(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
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
func (e *executor) markAt(slot wire.Slot) (archive.Mark, bool) {
	marks := e.sealer.marks
	after := sort.Search(len(marks), func(i int) bool { return marks[i].Slot > slot })
	if after == 0 || slot > e.sealed() {
		return archive.Mark{}, false
	}
	return marks[after-1], true
}

func (e *executor) seal() {
	s := &e.sealer
	if len(s.working) > 0 || len(s.waiting) == 0 {
		return
	}
	s.working, s.waiting = s.waiting, nil
	slots, tree := s.working, e.tree
	e.Work(func() {
		for _, r := range slots {
			e.computeRoot(tree, r)
		}
	}, func() {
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

// computeRoot runs in a Work.
func (e *executor) computeRoot(tree *state.Tree, r *ranSlot) {
	tree.Apply(r.changes)
	root := wire.SlotRoot{Slot: r.out.Slot, Root: rootOf(tree.Root(), r.out.Digest)}
	r.record = archive.NewRecord(root, r.out.Outcomes)
	r.results.Attestation = wire.Attestation{Chain: e.Self.Chain, Slot: root.Slot, Root: root.Root}
	if r.owed = r.watchers; r.fresh {
		for _, gateway := range r.out.Gateways {
			r.owed.add(gateway)
		}
	}
	if r.owed != (gatewaySet{}) {
		r.results = e.attest(archive.Found{Record: r.record, Digest: r.out.Tree.Root(), Count: uint32(len(r.out.Outcomes))})
	}
}

// attest signs a slot's outcomes. It is safe in a Work.
func (e *executor) attest(f archive.Found) wire.Results {
	a := wire.Attestation{Chain: e.Self.Chain, Slot: f.Slot, Root: f.Root, Outcomes: f.Digest, Count: f.Count}
	return wire.Results{Attestation: a, Signature: e.Key.Sign(a.Digest(e.Network)), Outcomes: f.Outcomes}
}

func (e *executor) sendResults(r *ranSlot) {
	var separate gatewaySet // those with provisional results, which differ for each
	if r.fresh {
		for i := range r.out.Provisional {
			separate.add(r.out.Provisional[i].Gateway)
		}
	}
	for gateway := range separate.all() {
		results := r.results
		if !r.owed.has(gateway) {
			results = wire.Results{Attestation: results.Attestation}
		}
		for i := range r.out.Provisional {
			if p := &r.out.Provisional[i]; p.Gateway == gateway {
				results.Provisional = append(results.Provisional, p.Provisional)
			}
		}
		e.Send(&results, e.gateway(gateway))
	}
	var rest []wire.NodeID
	for gateway := range r.owed.all() {
		if !separate.has(gateway) {
			rest = append(rest, e.gateway(gateway))
		}
	}
	if len(rest) > 0 {
		e.Send(&r.results, rest...)
	}
}

func (e *executor) keep(r *ranSlot) {
	s := &e.sealer
	if r.record.Root == s.marks[len(s.marks)-1].Root {
		return
	}
	mark := archive.Mark{SlotRoot: r.record.SlotRoot, Time: r.out.Time}
	s.marks = append(s.marks[max(len(s.marks)+1-maxMarks, 0):], mark)
	e.disk.records = append(e.disk.records, r.record)
	e.disk.unsavedBytes += recordOverhead + len(r.record.Outcomes)
}
