package ledger

import (
	"slices"

	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/wire"
)

// slicing is a block's slices, with the tree over them. Only a topic that this block or its parent touches costs anything,
// since the empty slices of the others stay as they were.
type slicing struct {
	tree    merkle.Shared[*wire.Slice]
	touched []wire.ChainID // ascending: the topics whose slices are not empty
}

// slice cuts the block, and notes the slot in each topic that it touches.
func (d *Draft) slice() slicing {
	cut := d.cut()
	touched := cut.touched
	s, before := d.next, d.parent.slicing
	changed := slices.Concat(before.touched, touched)
	slices.Sort(changed)
	changed = slices.Compact(changed)
	anew := before.tree.Len() != s.topics.count // the parent was decoded, or has added a chain
	if anew {
		changed = changed[:0]
		for id := range s.topics.count {
			changed = append(changed, wire.ChainID(id))
		}
	}
	leaves, next := make([]merkle.Leaf[*wire.Slice], len(changed)), 0
	for i, id := range changed {
		prev := s.LastSlice(id)
		var slice *wire.Slice
		if next < len(touched) && touched[next] == id {
			slice, s.topics.edit(id).lastSlice = cut.sliceOf(id), s.Slot
			next++
		} else {
			slice = new(wire.Slice) // it may last for good, so it must keep nothing else alive
		}
		slice.Prev = prev
		leaves[i] = merkle.Leaf[*wire.Slice]{Index: int(id), Hash: slice.Digest(), Value: slice}
	}
	if anew {
		return slicing{merkle.NewShared(leaves), touched}
	}
	return slicing{before.tree.With(leaves), touched}
}

// cut divides the body among the topics that it touches.
func (d *Draft) cut() room {
	room := d.roomForSlices()
	for i := range d.body.Batches {
		h, overview := &d.body.Batches[i].Header, room.sliceOf(wire.Overview)
		batch := wire.OrderedBatch{Index: uint16(i), Root: h.Root(), Header: *h}
		overview.Batches = append(overview.Batches, batch)
		overview.Batches[i].Signers = d.body.Batches[i].Signers
		for j, section := range h.Sections {
			batch.Header.Sections = h.Sections[j : j+1 : j+1]
			room.sliceOf(section.Chain).Batches = append(room.sliceOf(section.Chain).Batches, batch)
		}
	}
	for i := range d.body.Reports {
		r, overview := &d.body.Reports[i], room.sliceOf(wire.Overview)
		bare := wire.Report{Chain: r.Chain, Slot: r.Slot, Prev: r.Prev, Fingerprint: r.Fingerprint}
		overview.Reports = append(overview.Reports, bare)
		room.sliceOf(r.Chain).Reports = append(room.sliceOf(r.Chain).Reports, bare)
		for _, verdict := range r.Verdicts {
			for j, id := range verdict.Chains {
				if d.shows(verdict.Chains, j) {
					verdicts := &room.verdicts[room.position[id]]
					*verdicts = append(*verdicts, verdict)
					show(room.sliceOf(id), bare, *verdicts)
				}
			}
		}
	}
	return room
}

// shows reports whether a verdict goes to the chain at a place in its list. A bundle's header may name any number, so
// an honest report may too.
func (d *Draft) shows(chains []wire.ChainID, at int) bool {
	return d.n.HasChain(chains[at]) && !slices.Contains(chains[:at], chains[at])
}

// show adds the last of a chain's verdicts to its slice, whose reports share the memory of that list.
func show(slice *wire.Slice, bare wire.Report, verdicts []wire.Verdict) {
	last := len(slice.Reports) - 1
	if last < 0 || slice.Reports[last].Chain != bare.Chain || slice.Reports[last].Slot != bare.Slot {
		slice.Reports, last = append(slice.Reports, bare), last+1
	}
	first := len(verdicts) - 1 - len(slice.Reports[last].Verdicts)
	slice.Reports[last].Verdicts = slices.Clip(verdicts[first:])
}

// room has an empty slice and an empty list of verdicts for each topic that a block touches, with room for all that cut adds.
type room struct {
	touched  []wire.ChainID // ascending
	position []uint16       // by topic: its place in the lists below
	slices   []wire.Slice
	verdicts [][]wire.Verdict
}

func (r *room) sliceOf(id wire.ChainID) *wire.Slice { return &r.slices[r.position[id]] }

func (d *Draft) roomForSlices() room {
	type tally struct {
		id                         wire.ChainID
		batches, reports, verdicts int
		counted                    int // the last report, from 1, that counts for it
	}
	if len(d.body.Batches)+len(d.body.Reports) == 0 {
		return room{}
	}
	position := make([]uint16, d.next.topics.count)
	tallies := append(make([]tally, 0, 64), tally{batches: len(d.body.Batches), reports: len(d.body.Reports)})
	of := func(chain wire.ChainID) *tally {
		if position[chain] == 0 {
			position[chain], tallies = uint16(len(tallies)), append(tallies, tally{id: chain})
		}
		return &tallies[position[chain]]
	}
	for i := range d.body.Batches {
		for _, section := range d.body.Batches[i].Header.Sections {
			of(section.Chain).batches++
		}
	}
	for i, r := range d.body.Reports {
		count := func(t *tally) {
			if t.counted != i+1 {
				t.reports, t.counted = t.reports+1, i+1
			}
		}
		count(of(r.Chain))
		for k := range r.Verdicts {
			for j, id := range r.Verdicts[k].Chains {
				if d.shows(r.Verdicts[k].Chains, j) {
					of(id).verdicts++
					count(of(id))
				}
			}
		}
	}
	var total tally
	for _, t := range tallies {
		total.batches, total.reports, total.verdicts = total.batches+t.batches, total.reports+t.reports, total.verdicts+t.verdicts
	}
	batches, reports := make([]wire.OrderedBatch, total.batches), make([]wire.Report, total.reports)
	verdicts := make([]wire.Verdict, total.verdicts)
	r := room{make([]wire.ChainID, len(tallies)), position, make([]wire.Slice, len(tallies)), make([][]wire.Verdict, len(tallies))}
	for i, t := range tallies {
		r.touched[i] = t.id
		r.slices[i] = wire.Slice{Batches: carve(&batches, t.batches), Reports: carve(&reports, t.reports)}
		r.verdicts[i] = carve(&verdicts, t.verdicts)
	}
	slices.Sort(r.touched)
	return r
}

// carve takes an empty list of some capacity off an array.
func carve[T any](array *[]T, capacity int) (list []T) {
	if capacity > 0 {
		list, *array = (*array)[:0:capacity], (*array)[capacity:]
	}
	return list
}
