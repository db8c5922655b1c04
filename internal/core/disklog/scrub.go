package disklog

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// The scrub takes a step every stepEvery, and every retryEvery while a read fails.
	stepEvery, retryEvery = 5 * time.Second, time.Second
	// readEvery lies at least between two files that it reads whole, unless the first had new damage or the second is due.
	readEvery = time.Minute
	// After maxSilence without an answer, the archive's segments do not count as held.
	maxSilence = 20 * time.Second
	// A start asks for sampleFiles, and compares the archive's lists only if there are no more than startLists.
	sampleFiles, startLists = 256, 16
)

// scrub looks for segments that the archive has lost or damaged. Its cursor goes round the archive's lists and compares
// each with the catalog, as fast as a daily budget allows. A slower Round reads each file whole (round.go),
// and half of that budget hastens it.
//
// A list may be late, and a read may fail by chance, so either only puts a file in doubt (doubts.go). The archive is
// reviewed before it counts: by a sample after a start or an outage, and by a whole round of the cursor after a loss.
type scrub struct {
	cfg      node.Config
	log      *Log
	owner    Owner
	damaged  prometheus.Counter
	reported *reported
	// known has the segments with damage: true once the owner has been told to suspect all of one.
	known map[Segment]bool
	// unlisted is what surveys have found, and relistAt the segment from which its entries are looked for next.
	unlisted []Stretch
	relistAt Segment

	budget    budget
	cursor    Segment   // in the last list that was compared
	round     *Round    // nil until the catalog is complete
	credit    int64     // bytes that the round may read ahead of their turn
	readAfter time.Time // when it may do so next
	reading   bool

	sampled    bool // since the start, or the last outage
	reviewing  bool
	owedLists  int  // of the review
	askAll     bool // the review asks for every file, since a list need not show that one cannot be read
	listFailed bool
	rotten     []Segment // before the start, in part; the review reads them again

	doubts      []*doubt
	witness     Segment   // the first file from here on shows whether the archive answers
	spread      uint32    // where in the archive the last new witness lay, in parts of 2^32
	silentSince time.Time // zero while it does
	warned      bool      // of the present silence
}

func startScrub(cfg node.Config, log *Log, owner Owner, damaged prometheus.Counter) *scrub {
	s := &scrub{cfg: cfg, log: log, owner: owner, damaged: damaged, known: map[Segment]bool{}, reviewing: true}
	s.reported, s.budget.daily = loadReported(cfg, log.segments.dir), cmp.Or(cfg.Archiving.ScrubBytes, DefaultScrubBytes)
	// Starting anywhere, a node that often restarts still comes to every segment.
	s.cursor, s.readAfter = s.anySegment(), cfg.Now().Add(readEvery)
	s.survey()
	return s
}

func (s *scrub) last() Segment { return Segment(s.log.segments.catalog.last.Load()) }

func (s *scrub) lists() int { return int(s.last()/listLength) + 1 }

func (s *scrub) anySegment() Segment { return Segment(s.cfg.Rand().Uint32N(uint32(s.last()) + 1)) }

func (s *scrub) vouches() bool { return !s.reviewing && !s.silent() }

func (s *scrub) silent() bool {
	return !s.silentSince.IsZero() && s.cfg.Now().Sub(s.silentSince) >= maxSilence
}

// survey completes and mends the catalog. It waits for one that the disk refuses as long as for the archive, since giving it
// up has the owner get those records again.
func (s *scrub) survey() {
	files, giveUp := s.log.segments, s.silent()
	var unlisted []Stretch
	var err error
	s.cfg.Work(func() {
		if err = files.inherit(); err == nil && !files.inheriting() {
			unlisted, err = files.survey(1, math.MaxUint32, giveUp)
		}
	}, func() {
		switch {
		case err != nil:
			s.noteSilence(err)
			s.cfg.After(stepEvery, s.survey)
		case files.inheriting():
			s.survey()
		default:
			if s.round == nil {
				s.round = LoadRound(s.cfg, files.dir, s.last())
				s.recallRot()
			}
			s.noteUnlisted(unlisted)
			s.ask()
		}
	})
}

// recallRot follows a start, since the owner may have crashed before it had noted what it was told.
func (s *scrub) recallRot() {
	var ruined []Stretch
	for _, segment := range slices.Sorted(maps.Keys(s.reported.segments)) {
		if h := s.reported.segments[segment]; h == allRecords {
			ruined = appendStretch(ruined, segment.Whole())
		} else if h == someRecords {
			s.rotten = append(s.rotten, segment)
		}
	}
	if len(ruined) > 0 {
		s.owner.Suspect(ruined)
	}
}

