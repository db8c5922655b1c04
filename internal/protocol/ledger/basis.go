package ledger

import (
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// mark names a block. All the chains that it had a slice for share one.
type mark struct {
	slot wire.Slot
	hash sig.Hash
}

// marks are the blocks with a slice for one chain, by slot, as far back as a report of it may need them.
type marks []*mark

// after returns the position of the first mark past a slot.
func (m marks) after(slot wire.Slot) int {
	return sort.Search(len(m), func(i int) bool { return m[i].slot > slot })
}

// Basis returns a chain's basis in a slot, if the chain had a slice by then. It is known for every report that this
// state's block or a later one can admit.
func (s *State) Basis(id wire.ChainID, slot wire.Slot) (wire.Basis, bool) {
	m := s.topics.at(id).marks
	at := m.after(slot)
	if at == 0 || slot > s.Slot {
		return wire.Basis{}, false
	}
	return s.registry.BasisAt(slot, m[at-1].hash), true
}

// Gives reports whether the log that ends in this state gives a report the basis that it was signed on.
func (s *State) Gives(r *wire.Report, signed wire.Basis) bool {
	if signed.Final() {
		return true
	}
	if !s.topics.has(r.Chain) {
		return false
	}
	basis, known := s.Basis(r.Chain, r.Slot)
	return known && basis == signed
}

// mark notes the sealed block for each chain that it has a slice for.
func (d *Draft) mark(e *Entry) {
	if d.n.Rules().Legacy() {
		return
	}
	s := d.next
	block, tooOld := &mark{s.Slot, s.Hash}, s.Slot-min(s.Slot, d.n.Params.ReportAge)
	for _, id := range e.slicing.touched {
		if id != wire.Overview {
			t := s.topics.edit(id)
			first := max(t.marks.after(max(d.parent.topics.at(id).lastReport, tooOld))-1, 0)
			t.marks = append(slices.Clip(t.marks[first:]), block) // the parent shares the array
		}
	}
}

// Code implements codec.Value.
func (m *marks) Code(c *codec.Coder) {
	codec.Each(c, (*[]*mark)(m), wire.MaxList, func(c *codec.Coder, at **mark) {
		if *at == nil {
			*at = new(mark)
		}
		codec.Uint(c, &(*at).slot)
		(*at).hash.Code(c)
	})
}
