package sequencer

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/core/disklog"
)

// search looks for a damaged page in the node's own segments while its peers are asked for it. They may all have lost
// the same entries of their indexes, since they write them at the same moment.
type search struct {
	store *store
	busy  bool
	found bool // the index has changed since the scrubber last looked
	// A search that finds nothing is not made again from the same segment for a while.
	failedFrom disklog.Segment
	restUntil  time.Time
}

func (s *search) start(number pageNumber) {
	if s.busy {
		return
	}
	s.busy = true
	file := s.store.file
	var first disklog.Segment
	var count int
	var entry disklog.Position
	var err error
	s.store.cfg.Work(func() {
		if entry, err = file.position(number); err == nil {
			first, count, err = file.searchFor(number)
		}
	}, func() {
		if err != nil || (first == s.failedFrom && s.store.cfg.Now().Before(s.restUntil)) {
			s.busy = false
			return
		}
		s.failedFrom = first
		s.step(number, entry, first, count)
	})
}

// step reads one segment, and goes on until the page's entry has changed, also by a repair.
func (s *search) step(number pageNumber, entry disklog.Position, segment disklog.Segment, left int) {
	file, cfg, end := s.store.file, s.store.cfg, max(s.store.pages, s.store.listed)
	if left == 0 || file.log.End() == 0 {
		s.busy, s.restUntil = false, cfg.Now().Add(disklog.ScrubPause)
		return
	}
	if s.store.inherited.Covers(segment.Start()) { // only the backfill can tell those pages from another log's
		own := max(s.store.inherited.To.Segment(), segment+1)
		s.step(number, entry, own, max(left-int(own-segment), 1))
		return
	}
	var changed bool
	var now disklog.Position
	var err, unread error
	cfg.Work(func() {
		changed, err = file.reindex(file.log.WithArchive(), segment.Whole(), end, number)
		now, unread = file.position(number)
	}, func() {
		s.found = s.found || changed
		if err = errors.Join(err, unread); err != nil || now != entry { // the page's next reader starts it again
			s.busy, s.failedFrom = false, 0
			return
		}
		s.step(number, entry, segment%file.log.End().Segment()+1, left-1)
	})
}
