package disklog

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/core/node"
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
			files.succession.known, files.succession.highest = true, last // nothing moves yet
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
	highest, err := s.firstArchived()
	if highest == 0 {
		return 0, err
	}
	for full, empty := highest/listLength, Segment(allLists); full+1 < empty; {
		at := min(2*full+1, (full+empty+1)/2)
		found, err := s.listed(at * listLength)
		if err != nil {
			return 0, err
		}
		if last := highestOf(found); last > 0 {
			full, highest = at, last
		} else {
			empty = at
		}
	}
	return highest, nil
}

// firstArchived returns an archived segment, or zero if there is none. An archive that has replaced a lost one lacks the first
// numbers, so each list covers ten times as many as the last.
func (s *segments) firstArchived() (Segment, error) {
	for prefix := s.prefixOf(0); strings.HasSuffix(prefix, "00"); prefix = prefix[:len(prefix)-1] {
		files, err := s.listedWith(prefix)
		if found := highestOf(files); found > 0 || err != nil {
			return found, err
		}
	}
	return 0, nil
}

func highestOf(files []node.ArchivedFile) (highest Segment) {
	for _, file := range files {
		if n, ok := parseName(file.Name); ok {
			highest = max(highest, n.segment)
		}
	}
	return highest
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
