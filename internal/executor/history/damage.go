package history

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/wire"
)

// Lose gives up a damaged segment of the log, whose slots become gaps. It reports whether that is news.
func (s *Store) Lose(segment disklog.Segment) (bool, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	next := *s.state
	at, known := slices.BinarySearch(next.lost, segment)
	if known {
		return false, nil
	}
	// A block has all the records since the block before it, unless a gap lies between.
	var after, slot wire.Slot
	index := newIndex(&next)
	for e := range index.blocksFrom(0) {
		if e.key.slot() > slot {
			after, slot = slot, e.key.slot()
		}
		if e.at.Segment() == segment {
			next.Coverage = next.without(Gap{after, slot, next.End.Time})
		}
	}
	if _, err := index.failure(); errors.Is(err, errIndex) {
		return true, s.forget(next.End)
	} else if err != nil {
		return false, err
	}
	if segment == s.log.End().Segment() {
		if err := s.log.Roll(); err != nil {
			return false, err
		}
	}
	next.lost = slices.Insert(slices.Clone(next.lost), at, segment)
	if err := s.save(next); err != nil {
		return false, err
	}
	return true, s.log.Drop(segment)
}

// loseTable gives up everything, since nobody knows what a damaged table had.
func (s *Store) loseTable(t *table) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if !slices.Contains(s.state.tables, t) {
		return nil
	}
	return s.forget(s.state.End)
}

// forget empties the store. All up to end is then a gap.
func (s *Store) forget(end Mark) error {
	s.abandonMerges()
	if err := s.log.Roll(); err != nil {
		return err
	}
	if err := s.save(state{owner: s.state.owner, Coverage: Coverage{}.with(end, end)}); err != nil {
		return err
	}
	return s.log.DropBefore(s.log.End())
}
