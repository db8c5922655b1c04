package history

import (
	"cmp"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxFindBytes of outcomes are read by one Find at most.
const maxFindBytes = 32 << 20

// Miss says why an id was not found.
type Miss uint8

// The zero Miss is that of an id that was found.
const (
	Absent    Miss = iota + 1 // it has no outcome, unless in a gap
	Archived                  // it may have one that a view of the Disk cannot read
	NotRecent                 // it has none after ArchivedUntil, and a view of the Disk cannot say more
	Skipped                   // Find had read too much
)

// Find returns the pages with the outcomes of some ids, and the ids that it did not find.
func (v *View) Find(ids []wire.ID) (found []Found, missing map[wire.ID]Miss, err error) {
	s := search{missing: make(map[wire.ID]Miss, len(ids))}
	for _, id := range ids {
		s.missing[id] = Absent
	}
	if err := s.inMemory(ids, v.unsaved); err != nil {
		return nil, nil, err
	}
	local, archived := v.index.split(-1)
	if err := s.inBlocks(v, v.candidates(local, s.absent(ids))); err != nil {
		return nil, nil, err
	}
	if len(archived) > 0 {
		if err := s.inBlocks(v, s.archivedCandidates(v, archived, s.absent(ids))); err != nil {
			return nil, nil, err
		}
	}
	return s.found, s.missing, nil
}

// absent returns those of some ids that have no outcome so far, by key.
func (s *search) absent(ids []wire.ID) []wire.ID {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id wire.ID) bool { return s.missing[id] != Absent })
	slices.SortFunc(ids, func(a, b wire.ID) int { return cmp.Compare(keyOfID(&a), keyOfID(&b)) })
	return ids
}

// archivedCandidates notes all the chunks that it lacks in one try.
func (s *search) archivedCandidates(v *View, cursors []*cursor, ids []wire.ID) (list []candidate) {
	var lacking error
	var entries int
	for _, c := range cursors {
		entries += int(c.count)
	}
	for i, id := range ids {
		switch {
		case v.Source == Disk:
			s.missing[id] = NotRecent
		case min(i*len(cursors)*chunkEntries, entries)*entryBytes > maxFindBytes:
			s.missing[id] = Skipped
		default:
			list = append(list, v.candidates(cursors, ids[i:i+1])...)
			for _, c := range cursors {
				if errors.Is(c.err, disklog.ErrArchived) {
					lacking, c.err = c.err, nil
				}
			}
		}
	}
	cursors[0].err = cmp.Or(cursors[0].err, lacking)
	return list
}

// inBlocks reads the newest first.
func (s *search) inBlocks(v *View, candidates []candidate) (err error) {
	if err := v.indexError(); err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.at, a.at) })
	var lacking []disklog.Record
	for _, c := range candidates {
		if v.lacks(c.at) {
			lacking = append(lacking, blockBefore(c.at, 0))
		}
	}
	if len(lacking) > 0 {
		v.want(slices.Values(lacking), len(lacking), maxWantedBytes)
		return disklog.ErrArchived
	}
	var miss Miss // of the last block
	for i, c := range candidates {
		if i == 0 || c.at != candidates[i-1].at {
			if miss, err = s.inBlock(v, c.at); err != nil {
				return err
			}
		}
		if s.missing[c.id] != 0 {
			s.missing[c.id] = max(s.missing[c.id], miss)
		}
	}
	return nil
}

// candidate is a block that has an id, or one with the same key.
type candidate struct {
	id wire.ID
	at disklog.Position
}

func (v *View) candidates(cursors []*cursor, ids []wire.ID) (list []candidate) {
	for _, c := range cursors {
		for _, id := range ids {
			k := keyOfID(&id)
			for i := c.search(entry{key: k}); i < c.count && c.at(i).key == k; i++ {
				if e := c.at(i); v.index.counts(e) {
					list = append(list, candidate{id, e.at})
				}
			}
		}
	}
	return list
}

// search is one call of Find.
type search struct {
	missing map[wire.ID]Miss
	found   []Found
	bytes   int
}

func (s *search) inMemory(ids []wire.ID, records []*Record) error {
	var filter [1 << 13]bool // spares most keys the map
	wanted := make(map[key]bool, len(ids))
	for i := range ids {
		k := keyOfID(&ids[i])
		wanted[k], filter[k%key(len(filter))] = true, true
	}
	isWanted := func(k key) bool { return filter[k%key(len(filter))] && wanted[k] }
	for i := len(records) - 1; i >= 0 && len(s.missing) > 0; i-- {
		r := records[i]
		if !slices.ContainsFunc(r.keys, isWanted) {
			continue
		}
		for _, p := range r.pieces() {
			if slices.ContainsFunc(r.keys[p.first:][:p.page.Count], isWanted) {
				if err := s.examine(&p, r.decoded.Value()); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// inBlock returns what can be said of the ids that it does not find.
func (s *search) inBlock(v *View, at disklog.Position) (Miss, error) {
	if s.bytes >= maxFindBytes {
		return Skipped, nil
	}
	pieces, err := v.read(at)
	if errors.Is(err, disklog.ErrArchived) {
		return Archived, nil
	}
	for i := 0; i < len(pieces) && err == nil; i++ {
		err = s.examine(&pieces[i], nil)
	}
	return Absent, err
}

// examine takes all the outcomes of the piece's slot, or nil.
func (s *search) examine(p *piece, all *wire.Outcomes) error {
	var outcomes wire.Outcomes
	if p.pages == 0 {
		return nil
	} else if all != nil {
		outcomes = (*all)[p.first:][:p.page.Count]
	} else if err := codec.Borrow(p.page.Outcomes, &outcomes); err != nil {
		return err
	}
	before := len(s.missing)
	for i := range outcomes {
		delete(s.missing, outcomes[i].ID)
	}
	if s.bytes += len(p.page.Outcomes); len(s.missing) < before {
		s.found = append(s.found, pageOf(p.SlotRoot, p.time, p.first, outcomes, p.tree))
	}
	return nil
}
