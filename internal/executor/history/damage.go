package history

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/wire"
)

// Lose stops using the segments that some stretches of the log touch, so their slots become gaps. It reports whether
// any did. The files stay until their records have been got again, since a Salvage may yet read them.
func (s *Store) Lose(damage ...disklog.Stretch) (bool, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	next := *s.state
	var lost []disklog.Segment
	for _, stretch := range damage {
		for segment := range stretch.Segments() {
			if next.counts(entry{at: segment.Start()}) {
				lost = append(lost, segment)
			}
		}
	}
	if len(lost) == 0 {
		return false, nil
	}
	slices.Sort(lost)
	// A block has all the records since the block before it, unless a gap lies between.
	var after, slot wire.Slot
	var used []disklog.Segment
	index := newIndex(&next)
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
	if len(used) == 0 {
		return false, nil
	}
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