// readRotten finds out where the damage of the next such file is. A file that keeps failing comes to count as damaged.
func (s *scrub) readRotten() {
	segment := s.rotten[0]
	var damage []Stretch
	var away bool
	var err error
	s.cfg.Work(func() {
		if l, listErr := s.log.segments.fileOf(segment); listErr == nil {
			damage, away, err = s.log.checkFile(segment, l)
		}
	}, func() {
		if s.report(damage, away); err == nil {
			s.rotten = s.rotten[1:]
		}
		s.step(err)
	})
}

// noteSilence takes the error of a step that got no answer.
func (s *scrub) noteSilence(err error) {
	if s.silentSince = cmp.Or(s.silentSince, s.cfg.Now()); s.silent() && !s.warned {
		s.cfg.Log.Warn("the archived segments cannot be checked; trying again", "error", err)
		s.warned = true
	}
}

// step follows the archive's answer to a read, or else the error.
func (s *scrub) step(err error) {
	if err != nil {
		if s.noteSilence(err); s.silent() && errors.Is(err, errRefused) {
			s.cfg.After(retryEvery, s.survey)
		} else {
			s.cfg.After(retryEvery, s.ask)
		}
		return
	}
	if s.silent() { // what comes back may not be what went away
		s.sampled = false
	}
	s.silentSince, s.warned = time.Time{}, false
	s.reviewing = !s.sampled || s.owedLists+len(s.rotten) > 0 || slices.ContainsFunc(s.doubts, func(d *doubt) bool { return d.ofReview })
	switch {
	case !s.sampled:
		s.sample()
	case slices.ContainsFunc(s.doubts, s.isDue):
		s.ask()
	case s.owedLists > 0:
		s.compare(func() { s.step(nil) })
	case len(s.rotten) > 0:
		s.readRotten()
	default:
		s.cfg.After(s.pause(), s.routine)
	}
}

func (s *scrub) pause() time.Duration {
	now, pause := s.cfg.Now(), stepEvery
	if s.cfg.Self.Role == wire.RoleExecutor { // whose readiness does not rest on its archive
		pause = max(pause, s.budget.wait(now))
	}
	for _, d := range s.doubts {
		if d.askAt.After(now) {
			pause = min(pause, d.askAt.Sub(now))
		}
	}
	return pause
}

// routine takes the round's next file if it is due, does what the budget affords, and then asks for one byte at least.
func (s *scrub) routine() {
	now := s.cfg.Now()
	affords := (s.last() > 0 || len(s.unlisted) > 0) && s.budget.wait(now) == 0
	if affords {
		s.budget.spend(now, 2*listBytes)
		if s.credit += listBytes; len(s.doubts) == 0 {
			s.witness++
		}
	}
	switch rested := !now.Before(s.readAfter); {
	case s.reading:
	case s.readsAll() && (s.round.Due(now, s.last()) || (rested && s.round.unread > 0)):
		s.readNext(false)
	case affords && rested:
		s.readNext(true)
	}
	if affords {
		s.compare(s.ask)
	} else {
		s.ask()
	}
}

// readsAll reports whether the scrub keeps to ReadAllWithin, whatever that costs. An executor can compute its history again.
func (s *scrub) readsAll() bool { return s.cfg.Self.Role != wire.RoleExecutor }

// sample begins the review that follows a start or an outage.
func (s *scrub) sample() {
	files, last := s.log.segments, uint64(s.last())
	var sample []Segment
	s.cfg.Work(func() {
		for i := uint64(0); i < sampleFiles && last > 0; i++ {
			if from := Segment(1 + i*(last-1)/(sampleFiles-1)); i == 0 || from > sample[len(sample)-1] {
				segment, _, _ := files.fileFrom(from)
				if segment < from {
					break
				}
				sample = append(sample, segment)
			}
		}
	}, func() {
		small := s.lists() <= startLists
		if s.sampled = true; small && last > 0 {
			s.owedLists = s.lists()
		}
		for i, segment := range sample {
			// Lists serve a small archive, but what befalls files by their age befalls the oldest.
			d := &doubt{segment: segment, ofReview: i == 0 || !small}
			if s.doubts = append(s.doubts, d); !d.ofReview {
				d.askAt = s.cfg.Now().Add(stepEvery)
			}
		}
		// The owner may not have got these records yet.
		for _, segment := range slices.Sorted(maps.Keys(s.reported.segments)) {
			if s.reported.segments[segment] == fileAway {
				s.doubts = append(s.doubts, &doubt{segment: segment, ofReview: true})
			}
		}
		s.step(nil)
	})
}

