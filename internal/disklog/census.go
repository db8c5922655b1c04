package disklog

import (
	"path"
	"slices"
)

const (
	// A list has the segments whose numbers differ only in the last digits. A short one is one request to a bucket. A long one is
	// kinder to a folder, and still takes little memory.
	shortDigits, shortList = 3, 1000
	longDigits, longList   = 5, 100_000
	// A sample has about so many short lists, or if it is thorough so many files, spread evenly from the oldest to the newest.
	sampleLists, sampleFiles = 16, 1000
	// A thorough census takes thoroughStep segments at a time.
	thoroughStep = 4096
	// After maxDoublings, the probes that follow a failed list cover all of it.
	maxDoublings = 11
)

// census compares the archive's list with the catalog. A list may be late, so what it lacks or calls locked is only
// probed, and counts as lost if the probe says so.
//
// After a start or an outage it takes a sample, which in a small archive is every file. After a loss it takes all, whatever
// that costs. A list need not show that a file cannot be read, so a thorough census probes the files. One follows a start's
// first census, while the archive counts. Once a file has been found bad, the archive has to pass one.
type census struct {
	needed   bool // the archive is not vouched for until this one has ended
	thorough bool
	whole    bool // it is no sample
	again    bool // one was demanded after this one had begun, so the next is needed too
	unprobed bool // a thorough one is still to come
	lost     bool // a file has been found so, and the next must be whole
	bad      bool // a file has been found so, and the next must be thorough

	next     Segment   // the first that is yet to be compared, or zero
	absent   []Segment // from the list or back on it, and yet to be probed
	failures int       // of its lists, in a row
}

func (c *census) underWay() bool { return c.next != 0 || len(c.absent) > 0 }

func (c *census) begin() {
	c.thorough, c.whole = c.bad || (c.unprobed && !c.needed), c.lost
	c.unprobed, c.lost, c.bad, c.again = c.unprobed && !c.thorough, false, false, false
	c.next, c.failures = 1, 0
}

// demand has the archive pass a census that begins after now.
func (c *census) demand() {
	if c.needed, c.again = true, true; !c.underWay() {
		c.begin()
	}
}

// noteBad precedes the demand that follows a bad file. What a thorough census of all files finds calls for no second one.
func (c *census) noteBad() { c.bad = c.bad || !c.thorough || !c.whole || !c.underWay() }

// advance follows a probe that was answered. It reports whether the next step is due at once.
func (c *census) advance() bool {
	if c.underWay() {
		return true
	}
	if c.needed, c.thorough = c.again, false; c.again || c.unprobed {
		c.begin()
	}
	return c.needed
}

// listNext compares the census's next stretch of segments. After a list that has failed, it probes some of them, and twice as
// many each time, since a list can take long to fail.
func (p *patrol) listNext(done func()) {
	c, last := &p.census, p.last()
	digits, span, stride := shortDigits, Segment(shortList), (last/shortList/sampleLists+1)*shortList
	if c.whole {
		digits, span, stride = longDigits, longList, longList
	}
	from := c.next
	to := min(from/span*span+span-1, last)
	take := func(absent []Segment, to Segment) {
		p.probeLater(absent)
		if c.next = to + 1; to >= last {
			c.next = 0
		} else if c.next%span == 0 && !c.thorough {
			c.next = min(c.next+stride-span, last/span*span)
		}
	}
	takeAll := func(most Segment) {
		to = min(to, from+most-1)
		take(slices.Collect(Stretch{from.Start(), (to + 1).Start()}.Segments()), to)
	}
	switch c.whole = c.whole || (c.thorough && last < sampleFiles); {
	case c.thorough && c.whole:
		takeAll(thoroughStep)
		done()
	case c.thorough:
		sample := make([]Segment, sampleFiles)
		for i := range sample {
			sample[i] = 1 + Segment(uint64(i)*uint64(last-1)/(sampleFiles-1))
		}
		take(sample, last)
		done()
	default:
		p.list(from, to, digits, from == 1, func(absent []Segment, err error) {
			if err == nil {
				take(absent, to)
				c.failures = 0
			} else {
				takeAll(probeStep << c.failures)
				c.failures = min(c.failures+1, maxDoublings)
			}
			done()
		})
	}
}

// listInTurn compares the next short list of the endless round, which the budget pays for.
func (p *patrol) listInTurn(done func()) {
	last := p.last()
	if p.listed = (p.listed/shortList + 1) * shortList; p.listed > last {
		p.listed = 0
	}
	p.listing.spend(p.cfg.Now(), listBytes)
	p.list(max(p.listed, 1), min(p.listed+shortList-1, last), shortDigits, false, func(absent []Segment, _ error) {
		p.probeLater(absent)
		done()
	})
}

// list also has the files probed that have returned.
func (p *patrol) list(from, to Segment, digits int, oldest bool, done func(absent []Segment, _ error)) {
	var absent []Segment
	var err error
	p.cfg.Work(func() { absent, err = p.log.segments.absent(from, to, digits, oldest) }, func() {
		if err == nil {
			p.census.absent = append(p.census.absent, p.returned(from, to, absent)...)
		}
		done(absent, err)
	})
}

func (p *patrol) probeLater(segments []Segment) {
	for _, segment := range segments {
		if !p.known[segment] {
			p.census.absent = append(p.census.absent, segment)
		}
	}
}

// returned picks the segments of one list whose files were away, and that it names again.
func (p *patrol) returned(from, to Segment, absent []Segment) (back []Segment) {
	for segment, whole := range p.known {
		if _, lacked := slices.BinarySearch(absent, segment); whole && !lacked && from <= segment && segment <= to && p.mayReturn(segment) {
			back = append(back, segment)
		}
	}
	slices.Sort(back)
	return back
}

// absent returns the segments of one list that the archive should have and does not name in full or calls locked, and
// those whose entries cannot be read. With oldest it adds the first that has a file, since what befalls files by their
// age befalls that one.
func (s *segments) absent(from, to Segment, digits int, oldest bool) (absent []Segment, err error) {
	if from > to {
		return nil, nil
	}
	list, err := s.archive.List(s.prefixOf(from, digits))
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(list))
	for _, file := range list {
		if !file.Locked {
			sizes[file.Name] = file.Size
		}
	}
	for segment := from; segment <= to; segment++ {
		l, err := s.catalog.get(segment)
		if err != nil || sizes[fileName(segment, l.identity)] < l.size || (oldest && l.size > 0) {
			absent, oldest = append(absent, segment), oldest && l.size == 0
		}
	}
	return absent, nil
}

// prefixOf starts the archived names of the segments whose numbers differ from one only in the last digits.
func (s *segments) prefixOf(segment Segment, digits int) string {
	return path.Join(s.fs.PathBase(s.dir), fileName(segment, identity{})[:numberDigits-digits])
}
