package history

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/core/disklog"
)

// Reclaim makes room while there are gaps: it deletes each lost segment whose records the store has got again. It serves
// one goroutine.
type Reclaim struct {
	store  *Store
	spans  map[disklog.Segment]Gap // the slots of those that were read without damage
	passed disklog.Segment         // the last that this round has looked at
}

// NewReclaim does not block.
func (s *Store) NewReclaim() *Reclaim { return &Reclaim{store: s, spans: map[disklog.Segment]Gap{}} }

// Reclaimable reports whether filling the gaps would free room on the disk. It does not block.
func (s *Store) Reclaimable() bool { return len(s.LostOnDisk()) > 0 }

// LostOnDisk lists the segments on the disk that the store has stopped using. It does not block.
func (s *Store) LostOnDisk() []disklog.Segment {
	st := s.current()
	return slices.DeleteFunc(s.log.Segments(), func(segment disklog.Segment) bool { return st.counts(entry{at: segment.Start()}) })
}

// Drop deletes those of some segments that are lost and on the disk, whether or not the store has their records again.
func (s *Store) Drop(segments []disklog.Segment) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, segment := range s.LostOnDisk() {
		if !slices.Contains(segments, segment) {
			continue
		}
		if err := s.log.Drop(segment); err != nil {
			return err
		}
	}
	return nil
}

// Step reads one segment at most. It returns false at the end of a round, and the next call starts a new one.
func (r *Reclaim) Step() (more bool, err error) {
	for _, segment := range r.store.LostOnDisk() {
		if segment <= r.passed {
			continue
		}
		r.passed = segment
		span, known := r.spans[segment]
		if !known {
			return true, r.measure(segment)
		}
		if err := r.drop(segment, span); err != nil {
			return true, err
		}
	}
	r.passed = 0
	return false, nil
}

// measure leaves a segment with damage to the next round, since nobody knows which slots it has.
func (r *Reclaim) measure(segment disklog.Segment) error {
	span, whole := Gap{After: math.MaxUint64}, true
	err := r.store.log.ReplaySegment(segment, func(e disklog.Entry) bool {
		pieces, _ := unpack(e.Data) // a commit has none
		for i := range pieces {
			span.After, span.Until = min(span.After, pieces[i].Slot-1), max(span.Until, pieces[i].Slot)
		}
		whole = e.Damage == nil
		return whole
	})
	if err != nil || !whole {
		return err
	}
	r.spans[segment] = span
	return r.drop(segment, span)
}

func (r *Reclaim) drop(segment disklog.Segment, span Gap) error {
	s := r.store
	s.writing.Lock()
	defer s.writing.Unlock()
	if !s.state.Has(span.After, span.Until) {
		return nil
	}
	return s.log.Drop(segment)
}
