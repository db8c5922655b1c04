package disklog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"harborline.example/harborline/internal/core/node"
)

// A segment that is neither on the disk nor in the catalog is unlisted. It may have been dropped before there was a
// catalog, or have lost its entry or its file. Only the log's owner knows whether it has records there, so the log
// takes it for archived, looks for its file in the archive, and tells the owner to check those records.

const (
	// A list has the segments whose numbers differ only in the last digits. It is one request to a bucket.
	listDigits, listLength = 3, 1000
	// maxSearches are remembered. Each is one list.
	maxSearches = 16
)

type searches struct {
	noGuessing, keptErasOnly bool

	mu      sync.Mutex
	results map[Segment]map[Segment]match // by the first segment of the search
}

// match is the file that is taken for a segment. Each disk that a seat has had numbers its segments from 1, so an
// archive may have several. The last one of the latest era is then the likeliest (succession.go). Of one segment's copies, the longest has all
// that the others have.
type match struct {
	listing
	ambiguous bool
}

// listOf is the first number of a segment's list.
func listOf(segment Segment) Segment { return segment / listLength * listLength }

// prefixOf starts the archived names of a segment's list.
func (s *segments) prefixOf(segment Segment) string {
	return path.Join(s.fs.PathBase(s.dir), fileName(segment, identity{})[:numberDigits-listDigits])
}

// listed returns a segment's list. It is empty if the archive allows none.
func (s *segments) listed(segment Segment) ([]node.ArchivedFile, error) {
	return s.listedWith(s.prefixOf(segment))
}

func (s *segments) listedWith(prefix string) ([]node.ArchivedFile, error) {
	files, err := s.archive.List(prefix)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	return files, nil
}

// search returns the archive's files for the numbers around one.
func (s *segments) search(around Segment) (map[Segment]match, error) {
	first := listOf(around)
	s.searches.mu.Lock()
	found, known := s.searches.results[first]
	s.searches.mu.Unlock()
	if known {
		return found, nil
	}
	files, err := s.listed(first)
	if err != nil {
		return nil, err
	}
	found = s.likeliest(slices.DeleteFunc(files, func(file node.ArchivedFile) bool {
		n, ok := parseName(file.Name)
		return ok && s.searches.keptErasOnly && !s.catalog.eras.kept(n.era)
	}))
	maps.DeleteFunc(found, func(_ Segment, m match) bool { return m.ambiguous && s.searches.noGuessing })
	s.searches.mu.Lock()
	defer s.searches.mu.Unlock()
	if s.searches.results == nil || len(s.searches.results) == maxSearches {
		s.searches.results = map[Segment]map[Segment]match{}
	}
	s.searches.results[first] = found
	return found, nil
}

// likeliest picks one file for each number.
func (s *segments) likeliest(files []node.ArchivedFile) map[Segment]match {
	found := map[Segment]match{}
	rank, place, places := make(map[string]int, len(files)), make(map[string]int, len(files)), placesIn(files)
	for _, file := range files {
		n, _ := parseName(file.Name)
		rank[file.Name], place[file.Name] = s.catalog.eras.rank(n.era), places[twinName{n.segment, n.salt}]
	}
	slices.SortStableFunc(files, func(a, b node.ArchivedFile) int {
		return cmp.Or(cmp.Compare(rank[a.Name], rank[b.Name]), cmp.Compare(place[a.Name], place[b.Name]), a.Stored.Compare(b.Stored))
	})
	for _, file := range files {
		n, ok := parseName(file.Name)
		earlier, several := found[n.segment]
		if ok && file.Size > 0 && (!several || earlier.salt != n.salt || earlier.size < file.Size) {
			ambiguous := earlier.era == n.era && (earlier.ambiguous || (several && earlier.salt != n.salt))
			found[n.segment] = match{listing{n.identity, file.Size}, ambiguous}
		}
	}
	return found
}

// forgetSearches has the next ones ask the archive again, which may have been the wrong one.
func (s *segments) forgetSearches() {
	s.searches.mu.Lock()
	defer s.searches.mu.Unlock()
	s.searches.results = nil
}

func (s *segments) unlisted(segment Segment) bool { return s.lacks(segment, errUnlisted) }

// lacks reports whether a segment has left the disk, and has no entry for one of these causes.
func (s *segments) lacks(segment Segment, causes ...error) bool {
	if s.archive == nil || segment == 0 || uint32(segment) > s.newest.Load() || s.has(segment) {
		return false
	}
	_, err := s.catalog.get(segment) // after the disk, since a segment may be on its way here
	return isAny(err, causes...)
}

// survey mends each copy of the catalog from the other, in the blocks that have the entries from one segment up to
// another. It returns the unlisted segments there. With giveUp, those of a block that both copies refuse are such.
func (s *segments) survey(from, to Segment, giveUp bool) (unlisted []Stretch, err error) {
	newest, onDisk := Segment(s.newest.Load()), s.list()
	for first := blockOf(from); first <= min(to, newest); first += blockEntries {
		entries, err := s.catalog.mend(first, nil, giveUp)
		if entries == nil { // a write that has failed is left to the next one
			return nil, err
		}
		for segment := first; segment < min(first+blockEntries, newest+1); segment++ {
			_, listed := s.catalog.decode(segment, entries[entryOffset(segment)-entryOffset(first):])
			if _, found := slices.BinarySearch(onDisk, segment); !listed && !found {
				unlisted = appendStretch(unlisted, segment.Whole())
			}
		}
	}
	return unlisted, nil
}

// relist enters the unlisted segments around one in the catalog. Readers use the likeliest of several files, so the scrub must check that too.
func (s *segments) relist(around Segment) error {
	found, err := s.search(around)
	entries := map[Segment]listing{}
	for segment, m := range found {
		if s.unlisted(segment) || (!m.ambiguous && s.lacks(segment, errStoodIn)) {
			entries[segment] = m.listing
		}
	}
	return errors.Join(err, s.catalog.setAll(entries))
}
