package history

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Lose stops using the segments that some stretches of the log touch, so their slots become gaps. It reports whether
// any did. The files stay until their records have been got again, since a Salvage may yet read them. An archived table with a chunk
// there goes too, with the segments that it led to.
func (s *Store) Lose(damage ...disklog.Stretch) (bool, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	var lost []disklog.Segment
	for _, stretch := range damage {
		for segment := range stretch.Segments() {
			if s.state.counts(entry{at: segment.Start()}) {
				lost = append(lost, segment)
			}
		}
	}
	if s.move != nil && slices.ContainsFunc(damage, s.move.moved.archived.chunks.Overlaps) {
		s.abandonMove()
	}
	return s.lose(lost, func(t *table) bool { return slices.ContainsFunc(damage, t.archived.chunks.Overlaps) })
}

// lose gives up some segments, and some of the archived tables.
func (s *Store) lose(lost []disklog.Segment, broken func(*table) bool) (bool, error) {
	next := *s.state
	gone := slices.DeleteFunc(slices.Clone(next.tables), func(t *table) bool { return t.archived == nil || !broken(t) })
	if len(lost)+len(gone) == 0 {
		return false, nil
	}
	unindexed := newIndex(&state{tables: gone, lost: next.lost}, nil)
	for e := range unindexed.blocksFrom(0) {
		if len(lost) == 0 || lost[len(lost)-1] != e.at.Segment() {
			lost = append(lost, e.at.Segment())
		}
	}
	if _, err := unindexed.failure(); errors.Is(err, errIndex) {
		return true, s.forget(next.End)
	} else if err != nil {
		return false, err
	}
	slices.Sort(lost)
	// A block has all the records since the block before it, unless a gap lies between.
	var after, slot wire.Slot
	var used []disklog.Segment
	index := newIndex(&next, nil)
	for e := range index.blocksFrom(0) {
		if e.key.slot() > slot {
			after, slot = slot, e.key.slot()
		}
		if _, found := slices.BinarySearch(lost, e.at.Segment()); found {
			next.Coverage = next.without(Gap{after, slot, next.End.Time})
			if len(used) == 0 || used[len(used)-1] != e.at.Segment() {
				used = append(used, e.at.Segment())
			}
		}
	}
	if _, err := index.failure(); errors.Is(err, errIndex) {
		return true, s.forget(next.End)
	} else if err != nil {
		return false, err
	}
	news := len(used) > 0
	if last := s.log.End().Segment(); slices.Contains(lost, last) {
		if err := s.log.Roll(); err != nil {
			return false, err
		}
		used = append(used, last)
	}
	if len(used)+len(gone) == 0 {
		return false, nil
	}
	next.tables = without(next.tables, gone)
	next.lost = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.lost, used))))
	if err := s.save(next); err != nil {
		return false, err
	}
	return news, nil
}

// loseTable gives up the whole index, since nobody knows what a damaged table had.
func (s *Store) loseTable(t *table) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if !slices.Contains(s.state.tables, t) {
		return nil
	}
	return s.forget(s.state.End)
}

// forget empties the index. All up to end is then a gap, and all segments so far are lost.
func (s *Store) forget(end Mark) error {
	s.abandonMerges()
	lost := s.log.Segments()
	if err := s.log.Roll(); err != nil {
		return err
	}
	return s.save(state{owner: s.state.owner, Coverage: Coverage{}.with(end, end), lost: lost})
}

// dropLost deletes the lost segments that are on the disk.
func (s *Store) dropLost() error {
	for _, segment := range s.LostOnDisk() {
		if err := s.log.Drop(segment); err != nil {
			return err
		}
	}
	return nil
}
