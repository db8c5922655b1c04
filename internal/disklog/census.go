package disklog

import (
	"path"
	"slices"
)

const (
	// One list has the segments whose numbers differ only in the last censusDigits. That bounds its memory.
	censusDigits, censusSegments = 5, 100_000
	// Between two censuses lies a probe, and one more for each restFiles. So a bucket is asked for about one page
	// of its list in each probeEvery.
	restFiles = 1000
	// A thorough census takes thoroughStep segments at a time.
	thoroughStep = 4096
	// After maxDoublings, the probes that follow a failed list cover all of it.
	maxDoublings = 11
)

// census compares the archive's list with the catalog. A list may be late, so what it lacks or calls locked is only
// probed, and counts as lost if the probe says so.
//
// A list need not show that a file cannot be read, so a thorough census probes every file. One follows a start's
// first census, while the archive counts. Once a file has been found bad, the archive has to pass one.
type census struct {
	needed   bool // the archive is not vouched for until this one has ended
	thorough bool
	again    bool // one was demanded after this one had begun, so the next is needed too
	unprobed bool // a thorough one is still to come
	bad      bool // a file has been found so, and the next must be thorough

	next     Segment   // the first that is yet to be compared, or zero
	absent   []Segment // from the list or back on it, and yet to be probed
	files    int       // that this one has seen
	failures int       // of its lists, in a row
	rest     int       // probes until the next
}

func (c *census) underWay() bool { return c.next != 0 || len(c.absent) > 0 }

func (c *census) begin() {
	c.thorough = c.bad || (c.unprobed && !c.needed)
	c.unprobed, c.bad, c.again = c.unprobed && !c.thorough, false, false
	c.next, c.files, c.failures, c.rest = 1, 0, 0, 0
}

// demand has the archive pass a census that begins after now.
func (c *census) demand() {
	if c.needed, c.again = true, true; !c.underWay() {
		c.begin()
	}
}

// noteBad precedes the demand that follows a bad file. What a thorough census finds calls for no second one.
func (c *census) noteBad() { c.bad = c.bad || !c.thorough || !c.underWay() }

// advance follows a probe that was answered. It reports whether the next step is due at once.
func (c *census) advance() bool {
	if c.underWay() {
		return true
	}
	if c.needed = c.again; c.again {
		c.begin()
		return true
	}
	if c.unprobed {
		c.begin()
		return false
	}
	if c.rest, c.files = c.rest+c.files/restFiles, 0; c.rest == 0 {
		c.begin()
	} else {
		c.rest--
	}
	return false
}

// listNext compares the next stretch of segments. After a list that has failed, a census that is needed probes some of
// them, and twice as many each time, since a list can take long to fail.
func (p *patrol) listNext(done func()) {
	c, last := &p.census, p.last()
	from, needed := c.next, c.needed
	to := min(from/censusSegments*censusSegments+censusSegments-1, last)
	take := func(absent []Segment, to Segment) {
		for _, segment := range absent {
			if !p.known[segment] {
				c.absent = append(c.absent, segment)
			}
		}
		if c.next = to + 1; to >= last {
			c.next = 0
		}
	}
	takeAll := func(most Segment) {
		to = min(to, from+most-1)
		take(slices.Collect(Stretch{from.Start(), (to + 1).Start()}.Segments()), to)
	}
	if c.thorough {
		takeAll(thoroughStep)
		done()
		return
	}
	var absent []Segment
	var files int
	var err error
	p.cfg.Work(func() { absent, files, err = p.log.segments.absent(from, to, needed && from == 1) }, func() {
		switch {
		case err == nil:
			take(absent, to)
			c.absent = append(c.absent, p.returned(from, to, absent)...)
			c.files, c.failures = c.files+files, 0
		case needed:
			takeAll(probeStep << c.failures)
			c.failures = min(c.failures+1, maxDoublings)
		default:
			c.next, c.files = 0, int(last)
		}
		done()
	})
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
// age befalls that one. It also returns the length of the list.
func (s *segments) absent(from, to Segment, oldest bool) (absent []Segment, files int, err error) {
	if from > to {
		return nil, 0, nil
	}
	list, err := s.archive.List(s.prefixOf(from, censusDigits))
	if err != nil {
		return nil, 0, err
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
	return absent, len(list), nil
}

// prefixOf starts the archived names of the segments whose numbers differ from one only in the last digits.
func (s *segments) prefixOf(segment Segment, digits int) string {
	return path.Join(s.fs.PathBase(s.dir), fileName(segment, identity{})[:numberDigits-digits])
}
