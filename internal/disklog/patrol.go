package disklog

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	// readEvery is how often one archived segment is read whole, while the budget lasts. After new damage the next is read at once.
	readEvery = time.Minute
	// probeEvery is how often the archive is asked for the last byte of one. A probe that fails is repeated sooner.
	probeEvery, probeAgain = 5 * time.Second, time.Second
	// A step looks at probeStep segments at most, and has up to maxProbes on their way at once.
	probeStep, maxProbes = 64, 16
	// After maxSilence without an answer, the archive's segments do not count as held.
	maxSilence = 20 * time.Second
)

// patrol looks for segments that the archive has lost or damaged. It compares the archive's list with the catalog
// (census.go), probes one file after another, and reads each whole in turn. Its lists and its reads each get half of a daily budget.
type patrol struct {
	cfg      node.Config
	log      *Log
	owner    Owner
	damaged  prometheus.Counter
	reported *reported

	listing, reading budget

	census       census
	trials       []*trial
	silentSince  time.Time // zero while the archive answers
	answered     bool      // a probe, since the start
	warned       bool      // of the present silence
	probed, read Segment   // the last of each round
	listed       Segment   // in the last list of that round
	sound        Segment   // the last that has passed a probe, or zero
	// known has the segments with damage: true once the owner has been told to suspect all of one.
	known map[Segment]bool
	// unlisted is what the survey found, and relistAt the segment from which its entries are looked for next.
	unlisted []Stretch
	relistAt Segment
}

func startPatrol(cfg node.Config, log *Log, owner Owner, damaged prometheus.Counter) *patrol {
	p := &patrol{cfg: cfg, log: log, owner: owner, damaged: damaged, known: map[Segment]bool{}}
	p.reported = loadReported(cfg, log.segments.dir)
	// Starting anywhere, a node that often restarts still comes to every segment.
	p.read = Segment(cfg.Rand().Uint32N(uint32(p.last()) + 1))
	p.probed, p.listed = p.read, p.read
	half := cmp.Or(cfg.Archiving.ScrubBytes, DefaultScrubBytes) / 2
	p.listing.daily, p.reading.daily = half, half
	p.census.unprobed = true
	p.census.demand()
	// The owner may not have got these records yet, and a sample could pass them over.
	for _, segment := range slices.Sorted(maps.Keys(p.reported.segments)) {
		if p.reported.segments[segment] == fileAway {
			p.census.absent = append(p.census.absent, segment)
		}
	}
	p.survey()
	cfg.After(readEvery, p.readNext)
	cfg.After(probeEvery, p.tryNext)
	return p
}

func (p *patrol) last() Segment { return Segment(p.log.segments.catalog.last.Load()) }

func (p *patrol) vouches() bool { return p.answered && !p.census.needed && !p.silent() }

func (p *patrol) silent() bool {
	return !p.silentSince.IsZero() && p.cfg.Now().Sub(p.silentSince) >= maxSilence
}

// survey waits for a catalog that the disk refuses as long as for the archive, since giving it up has the owner get
// those records again.
func (p *patrol) survey() {
	giveUp := p.silent()
	var unlisted []Stretch
	var err error
	p.cfg.Work(func() { unlisted, err = p.log.segments.survey(1, math.MaxUint32, giveUp) }, func() {
		if err != nil {
			if p.silentSince.IsZero() {
				p.silentSince = p.cfg.Now()
			}
			p.warn(err)
			p.cfg.After(probeEvery, p.survey)
			return
		}
		p.noteUnlisted(unlisted)
		p.probeNext()
	})
}

