package archive

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// MaxRecords is the most records in one checkpoint.
const MaxRecords = 1 << 20

// prints index a segment's outcomes in eight bytes each, sorted: the first 44 bits of the id, then the index of its
// record. A match is only a candidate.
type prints []uint64

func printOf(id *wire.ID) uint64 { return binary.BigEndian.Uint64(id[:]) &^ (MaxRecords - 1) }

func (a *Archive) readPrints(number uint64) (prints, error) {
	data, err := a.get(number, kindPrints, 0)
	list := make(prints, len(data)/8)
	for i := range list {
		list[i] = binary.BigEndian.Uint64(data[8*i:])
	}
	return list, err
}

// Record is what is kept of a slot that changed the root.
type Record struct {
	wire.SlotRoot
	Outcomes []byte // encoded, or empty if there were none
	prints   prints // sorted, and with index zero
}

// NewRecord encodes a slot's outcomes.
func NewRecord(root wire.SlotRoot, outcomes wire.Outcomes) *Record {
	r := &Record{SlotRoot: root, prints: make(prints, len(outcomes))}
	size := 0
	for i := range outcomes {
		r.prints[i] = printOf(&outcomes[i].ID)
		size += 48 + len(outcomes[i].Result)
	}
	if slices.Sort(r.prints); len(outcomes) > 0 {
		r.Outcomes = codec.Append(make([]byte, 0, size), &outcomes)
	}
	return r
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.SlotRoot.Code(c)
	c.Bytes(&r.Outcomes, 1<<31-1)
}

// Found is a slot that has the outcome of an id that was looked for.
type Found struct {
	*Record
	Digest sig.Hash // as wire.Attestation.Outcomes
	Count  uint32
}

// search is one call of Find.
type search struct {
	missing map[wire.ID]struct{}
	found   []Found
}

// Find returns the slots with the outcomes of some ids, and the ids that have none since a.Since. It looks in the
// records that are not saved yet, too.
func (a *Archive) Find(ids []wire.ID, unsaved []*Record) (found []Found, missing map[wire.ID]struct{}, err error) {
	s := search{missing: make(map[wire.ID]struct{}, len(ids))}
	for _, id := range ids {
		s.missing[id] = struct{}{}
	}
	ids = slices.Clone(ids)
	for _, r := range slices.Backward(unsaved) {
		if len(r.prints.candidates(ids)) > 0 {
			if ids, err = s.examine(r, ids); err != nil {
				return nil, nil, err
			}
		}
	}
	for i := len(a.segments) - 1; i >= 0 && len(ids) > 0; i-- {
		for _, index := range a.segments[i].prints.candidates(ids) {
			r, err := a.record(a.segments[i].number, index)
			if err == nil {
				ids, err = s.examine(r, ids)
			}
			if err != nil {
				return nil, nil, err
			}
		}
	}
	return s.found, s.missing, nil
}

// candidates lists the records that may have one of the ids.
func (p prints) candidates(ids []wire.ID) (indexes []uint32) {
	for i := range ids {
		wanted := printOf(&ids[i])
		for at, _ := slices.BinarySearch(p, wanted); at < len(p) && p[at]-wanted < MaxRecords; at++ {
			indexes = append(indexes, uint32(p[at]-wanted))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// examine takes a record if it has a missing id, and returns the ids that are still missing.
func (s *search) examine(r *Record, ids []wire.ID) ([]wire.ID, error) {
	var outcomes wire.Outcomes
	if err := codec.Decode(r.Outcomes, &outcomes); err != nil {
		return nil, err
	}
	before := len(s.missing)
	for i := range outcomes {
		delete(s.missing, outcomes[i].ID)
	}
	if len(s.missing) == before {
		return ids, nil
	}
	s.found = append(s.found, Found{r, outcomes.Tree().Root(), uint32(len(outcomes))})
	return slices.DeleteFunc(ids, func(id wire.ID) bool {
		_, missing := s.missing[id]
		return !missing
	}), nil
}

func (a *Archive) record(number uint64, index uint32) (*Record, error) {
	data, err := a.get(number, kindRecord, index)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, codec.Decode(data, r)
}

// Roots lists up to limit changes of the root, from a slot on. The root at a.Since counts as the first change.
func (a *Archive) Roots(from wire.Slot, limit int, unsaved []*Record) ([]wire.SlotRoot, error) {
	var roots []wire.SlotRoot
	add := func(root wire.SlotRoot) bool {
		if root.Slot >= from && len(roots) < limit {
			roots = append(roots, root)
		}
		return len(roots) < limit
	}
	add(a.Since.SlotRoot)
	err := a.eachRecord(from, unsaved, func(r *Record) bool { return add(r.SlotRoot) })
	return roots, err
}
