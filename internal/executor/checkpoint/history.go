package checkpoint

import (
	"cmp"
	"slices"
	"sort"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// search is one call of Find.
type search struct {
	missing map[wire.ID]struct{}
	wanted  prints // of the ids that were missing at first
	found   []Found
}

// Find returns the pages with the outcomes of some ids, and the ids that have none since a.Since. It looks in the
// records that are not saved yet, too.
func (a *Series) Find(ids []wire.ID, unsaved []*Record) (found []Found, missing map[wire.ID]struct{}, err error) {
	s := search{missing: make(map[wire.ID]struct{}, len(ids))}
	for _, id := range ids {
		s.missing[id] = struct{}{}
	}
	s.wanted = printsOf(ids)
	for _, r := range slices.Backward(unsaved) {
		if err == nil && len(r.prints.candidates(nil, s.wanted)) > 0 {
			err = s.examine(r)
		}
	}
	r := a.reader()
	defer r.close()
	if err == nil {
		err = s.follow(r, a.segments, a.recent.candidates(nil, s.wanted))
	}
	for end := len(a.segments); end > 0 && len(s.missing) > 0 && err == nil; end-- {
		var candidates []uint32
		if candidates, err = r.candidates(a.segments[end-1], s.wanted); err == nil {
			err = s.follow(r, a.segments[:end], candidates)
		}
	}
	return s.found, s.missing, err
}

// follow examines the records that candidates point to, among the last of some segments.
func (s *search) follow(r *reader, segments []*segment, candidates []uint32) error {
	slices.Sort(candidates)
	for _, c := range slices.Compact(candidates) {
		last := len(segments) - 1
		back := int((segments[last].name.number - uint64(c/MaxRecords)) % segmentTags)
		if back > last { // it is no longer kept
			continue
		}
		record, err := r.record(segments[last-back], c%MaxRecords)
		if err == nil {
			err = s.examine(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// examine takes the pages of a record that have a missing id.
func (s *search) examine(r *Record) error {
	for index, page := range r.Pages {
		var outcomes wire.Outcomes
		if err := codec.Decode(page.Outcomes, &outcomes); err != nil {
			return err
		}
		before := len(s.missing)
		for i := range outcomes {
			delete(s.missing, outcomes[i].ID)
		}
		if len(s.missing) == before {
			continue
		}
		s.found = append(s.found, r.Page(index, outcomes))
	}
	return nil
}

func (r *reader) record(s *segment, index uint32) (*Record, error) {
	data, err := r.get(&s.file, kindRecord, index)
	if err != nil {
		return nil, err
	}
	record, _, err := decodeRecord(data)
	return record, err
}

// records returns all of a segment's, with their ids.
func (r *reader) records(s *segment) (list []*Record, err error) {
	for index := range s.counts[kindRecord] {
		record, err := r.record(s, index)
		if err == nil {
			err = record.index()
		}
		if err != nil {
			return nil, err
		}
		list = append(list, record)
	}
	return list, nil
}

// recordsUntil counts a segment's records up to a slot.
func (r *reader) recordsUntil(s *segment, slot wire.Slot) (count uint32, err error) {
	if slot >= s.end.Slot {
		return s.counts[kindRecord], nil
	}
	count = uint32(sort.Search(int(s.counts[kindRecord]), func(index int) bool {
		record, failed := r.record(s, uint32(index))
		err = cmp.Or(err, failed)
		return failed != nil || record.Slot > slot
	}))
	return count, err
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
