package disklog

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/core/node"
)

// A read that fails says nothing of its file (answers.go), so the file is only put in doubt. It is bad after MaxStrikes with no answer
// of its own.
const (
	strikesPerStep = 2
	// maxProbes are on their way at once.
	maxProbes = 16
	// maxFailedReads are kept for the scrub's next step. Other files come to it when they fail again.
	maxFailedReads = 256
)

// doubt is a file that is asked for until it answers, or proves to be lost or bad.
type doubt struct {
	segment  Segment
	failed   piece // of a reader; if it is empty, the file's last byte is asked for
	wasRead  bool  // that reader did get its piece, though the file counts as away
	ofReview bool
	strikes  int
	askAt    time.Time
}

// piece is some bytes of a file.
type piece struct{ offset, length int64 }

func lastByte(l listing) piece { return piece{l.size - 1, 1} }

// like is as many bytes at the end of another file.
func (p piece) like(l listing) piece { return piece{max(l.size-p.length, 0), min(p.length, l.size)} }

// failedReads has one read for each of some files, until the scrub takes them.
type failedReads struct {
	mu     sync.Mutex
	doubts []*doubt
}

func (f *failedReads) add(d *doubt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.doubts) < maxFailedReads && !slices.ContainsFunc(f.doubts, d.repeats) {
		f.doubts = append(f.doubts, d)
	}
}

func (f *failedReads) take() (doubts []*doubt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	doubts, f.doubts = f.doubts, nil
	return doubts
}

// repeats reports whether a reader has put the same file in doubt before.
func (d *doubt) repeats(other *doubt) bool {
	return d.segment == other.segment && other.failed.length > 0
}

func (s *scrub) isDue(d *doubt) bool {
	return (d.ofReview || !s.reviewing) && !d.askAt.After(s.cfg.Now())
}

// ask settles the first doubts that are due. If there are none, it asks the witness.
func (s *scrub) ask() {
	files, witness, lost := s.log.segments, s.witness, maps.Clone(s.known)
	for _, d := range files.failed.take() {
		if d.ofReview = slices.Contains(s.rotten, d.segment); !slices.ContainsFunc(s.doubts, d.repeats) {
			if s.doubts = append(s.doubts, d); d.wasRead {
				s.doubts = append(s.doubts, &doubt{segment: d.segment})
			}
		}
	}
	var due []*doubt
	s.doubts = slices.DeleteFunc(s.doubts, func(d *doubt) bool {
		take := len(due) < maxProbes && s.isDue(d)
		if take {
			due = append(due, d)
		}
		return take
	})
	if len(due) == 0 {
		due = []*doubt{{}}
	}
	s.silentSince = cmp.Or(s.silentSince, s.cfg.Now())
	findings, running := make([]finding, len(due)), len(due)
	for i, d := range due {
		s.cfg.Work(func() { findings[i] = files.try(d, witness, lost) }, func() {
			if running--; running == 0 {
				s.step(s.judge(due, findings))
			}
		})
	}
}

// finding is what came of asking for a file.
type finding struct {
	own     error   // of that file
	silence error   // nil if any file has answered
	asked   Segment // the last, which may be the witness
	lost    bool    // that is the witness, and it is missing or too short
}

// try asks for a file, and for the witness if that gives no answer. It counts the doubt's strikes.
func (s *segments) try(d *doubt, witnessFrom Segment, lost map[Segment]bool) (f finding) {
	l, err := s.fileOf(d.segment)
	for range strikesPerStep {
		read := cmp.Or(d.failed, lastByte(l))
		if f.own = err; err == nil {
			if d.failed.length == 0 && s.peeks(d.segment, l) {
				return finding{asked: d.segment}
			}
			if f.own = s.probe(d.segment, l, read); isAnswer(f.own) {
				return finding{own: f.own, asked: d.segment}
			}
		}
		var witness listing
		if f.asked, witness, f.silence = s.witnessFrom(witnessFrom, lost); f.asked == d.segment {
			f.asked, witness, f.silence = s.fileFrom(d.segment + 1)
		}
		like := read.like(witness)
		if f.asked == d.segment { // it is the only file, so its other end must do
			if like = lastByte(l); read.offset > 0 {
				like.offset = 0
			}
		}
		if f.asked != 0 && (err == nil || !s.peeks(f.asked, witness)) { // after a read that has failed, only a read will do
			f.silence = s.probe(f.asked, witness, like)
		}
		f.lost = f.asked != 0 && AnswerOf(f.silence).IsLoss()
		if answered := f.asked != 0 && isAnswer(f.silence); !answered && (err != nil || !s.beside.answers(read)) {
			break
		}
		if f.silence = nil; err != nil {
			break
		}
		d.strikes++
	}
	if err != nil && !errors.Is(err, ErrGone) {
		f.silence = err
	}
	return f
}

// answers reports whether the archive answers a like read of a file of this log, which may be nil.
func (s *segments) answers(read piece) bool {
	if s == nil {
		return false
	}
	segment, l, _ := s.fileFrom(Segment(s.catalog.last.Load()))
	return segment != 0 && isAnswer(s.probe(segment, l, read.like(l)))
}

// isAnswer reports whether a probe's result shows that the archive works.
func isAnswer(failure error) bool { return AnswerOf(failure) != Unavailable }

