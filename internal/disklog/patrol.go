package disklog

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/node"
)

const (
	// readEvery is how often one archived segment is read whole. After new damage the next is read at once.
	readEvery = time.Minute
	// probeEvery is how often the archive is asked for the last byte of one.
	probeEvery = 5 * time.Second
	// probeStep segments are probed in one Work. So many, spread from the newest to the oldest, are probed after a start.
	probeStep = 64
	// After maxSilence without an answer, the archive's segments do not count as held.
	maxSilence = 20 * time.Second
	// A file is bad once it has failed maxStrikes times in a row while the archive answered other reads.
	maxStrikes = 3
)

// patrol looks for segments that the archive has lost or damaged. Files are seldom lost alone, so each new loss starts
// a sweep that probes them all.
type patrol struct {
	cfg     node.Config
	log     *Log
	owner   Owner
	damaged prometheus.Counter

	sampled      bool      // the check after the start is over
	silentSince  time.Time // zero while the archive answers
	sweep        Segment   // the next that the sweep probes, or zero
	probed, read Segment   // the last of each round
	known        map[Segment]bool
	// unlisted is what the survey found, and relistAt the segment from which its entries are looked for next.
	unlisted []Stretch
	relistAt Segment

	witness                   Segment // the last that was probed to tell a bad file from an outage
	probeStrikes, readStrikes strikes
	warned                    bool // of the present silence
}

// strikes counts the failures of one segment's file.
type strikes struct {
	segment Segment
	count   int
}

func startPatrol(cfg node.Config, log *Log, owner Owner, damaged prometheus.Counter) *patrol {
	p := &patrol{cfg: cfg, log: log, owner: owner, damaged: damaged, known: map[Segment]bool{}}
	// Starting anywhere, a node that often restarts still comes to every segment.
	p.read = Segment(cfg.Rand().Uint32N(uint32(p.last()) + 1))
	p.probed = p.read
	p.survey()
	cfg.After(readEvery, p.readNext)
	return p
}

func (p *patrol) last() Segment { return Segment(p.log.segments.catalog.last.Load()) }

func (p *patrol) vouches() bool {
	return p.sampled && p.sweep == 0 && (p.silentSince.IsZero() || p.cfg.Now().Sub(p.silentSince) < maxSilence)
}

func (p *patrol) survey() {
	var unlisted []Stretch
	var err error
	p.cfg.Work(func() { unlisted, err = p.log.segments.survey(1, math.MaxUint32) }, func() {
		if err != nil {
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

// due returns the segments to probe next, and how many of them that are archived will do.
func (p *patrol) due() (due []Segment, enough int) {
	last := p.last()
	for i := Segment(0); i < min(probeStep, last); i++ {
		switch {
		case p.sweep != 0:
			due = append(due, min(p.sweep+i, last))
		case !p.sampled:
			due = append(due, last-Segment(uint64(i)*uint64(last-1)/uint64(max(min(probeStep, last)-1, 1))))
		default:
			due, enough = append(due, (p.probed+i)%last+1), 1
		}
	}
	if due = slices.Compact(due); enough == 0 {
		enough = len(due)
	}
	return due, enough
}

func (p *patrol) probeNext() {
	due, enough := p.due()
	if p.silentSince.IsZero() {
		p.silentSince = p.cfg.Now()
	}
	sweeping := p.sweep != 0
	var present, lost []Segment
	var reached Segment
	var err error
	witness, answered := p.witness, false
	p.cfg.Work(func() {
		for i := 0; i < len(due) && len(present)+len(lost) < enough && err == nil; i++ {
			reached = due[i]
			switch failure := p.log.segments.probe(reached); {
			case failure == nil:
				present = append(present, reached)
			case isAny(failure, ErrCorrupt, ErrUnreadable):
				lost = append(lost, reached)
			case !errors.Is(failure, ErrGone):
				err = failure
				witness, answered = p.answers(witness, reached)
			}
		}
	}, func() {
		if p.witness = witness; answered {
			p.strike(&p.probeStrikes, reached)
		}
		var damage []Stretch
		for _, segment := range lost {
			if !p.known[segment] {
				damage = appendStretch(damage, segment.Whole())
			}
		}
		p.report(damage)
		if err == nil {
			p.silentSince, p.sampled, p.probed = time.Time{}, true, reached
			p.probeStrikes, p.warned = strikes{}, false
			if sweeping {
				p.sweep = (reached + 1) % (p.last() + 1)
			}
		} else if p.cfg.Now().Sub(p.silentSince) >= maxSilence {
			p.warn(err)
		}
		if err == nil && p.sweep != 0 {
			p.probeNext()
		} else {
			p.cfg.After(probeEvery, p.probeNext)
		}
	})
}

func (p *patrol) readNext() {
	if last := p.last(); last > 0 && p.readStrikes.count == 0 {
		p.read = p.read%last + 1
	}
	s, segment, relistAt := p.log.segments, p.read, p.nextUnlisted()
	var damage, unlisted []Stretch
	var err error
	answered := false
	p.cfg.Work(func() {
		if s.forgetSearches(); relistAt != 0 {
			_ = s.relist(relistAt) // the next round tries again
		}
		unlisted, _ = s.survey(max(segment, 1), segment) // and so it does here
		if l, _ := s.catalog.get(segment); l.size > 0 && !s.has(segment) {
			damage, err = p.log.check(segment) // an archive that is down shows in the failures
			answered = errors.Is(err, ErrUnreachable) && s.probe(segment) == nil
		}
	}, func() {
		if answered && p.readStrikes.count < maxStrikes {
			p.strike(&p.readStrikes, segment)
		} else {
			p.readStrikes = strikes{}
		}
		if p.noteUnlisted(unlisted); err == nil && len(damage) == 0 {
			delete(p.known, segment)
			s.badFiles.Delete(segment)
		}
		if p.report(damage) {
			p.readNext()
		} else {
			p.cfg.After(readEvery, p.readNext)
		}
	})
}

// strike notes a failure that was the file's own. After enough of them, its errors are damage and no longer an outage.
func (p *patrol) strike(s *strikes, segment Segment) {
	if s.segment != segment {
		*s = strikes{segment: segment}
	}
	if s.count++; s.count >= maxStrikes {
		p.log.segments.badFiles.Store(segment, true)
	}
}

// answers probes the first archived segment past one, other than the one that has failed. It belongs in a Work.
func (p *patrol) answers(past, failed Segment) (asked Segment, answered bool) {
	asked = past
	for range min(probeStep, p.last()) {
		if asked = asked%p.last() + 1; asked == failed {
			continue
		}
		if err := p.log.segments.probe(asked); !errors.Is(err, ErrGone) {
			return asked, err == nil || errors.Is(err, ErrCorrupt)
		}
	}
	return asked, false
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
			p.relistAt = searchOf(next) + searchSegments
			return next
		}
	}
	p.relistAt = 0
	return 0
}

// report tells the owner of damage. If that is news, it also raises the alarm and starts a sweep.
func (p *patrol) report(damage []Stretch) (news bool) {
	if len(damage) == 0 {
		return false
	}
	count := 0
	for _, stretch := range damage {
		for segment := range stretch.Segments() {
			if !p.known[segment] {
				p.known[segment] = true
				count++
			}
		}
	}
	if count > 0 {
		p.cfg.Log.Warn("an archived segment is damaged or missing; getting its records from other nodes",
			"segment", damage[0].From.Segment(), "segments", count)
		p.damaged.Add(float64(count))
		p.sweep = max(p.sweep, 1)
	}
	p.owner.Suspect(damage)
	return count > 0
}
