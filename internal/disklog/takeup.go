package disklog

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/node"
)

// takeUpPatience is how long a new log waits to learn what its archive has.
const takeUpPatience = 8 * time.Second

// inheritance is the segments of the seat's earlier disks that have yet to be entered in the catalog.
type inheritance struct{ next, last atomic.Uint32 }

// TakeUp makes the files that a seat's earlier disks have left in the archive the first segments of a log that has never had
// one. It takes a number of lists that follows the logarithm of theirs. The log's Archiver then enters the files in the catalog, and
// they can be read meanwhile. They may be of a lost log, so the owner must check their records.
//
// Until done runs, nothing may be appended and the log may have no Archiver. That is at once if there is nothing to do. If the
// archive gives no answer in time, the log stays empty.
func TakeUp(cfg node.Config, log *Log, done func()) {
	files := log.segments
	if files.archive == nil || log.End() != 0 {
		done()
		return
	}
	var failure error
	late := false
	timer := cfg.After(takeUpPatience, func() {
		cfg.Log.Warn("the archive gives no answer, so the node does without any files that it has left there", "error", failure)
		late = true
		done()
	})
	var search func()
	search = func() {
		var last Segment
		var err error
		cfg.Work(func() { last, err = files.highestArchived() }, func() {
			if failure = err; late {
				return
			} else if err != nil {
				cfg.After(retryEvery, search)
				return
			}
			if timer.Cancel(); last > 0 {
				files.inheritance.next.Store(1)
				files.inheritance.last.Store(uint32(last))
				files.newest.Store(uint32(last))
				log.end.Store(uint64(last.end()))
				log.firstOwn = last + 1
				_ = log.Roll() // a failure comes up again at the first append
			}
			done()
		})
	}
	search()
}

// highestArchived takes steps that double until it finds no files, and then halves them.
func (s *segments) highestArchived() (Segment, error) {
	const allLists = math.MaxUint32 / listLength
	var highest Segment
	for at, full, empty := Segment(0), Segment(0), Segment(allLists); at < empty; {
		found, err := s.listed(at * listLength)
		if err != nil {
			return 0, err
		}
		before := highest
		for _, file := range found {
			if n, ok := parseName(file.Name); ok {
				highest = max(highest, n.segment)
			}
		}
		if highest > before {
			full = at
		} else {
			empty = at
		}
		at = min(2*full+1, (full+empty+1)/2)
	}
	return highest, nil
}

func (s *segments) inheriting() bool { return s.inheritance.next.Load() != 0 }

// inherit enters the next list's segments in the catalog. One without a file counts as dropped.
func (s *segments) inherit() error {
	first, last := Segment(s.inheritance.next.Load()), Segment(s.inheritance.last.Load())
	if first == 0 {
		return nil
	}
	found, err := s.search(first)
	if err != nil {
		return err
	}
	end, entries := min(listOf(first)+listLength, last+1), map[Segment]listing{}
	for segment := first; segment < end; segment++ {
		if entries[segment] = (listing{}); s.catalog.eras.rank(found[segment].era) >= 0 {
			entries[segment] = found[segment].listing
		}
	}
	if err := s.catalog.setAll(entries); err != nil {
		return err
	}
	s.inheritance.next.Store(uint32(end % (last + 1)))
	return nil
}

func (c *catalog) setAll(entries map[Segment]listing) error {
	blocks := map[Segment]bool{}
	for segment := range entries {
		blocks[blockOf(segment)] = true
	}
	for _, first := range slices.Sorted(maps.Keys(blocks)) {
		if _, err := c.mend(first, entries, false); err != nil {
			return err
		}
	}
	return nil
}

// Relisting reports whether files that the log has taken up have yet to be entered in its catalog.
func (a *Archiver) Relisting() bool { return a.log.segments.inheriting() }
