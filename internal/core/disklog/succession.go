package disklog

import (
	"cmp"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"

	"harborline.example/harborline/internal/core/node"
)

// Several disks of a seat may have archived files of one number. Copying an archive changes its files' times, so each later
// file gets a note whose name gives its place among them. The first has none, and nor has any of release 0.5.0 or earlier.

const (
	noteShape = "%010d-%08x.after-%d"
	noteText  = "This segment was archived after others of its number. Harborline's nodes and restores look for this file.\n"
)

// twinName tells a segment from those of its number on other disks.
type twinName struct {
	segment Segment
	salt    uint32
}

// succession spares a log a list for each move, once its numbers are past all that the archive had.
type succession struct {
	mu      sync.Mutex
	known   bool
	highest Segment // in the archive, at this run's first move
}

// placesIn reads the notes of a list.
func placesIn(files []node.ArchivedFile) map[twinName]int {
	places := map[twinName]int{}
	for _, file := range files {
		if !strings.Contains(file.Name, ".after-") {
			continue
		}
		var t twinName
		var place int
		if _, err := fmt.Sscanf(file.Name, noteShape, &t.segment, &t.salt, &place); err == nil {
			places[t] = max(places[t], place)
		}
	}
	return places
}

// mayHaveTwins reports whether another disk is known to have come as far as a number.
func (s *segments) mayHaveTwins(segment Segment) bool {
	s.succession.mu.Lock()
	defer s.succession.mu.Unlock()
	if !s.succession.known {
		highest, err := s.highestArchived()
		s.succession.highest, s.succession.known = highest, err == nil
	}
	return segment <= s.succession.highest || (s.copied && segment == s.succession.highest+1) // of which there may be pieces
}

// noteSuccession writes the note of a file that is about to be archived, if it needs one. It belongs in a Work. Lists that fail
// must not let the disk fill, so the file then goes without.
func (s *segments) noteSuccession(own segmentName) error {
	if !s.mayHaveTwins(own.segment) {
		return nil
	}
	files, _ := s.listed(own.segment)
	if s.copied {
		pieced, _ := s.joinPieces(own.segment)
		for _, j := range pieced {
			files = append(files, j.ArchivedFile)
		}
	}
	places, place := placesIn(files), 0
	for _, file := range files {
		if n, ok := parseName(file.Name); ok && n.segment == own.segment && n.salt != own.salt {
			place = max(place, places[twinName{n.segment, n.salt}]+1)
		}
	}
	if place <= places[twinName{own.segment, own.salt}] {
		return nil
	}
	name := path.Join(s.fs.PathBase(s.dir), fmt.Sprintf(noteShape, own.segment, own.salt, place))
	return s.archive.Put(name, io.NewSectionReader(strings.NewReader(noteText), 0, int64(len(noteText))))
}

// rivalsOf returns the longest file of each other disk that has used the number of a taken segment, unless that disk is known to have
// come first. A disk that takes up an archive begins with the number of the one that was open. And without a note only the files'
// times could tell, which is what unordered says.
func (s *segments) rivalsOf(taken map[Segment]identity, files []node.ArchivedFile) (rivals []Twin, unordered bool) {
	places := placesIn(files)
	slices.SortFunc(files, func(a, b node.ArchivedFile) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Name, b.Name))
	})
	seen := map[twinName]bool{}
	for _, file := range files {
		n, ok := parseName(file.Name)
		own, isTaken := taken[n.segment]
		name := twinName{n.segment, n.salt}
		if !ok || !isTaken || n.salt == own.salt || file.Size == 0 || seen[name] {
			continue
		}
		later := cmp.Or(cmp.Compare(s.catalog.eras.rank(n.era), s.catalog.eras.rank(own.era)),
			cmp.Compare(places[name], places[twinName{n.segment, own.salt}]))
		if seen[name] = true; later >= 0 {
			rivals, unordered = append(rivals, Twin{n.segment, listing{n.identity, file.Size}}), unordered || later == 0
		}
	}
	slices.SortStableFunc(rivals, func(a, b Twin) int { return cmp.Compare(a.segment, b.segment) })
	return rivals, unordered
}