// noteUnlisted raises no alarm, since an unlisted segment may well have been dropped.
func (p *patrol) noteUnlisted(found []Stretch) {
	news := slices.DeleteFunc(found, func(s Stretch) bool {
		return slices.ContainsFunc(p.unlisted, func(known Stretch) bool { return known.From <= s.From && s.To <= known.To })
	})
	if len(news) > 0 {
		p.unlisted = append(p.unlisted, news...)
		slices.SortFunc(p.unlisted, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
		p.owner.Suspect(news)
	}
}

// probeNext takes the next step of the census, or else of the rounds.
func (p *patrol) probeNext() {
	if c := &p.census; len(c.absent) == 0 && c.next != 0 {
		p.listNext(p.probeDue)
	} else if len(c.absent) == 0 && p.listing.wait(p.cfg.Now()) == 0 {
		p.listInTurn(p.probeDue)
	} else {
		p.probeDue()
	}
}

func (p *patrol) probeDue() {
	if p.silentSince.IsZero() { // a list is no silence, however long it takes: one that makes no progress is given up
		p.silentSince = p.cfg.Now()
	}
	if c := &p.census; len(c.absent) > 0 {
		due := c.absent[:min(len(c.absent), maxProbes)]
		failures, running := make([]error, len(due)), len(due)
		for i, segment := range due {
			p.cfg.Work(func() { failures[i] = p.log.segments.probe(segment) }, func() {
				if running--; running == 0 {
					c.absent = c.absent[len(due):]
					open, err := p.noteProbes(due, failures)
					c.absent = append(c.absent, open...)
					if slices.ContainsFunc(failures, isAnswer) {
						p.silentSince = p.cfg.Now()
					} else if err == nil { // none of them has shown whether the archive works
						p.probeDue()
						return
					}
					p.endProbes(err)
				}
			})
		}
		return
	}
	segment, last, failure := p.probed, p.last(), ErrGone
	sound, again := p.sound, ErrGone
	p.cfg.Work(func() {
		for i, probes := Segment(0), 0; i < last && probes < probeStep && errors.Is(failure, ErrGone); i++ {
			// A bad file fails in the same way whether or not the archive is there.
			if segment = segment%last + 1; !p.log.segments.isBad(segment) {
				failure, probes = p.log.segments.probe(segment), probes+1
			}
		}
		if errors.Is(failure, ErrGone) && sound != 0 && !p.log.segments.isBad(sound) { // these segments have no files
			again = p.log.segments.probe(sound)
		}
	}, func() {
		_, err := p.noteProbes([]Segment{segment, sound}, []error{failure, again})
		if err == nil {
			p.probed = segment
		}
		p.endProbes(err)
	})
}

// isAnswer reports whether a probe's result shows that the archive works.
func isAnswer(failure error) bool { return failure == nil || errors.Is(failure, ErrCorrupt) }

// noteProbes reports the segments that are lost. It returns those that got no answer, and the last one's error.
func (p *patrol) noteProbes(probed []Segment, failures []error) (open []Segment, err error) {
	var damage []Stretch
	for i, segment := range probed {
		if failures[i] == nil {
			p.sound = segment
		}
		switch failure := failures[i]; {
		case isAny(failure, ErrCorrupt, ErrUnreadable):
			if !p.known[segment] {
				damage = appendStretch(damage, segment.Whole())
			}
		case failure == nil && p.mayReturn(segment):
			delete(p.known, segment)
			p.reported.remove(segment)
		case failure != nil && !errors.Is(failure, ErrGone):
			open, err = append(open, segment), failure
		}
	}
	p.reported.save()
	p.report(damage, true)
	return open, err
}

// mayReturn reports whether a segment's damage is of the kind that a probe finds, and so ends with one that passes.
func (p *patrol) mayReturn(segment Segment) bool {
	return p.reported.segments[segment] == fileAway && !p.log.segments.isBad(segment)
}

func (p *patrol) endProbes(err error) {
	if err != nil {
		if p.silent() {
			p.warn(err)
			p.census.demand() // what comes back may not be what went away
		}
		if p.silent() && errors.Is(err, errRefused) {
			p.cfg.After(probeAgain, p.survey)
		} else {
			p.cfg.After(probeAgain, p.probeNext)
		}
		return
	}
	p.silentSince, p.answered, p.warned = time.Time{}, true, false
	if p.census.advance() {
		p.probeNext()
	} else if p.cfg.Self.Role == wire.RoleExecutor { // whose readiness does not rest on its archive
		p.cfg.After(max(probeEvery, p.listing.wait(p.cfg.Now())), p.probeNext)
	} else {
		p.cfg.After(probeEvery, p.probeNext)
	}
}

func (p *patrol) readNext() { p.readOn(false) }

func (p *patrol) readOn(afterNews bool) {
	affords := afterNews || p.reading.wait(p.cfg.Now()) == 0
	if last := p.last(); last > 0 && affords {
		p.read = p.read%last + 1
	}
	s, segment, relistAt := p.log.segments, p.read, p.nextUnlisted()
	var damage, unlisted []Stretch
	var away bool
	var cost int64
	var err error
	p.cfg.Work(func() {
		if s.forgetSearches(); relistAt != 0 {
			_ = s.relist(relistAt) // the next round tries again
		}
		unlisted, _ = s.survey(max(segment, 1), segment, false) // and so it does here
		if l, _ := s.catalog.get(segment); affords && l.size > 0 && !s.has(segment) {
			damage, err = p.log.check(segment) // an archive that is down shows in the failures
			if err == nil {
				cost = l.size + (l.size/archiveStepBytes+1)*getBytes
			}
			away = len(damage) > 0 && isAny(s.probe(segment), ErrCorrupt, ErrUnreadable)
		}
	}, func() {
		if p.noteUnlisted(unlisted); affords && err == nil && len(damage) == 0 {
			delete(p.known, segment)
			s.badFiles.Delete(segment)
			p.reported.remove(segment)
		}
		p.reported.save()
		if p.report(damage, away) {
			p.readOn(true)
		} else {
			p.reading.spend(p.cfg.Now(), cost)
			p.cfg.After(readEvery, p.readNext)
		}
	})
}

// warn names the cause once for each silence.
func (p *patrol) warn(err error) {
	if !p.warned {
		p.cfg.Log.Warn("the archived segments cannot be checked; trying again", "error", err)
	}
	p.warned = true
}

// nextUnlisted goes round the unlisted segments, one search at a time. It returns zero between two rounds.
func (p *patrol) nextUnlisted() Segment {
	for _, stretch := range p.unlisted {
		if next := max(p.relistAt, stretch.From.Segment()); next < stretch.To.Segment() {
			p.relistAt = searchOf(next) + shortList
			return next
		}
	}
	p.relistAt = 0
	return 0
}

// report tells the owner of damage, and raises the alarm once for each segment. If it is news since the start, it also demands
// a census, since files are seldom lost alone.
func (p *patrol) report(damage []Stretch, away bool) (news bool) {
	if len(damage) == 0 {
		return false
	}
	count := 0
	for _, stretch := range damage {
		for segment := range stretch.Segments() {
			was, known := p.known[segment]
			whole := was || (stretch.From <= segment.Start() && segment.end() <= stretch.To)
			h := someRecords
			if away {
				h = fileAway
			} else if whole {
				h = allRecords
			}
			if p.known[segment], news = whole, news || !known || whole != was; p.reported.add(segment, h) {
				count++
			}
		}
	}
	if count > 0 {
		p.cfg.Log.Warn("an archived segment is damaged or missing; getting its records from other nodes",
			"segment", damage[0].From.Segment(), "segments", count)
		p.damaged.Add(float64(count))
		p.reported.save()
	}
	if news {
		p.census.lost = p.census.lost || count > 0
		p.census.demand()
	}
	p.owner.Suspect(damage)
	return news
}
