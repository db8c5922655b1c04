package checkpoint

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// MaxRecords is the most records in one checkpoint.
const MaxRecords = 1 << 20

// prints index a segment's outcomes, sorted: the first 32 bits of the id, then the index of its record. A match is
// only a candidate, and a false one costs the reading of a record.
type prints []uint64

func printOf(id []byte) uint64 { return uint64(binary.BigEndian.Uint32(id)) * MaxRecords }

// encode takes under five bytes for each: the step from the id before, and the index.
func (p prints) encode(data []byte) []byte {
	var last uint64
	data = binary.AppendUvarint(data, uint64(len(p)))
	for _, next := range p {
		data = binary.AppendUvarint(binary.AppendUvarint(data, next/MaxRecords-last), next%MaxRecords)
		last = next / MaxRecords
	}
	return data
}

func (a *Series) readPrints(number uint64) (prints, error) {
	data, err := a.get(number, kindPrints, 0)
	if err != nil {
		return nil, err
	}
	return decodePrints(data)
}

func decodePrints(data []byte) (list prints, err error) {
	err = codec.Decode(data, codec.Func(func(c *codec.Coder) {
		var count, step, index, id uint64
		codec.Uint(c, &count)
		list = make(prints, min(count, uint64(len(data))))
		for i := range list {
			codec.Uint(c, &step)
			codec.Uint(c, &index)
			id += step
			list[i] = id*MaxRecords + index
		}
	}))
	return list, err
}

// search is one call of Find.
type search struct {
	missing map[wire.ID]struct{}
	found   []Found
}

// Find returns the pages with the outcomes of some ids, and the ids that have none since a.Since. It looks in the
// records that are not saved yet, too.
func (a *Series) Find(ids []wire.ID, unsaved []*Record) (found []Found, missing map[wire.ID]struct{}, err error) {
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
		wanted := printOf(ids[i][:])
		for at, _ := slices.BinarySearch(p, wanted); at < len(p) && p[at]-wanted < MaxRecords; at++ {
			indexes = append(indexes, uint32(p[at]-wanted))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// examine takes the pages of a record that have a missing id, and returns the ids that are still missing.
func (s *search) examine(r *Record, ids []wire.ID) ([]wire.ID, error) {
	for index, page := range r.Pages {
		var outcomes wire.Outcomes
		if err := codec.Decode(page.Outcomes, &outcomes); err != nil {
			return nil, err
		}
		before := len(s.missing)
		for i := range outcomes {
			delete(s.missing, outcomes[i].ID)
		}
		if len(s.missing) == before {
			continue
		}
		s.found = append(s.found, Found{r.Page(index), outcomes})
	}
	return slices.DeleteFunc(ids, func(id wire.ID) bool {
		_, missing := s.missing[id]
		return !missing
	}), nil
}

func (a *Series) record(number uint64, index uint32) (*Record, error) {
	data, err := a.get(number, kindRecord, index)
	if err != nil {
		return nil, err
	}
	r, _, err := decodeRecord(data)
	return r, err
}

// Roots lists up to limit changes of the root, from a slot on. The root at a.Since counts as the first change.
func (a *Series) Roots(from wire.Slot, limit int, unsaved []*Record) ([]wire.SlotRoot, error) {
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
