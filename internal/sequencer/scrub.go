package sequencer

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

const (
	scrubEvery = time.Second
	// A step reads leastScrubBytes of pages, or more in a long log, and looks at scrubEntries of the index.
	leastScrubBytes = 1 << 20
	scrubEntries    = 1 << 16
	// maxSuspects bounds the stretches that wait for a pass. Past it, the pass takes the whole log.
	maxSuspects = 1024
)

// scrubber finds damaged pages before a reader does, and has them repaired. One pass goes round the pages on the
// disk. Another takes those in archived segments that are known to be damaged, so a slow archive delays only that.
type scrubber struct {
	cfg      node.Config
	store    *store
	repairer *repairer
	archiver *disklog.Archiver // nil until the log has taken up its archive

	disk, archive      pass
	restUntil          time.Time
	suspects, checking []disklog.Stretch
	// doubts says that some of those are news. The archiver also repeats what it has told before.
	doubts bool
}

func newScrubber(cfg node.Config, store *store, repairer *repairer, room *disklog.Room) *scrubber {
	s := &scrubber{cfg: cfg, store: store, repairer: repairer}
	store.takeUp(func() {
		s.archiver = disklog.NewArchiver(cfg, store.file.log, room, s)
		store.onSynced = (&packPace{archiver: s.archiver, rangeSlots: cfg.Archiving.Packing.Range()}).follow
	})
	if cfg.Archiving.Archive == nil { // or else the archiver tells of segments that are nowhere
		next := disklog.Segment(1)
		for _, segment := range store.file.log.Segments() {
			if segment > next {
				s.suspects, s.doubts = append(s.suspects, disklog.Stretch{From: next.Start(), To: segment.Start()}), true
			}
			next = segment + 1
		}
	}
	if passed, err := hasMark(cfg, passedMark); passed || err != nil { // any pass checks the entries that lead nowhere
		s.suspects, s.doubts = append(s.suspects, disklog.Stretch{}), true
	}
	return s
}

// whole reports whether the node can be taken to hold every page outside its gap: none is known to be lost, or is yet to be looked for
// after a loss. An archive that gives no answer may be gone for good, so what lies there does not count.
func (s *scrubber) whole() bool { return !s.doubts && len(s.store.lacking) == 0 && s.archiveHolds() }

func (s *scrubber) archiveHolds() bool {
	log := s.store.file.log
	return (s.archiver != nil && s.archiver.Vouches()) || len(log.Segments()) == int(log.End().Segment())
}

// relisting reports whether some archived pages are still unknown to the archive's scrub.
func (s *scrubber) relisting() bool { return s.archiver != nil && s.archiver.Relisting() }

func (s *scrubber) crowded() bool { return s.archiver != nil && s.archiver.Crowded() }

// archiveFault reports whether it is for the archive that the node is not whole.
func (s *scrubber) archiveFault() bool {
	return s.cfg.Archiving.Archive != nil && (s.doubts || s.store.lacksArchived || !s.archiveHolds())
}

type pass struct {
	next pageNumber
	busy bool
}

// Movable implements disklog.Owner.
func (s *scrubber) Movable(segment disklog.Segment) bool { return segment < s.store.newest.Segment() }

// Suspect implements disklog.Owner.
func (s *scrubber) Suspect(damage []disklog.Stretch) {
	s.doubts = s.doubts || !s.archiver.Vouches() // which news ends
	if s.suspects = append(s.suspects, damage...); len(s.suspects) > maxSuspects {
		s.suspects = []disklog.Stretch{{To: s.store.file.log.End()}}
	}
}

func (s *scrubber) tick() {
	// No peer may have the page that is being asked for. If it is still damaged, its next reader asks again.
	if p := s.repairer.fetch.page; p != nil && (s.store.search.found || !s.store.lacking[p.number()]) {
		s.repairer.fetch.stop()
	}
	s.store.search.found = false
	s.store.retry()
	log := s.store.file.log
	if !s.cfg.Now().Before(s.restUntil) {
		s.step(&s.disk, log.Reader, func(segment disklog.Segment) bool { return !log.Archived(segment) }, func(ended bool) {
			if ended {
				s.restUntil = s.cfg.Now().Add(disklog.ScrubPause)
				s.store.metrics.scrubPasses.Inc()
			}
		})
	}
	s.checkSuspects()
}

// checkSuspects does not rest between its steps, since the node may be unready until they end.
func (s *scrubber) checkSuspects() {
	if s.checking == nil {
		s.checking, s.suspects = s.suspects, nil
	}
	checking := s.checking
	if checking == nil {
		s.doubts = false
		return
	}
	s.step(&s.archive, s.store.file.log.WithArchive(), func(segment disklog.Segment) bool {
		return slices.ContainsFunc(checking, segment.Whole().Overlaps)
	}, func(ended bool) {
		if ended {
			s.checking = nil
		}
		s.checkSuspects()
	})
}

// step calls sound if it finds no fault.
func (s *scrubber) step(p *pass, from disklog.Reader, wanted func(disklog.Segment) bool, sound func(ended bool)) {
	if p.busy || s.repairer.busy() {
		return
	}
	p.busy = true
	next, end, file := p.next, s.store.pages, s.store.file
	gap, limit := file.gap.get(), end
	if gap.has(next) {
		next = min(gap.to, end)
	} else if next < gap.from {
		limit = min(gap.from, end)
	}
	var err error
	s.cfg.Work(func() { next, err = file.scrub(from, next, min(limit, next+scrubEntries), wanted) }, func() {
		if errors.Is(err, errPageDamaged) && file.givenUp(next) {
			next, err = min(file.pastLost(next), limit), nil
		}
		switch p.busy, p.next = false, next; {
		case errors.Is(err, errPageDamaged):
			s.store.damaged(next) // the next step looks again
		case err == nil:
			if next >= end {
				p.next = 0
			}
			sound(next >= end)
		case !errors.Is(err, disklog.ErrUnreachable) && !errors.Is(err, errInGap):
			s.cfg.Log.Warn("reading stored slots failed; trying again", "error", err)
		}
	})
}

// scrub checks the pages from one up to another that lie in wanted segments, or may, since their entries are in doubt.
// It stops at its budget or at an error, and returns the page that it has come to.
func (f *pageFile) scrub(
	from disklog.Reader, next, end pageNumber, wanted func(disklog.Segment) bool,
) (pageNumber, error) {
	positions, doubtful, err := f.judgedPositions(next, int(end-next))
	if err != nil {
		return next, err
	}
	budget, want := f.log.ScrubRate(leastScrubBytes), false
	for i, at := range positions {
		if i == 0 || at.Segment() != positions[i-1].Segment() {
			want = wanted(at.Segment())
		}
		if want || doubtful[i] {
			_, records, err := f.records(from, next, 1+pageSlots)
			if err != nil && !errors.Is(err, disklog.ErrArchived) { // that is for the archive's pass
				return next, err
			}
			for _, record := range records {
				budget -= len(record)
			}
		}
		if next++; budget <= 0 {
			break
		}
	}
	return next, nil
}