// judge reports the files that are lost or bad, and keeps the open doubts. It returns an error if no file has answered.
func (s *scrub) judge(asked []*doubt, findings []finding) (silence error) {
	var damage []Stretch
	lose := func(segment Segment) {
		if !s.known[segment] && !slices.ContainsFunc(damage, segment.Whole().Overlaps) {
			damage = appendStretch(damage, segment.Whole())
		}
	}
	silence, s.witness = findings[0].silence, s.nextWitness()
	for i, d := range asked {
		f := findings[i]
		if f.silence == nil {
			silence, s.witness = nil, f.asked
		}
		if d.strikes >= MaxStrikes {
			s.log.segments.badFiles.Store(d.segment, true)
			s.askAll = s.askAll || !s.known[d.segment]
		}
		switch {
		case f.own == nil:
			if s.mayReturn(d.segment) && d.failed.length == 0 {
				s.clear(d.segment)
			}
		case errors.Is(f.own, ErrCorrupt) || s.log.segments.isBad(d.segment):
			if lose(d.segment); d.wasRead && s.known[d.segment] { // the owner may have come to rely on it again
				s.owner.Suspect([]Stretch{d.segment.Whole()})
			}
		case !errors.Is(f.own, ErrGone):
			d.askAt, s.doubts = s.cfg.Now().Add(retryEvery), append(s.doubts, d)
		case f.silence != nil && f.asked != 0 && len(s.doubts) == 0:
			s.doubts = append(s.doubts, &doubt{segment: f.asked, ofReview: s.reviewing})
		}
		if f.lost {
			lose(f.asked)
		}
	}
	s.report(damage, true)
	return silence
}

// nextWitness strides by the golden ratio, which soon leaves any run of bad files. A random choice can stay in one for long.
func (s *scrub) nextWitness() Segment {
	s.spread += 0x9e3779b9
	return Segment(uint64(s.spread)*uint64(s.last())>>32) + 1
}

// fileOf returns ErrGone unless the catalog names a file for a segment that has left the disk.
func (s *segments) fileOf(segment Segment) (listing, error) {
	l, err := s.catalog.get(segment)
	if isAny(err, errUnlisted, errHalfRead) || (err == nil && (l.size == 0 || s.has(segment))) {
		return listing{}, ErrGone
	}
	return l, err
}

// witnessFrom prefers a file that the log still counts on, since one that is known to be lost cannot show a further loss.
func (s *segments) witnessFrom(from Segment, lost map[Segment]bool) (Segment, listing, error) {
	if segment, l, err := s.fileExcept(from, lost); segment != 0 || err != nil {
		return segment, l, err
	}
	return s.fileFrom(from)
}

// fileFrom goes round the catalog to the first file that is not bad. It returns segment zero if there is none.
func (s *segments) fileFrom(from Segment) (Segment, listing, error) { return s.fileExcept(from, nil) }

func (s *segments) fileExcept(from Segment, except map[Segment]bool) (Segment, listing, error) {
	last := Segment(s.catalog.last.Load())
	for i := range last {
		segment := (max(from, 1)-1+i)%last + 1
		if except[segment] {
			continue
		}
		if l, err := s.fileOf(segment); err == nil && !s.isBad(segment) {
			return segment, l, nil
		} else if err != nil && !errors.Is(err, ErrGone) {
			return 0, l, err
		}
	}
	return 0, listing{}, nil
}

// peeks reports whether the archive shows, without a read, that it has all of a file ready.
func (s *segments) peeks(segment Segment, l listing) bool {
	archive, can := s.archive.Archive.(node.Peeker)
	return can && archive.Peek(s.copyOf(segment, l.identity).name) >= l.size
}

// probe reads from the archive. The error wraps ErrCorrupt if the file is missing or too short.
func (s *segments) probe(segment Segment, l listing, p piece) error {
	file := s.copyOf(segment, l.identity)
	file.failed = new(failedReads) // the scrub keeps its own doubts
	r := reader{ReaderAt: file, segment: segment}
	offset := min(p.offset, l.size-1) // a reader may have asked past the end
	return r.readFull(make([]byte, min(p.length, l.size-offset)), offset)
}

// mayReturn reports whether a segment's damage is of the kind that a probe finds, and so ends with one that passes.
func (s *scrub) mayReturn(segment Segment) bool {
	return s.reported.segments[segment] == fileAway && !s.log.segments.isBad(segment)
}

// clear forgets the damage of a file that has proved sound.
func (s *scrub) clear(segment Segment) {
	delete(s.known, segment)
	s.log.segments.badFiles.Delete(segment)
	s.log.segments.awayFiles.Delete(segment)
	s.reported.remove(segment)
	s.reported.save()
}

// report tells the owner of damage, and raises the alarm once for each segment. An alarm calls for a review of all the
// archive, since files are seldom lost alone. It returns whether any of the damage is news since the start.
func (s *scrub) report(damage []Stretch, away bool) (news bool) {
	if len(damage) == 0 {
		return false
	}
	alarms := 0
	for _, stretch := range damage {
		for segment := range stretch.Segments() {
			was, known := s.known[segment]
			whole := was || (stretch.From <= segment.Start() && segment.end() <= stretch.To)
			h := someRecords
			if away {
				h = fileAway
				s.log.segments.awayFiles.Store(segment, true)
			} else if whole {
				h = allRecords
			}
			if s.known[segment], news = whole, news || !known || whole != was; s.reported.add(segment, h) {
				alarms++
			}
		}
	}
	if alarms > 0 {
		s.cfg.Log.Warn("an archived segment is damaged or missing; getting its records from other nodes",
			"segment", damage[0].From.Segment(), "segments", alarms)
		s.damaged.Add(float64(alarms))
		if s.owedLists = s.lists(); !away && s.round != nil && s.readsAll() {
			s.round.hurry(s.last())
		}
	}
	s.reviewing = s.reviewing || news || alarms > 0
	s.reported.save()
	s.owner.Suspect(damage)
	return news
}