// compare takes the cursor's next list. It doubts the files that the list lacks, and the lost ones that are back on it. A
// review doubts all the files of a list that fails twice.
func (s *scrub) compare(done func()) {
	first := listOf(s.cursor) + listLength
	if first > s.last() {
		first = 0
	}
	all := Stretch{max(first, 1).Start(), min(first+listLength, s.last()+1).Start()}
	ofReview := s.owedLists > 0
	var absent map[Segment]bool
	var err error
	s.cfg.Work(func() { absent, err = s.log.segments.absent(all) }, func() {
		defer done()
		if s.listFailed = ofReview && err != nil && !s.listFailed; s.listFailed {
			return
		}
		if s.cursor = first; ofReview {
			s.owedLists--
		}
		for segment := range all.Segments() {
			missed := absent[segment] || (ofReview && (err != nil || s.askAll))
			if lost := s.known[segment]; (missed && !lost) || (lost && err == nil && !absent[segment] && s.mayReturn(segment)) {
				s.doubts = append(s.doubts, &doubt{segment: segment, ofReview: ofReview})
				if !ofReview { // a whole archive may be listed as locked, and answer
					s.budget.spend(s.cfg.Now(), getBytes)
				}
			}
		}
		s.askAll = s.askAll && s.owedLists > 0
	})
}

// absent returns the segments of one list that the archive should have and does not name in full or calls locked, and
// those whose entries cannot be read.
func (s *segments) absent(among Stretch) (map[Segment]bool, error) {
	list, err := s.archive.List(s.prefixOf(among.From.Segment()))
	if err != nil {
		return nil, err
	}
	sizes, absent := make(map[string]int64, len(list)), map[Segment]bool{}
	for _, file := range list {
		if !file.Locked {
			sizes[file.Name] = file.Size
		}
	}
	for segment := range among.Segments() {
		l, err := s.catalog.get(segment)
		absent[segment] = !s.has(segment) && (err != nil || sizes[fileName(segment, l.identity)] < l.size)
	}
	return absent, nil
}

// readNext reads the round's next file whole. On credit, it does so only if that covers the file. It also looks after
// that part of the catalog.
func (s *scrub) readNext(onCredit bool) {
	files, segment, relistAt, credit := s.log.segments, s.round.Next(s.last()), s.nextUnlisted(), s.credit
	var damage, unlisted []Stretch
	var l listing
	var away, tooLarge bool
	var unknown, err error
	s.reading = true
	s.cfg.Work(func() {
		if files.forgetSearches(); relistAt != 0 {
			_ = files.relist(relistAt) // the next round tries again
		}
		unlisted, _ = files.survey(segment, segment, false) // and so it does here
		l, unknown = files.fileOf(segment)
		if tooLarge = onCredit && l.size > credit; unknown == nil && !tooLarge {
			damage, away, err = s.log.checkFile(segment, l)
		}
	}, func() {
		s.reading, s.readAfter = false, s.cfg.Now().Add(readEvery)
		if s.noteUnlisted(unlisted); tooLarge {
			return
		}
		if err == nil && s.last() > 0 { // a file that keeps failing comes to count as damaged, so none holds up the round
			s.round.Advance(s.cfg.Now(), segment, s.last())
		}
		if unknown == nil && err == nil && len(damage) == 0 {
			s.clear(segment)
		}
		if s.report(damage, away) {
			s.readNext(false)
		} else if onCredit && unknown == nil && err == nil {
			s.credit -= l.size + (l.size/archiveStepBytes+1)*getBytes
		}
	})
}

// checkFile is check for an archived segment. It also reports whether the file is missing, short or unreadable.
func (l *Log) checkFile(segment Segment, file listing) (damage []Stretch, away bool, err error) {
	damage, err = l.check(segment)
	away = len(damage) > 0 && (l.segments.isBad(segment) || errors.Is(l.segments.probe(segment, file, lastByte(file)), ErrCorrupt))
	return damage, away, err
}

// noteUnlisted raises no alarm, since an unlisted segment may well have been dropped.
func (s *scrub) noteUnlisted(found []Stretch) {
	news := slices.DeleteFunc(found, func(f Stretch) bool {
		return slices.ContainsFunc(s.unlisted, func(known Stretch) bool { return known.From <= f.From && f.To <= known.To })
	})
	if len(news) > 0 {
		s.unlisted = append(s.unlisted, news...)
		slices.SortFunc(s.unlisted, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
		s.owner.Suspect(news)
	}
}

// nextUnlisted goes round the unlisted segments, one list at a time. It returns zero between two rounds.
func (s *scrub) nextUnlisted() Segment {
	for _, stretch := range s.unlisted {
		if next := max(s.relistAt, stretch.From.Segment()); next < stretch.To.Segment() {
			s.relistAt = listOf(next) + listLength
			return next
		}
	}
	s.relistAt = 0
	return 0
}
