package disklog

import "path"

const (
	// One list has the segments whose numbers differ only in the last censusDigits. That bounds its memory.
	censusDigits, censusSegments = 5, 100_000
	// Between two censuses lies a probe, and one more for each restFiles. So a bucket is asked for about one page
	// of its list in each probeEvery.
	restFiles = 1000
)

// census compares the archive's list of names and sizes with the catalog. A list may be late, so what it lacks is
// only probed, and counts as lost if the probe says so.
type census struct {
	needed bool      // the archive is not vouched for until this one has ended
	next   Segment   // the first that is yet to be compared, or zero
	absent []Segment // from the list, and yet to be probed
	files  int       // that this one has seen
	rest   int       // probes until the next
	round  int       // tells a list that was asked for before the latest demand
}

// demand starts a census that the archive must pass, unless one is under way.
func (c *census) demand() {
	if !c.needed {
		*c = census{needed: true, next: 1, absent: c.absent, round: c.round + 1}
	}
}

// advance follows a probe that was answered. It reports whether the next step is due at once.
func (c *census) advance() bool {
	if c.next != 0 || len(c.absent) > 0 {
		return true
	}
	c.needed, c.rest, c.files = false, c.rest+c.files/restFiles, 0
	if c.rest == 0 {
		c.next = 1
	} else {
		c.rest--
	}
	return false
}

// listNext compares the next stretch of segments. Without a list, a census that is needed probes every one of them.
func (p *patrol) listNext(done func()) {
	c, last := &p.census, p.last()
	from, round := c.next, c.round
	to := min(from/censusSegments*censusSegments+censusSegments-1, last)
	var absent []Segment
	var files int
	var err error
	p.cfg.Work(func() { absent, files, err = p.log.segments.absent(from, to) }, func() {
		defer done()
		if round != c.round {
			return
		}
		if err != nil && !c.needed {
			c.next, c.files = 0, int(last)
			return
		}
		if err != nil {
			to = min(to, from+probeStep-1)
			for segment := from; segment <= to; segment++ {
				absent = append(absent, segment)
			}
		}
		for _, segment := range absent {
			if !p.known[segment] {
				c.absent = append(c.absent, segment)
			}
		}
		if c.next, c.files = to+1, c.files+files; to == last {
			c.next = 0
		}
	})
}

// absent returns the segments of one list that the archive should have and does not name in full, and those whose
// entries cannot be read. It also returns the length of the list.
func (s *segments) absent(from, to Segment) (absent []Segment, files int, err error) {
	if from > to {
		return nil, 0, nil
	}
	list, err := s.archive.List(s.prefixOf(from, censusDigits))
	if err != nil {
		return nil, 0, err
	}
	sizes := make(map[string]int64, len(list))
	for _, file := range list {
		sizes[file.Name] = file.Size
	}
	for segment := from; segment <= to; segment++ {
		if l, err := s.catalog.get(segment); err != nil || sizes[fileName(segment, l.identity)] < l.size {
			absent = append(absent, segment)
		}
	}
	return absent, len(list), nil
}

// prefixOf starts the archived names of the segments whose numbers differ from one only in the last digits.
func (s *segments) prefixOf(segment Segment, digits int) string {
	return path.Join(s.fs.PathBase(s.dir), fileName(segment, identity{})[:numberDigits-digits])
}
