package disklog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
)

// copyTwins adds to the chosen files each other one that has records of its own. A name holds its segment's number, so
// such a file is copied in the archive to a number past all others. A later call finds that copy, and makes no second.
func (s *segments) copyTwins(files []node.ArchivedFile, chosen map[Segment]Twin) error {
	origin := func(id identity) identity { return identity{salt: id.salt, version: id.version, era: id.era} }
	var last Segment
	covered := map[identity]int64{} // the length of each segment's longest copy
	for segment, l := range chosen {
		last, covered[origin(l.identity)] = max(last, segment), max(covered[origin(l.identity)], l.size)
	}
	slices.SortStableFunc(files, func(a, b node.ArchivedFile) int { return cmp.Compare(a.Name, b.Name) })
	for _, file := range files {
		n, ok := parseName(file.Name)
		if !ok || file.Size <= covered[origin(n.identity)] {
			continue
		}
		last++
		twin, name := &reader{ReaderAt: s.copyOf(n.segment, n.identity), segment: n.segment}, s.copyOf(last, n.identity).name
		err := s.archive.Put(name, io.NewSectionReader(twin, 0, file.Size))
		if err == nil {
			err = compare(s.archive, name, twin, file.Size)
		}
		if err != nil {
			return fmt.Errorf("copying %s, whose number another file of the archive has: %w", file.Name, err)
		}
		chosen[last], covered[origin(n.identity)] = Twin{last, listing{n.identity, file.Size}}, file.Size
	}
	return nil
}

// Twin is an archived file of another of the seat's disks, which the log does not count among its segments.
type Twin struct {
	segment Segment
	listing
}

// Twins returns those of the archive's list that starts at a number, and where the next list starts, or zero. It belongs in a Work.
func (l *Log) Twins(first Segment) (twins []Twin, next Segment, _ error) {
	s := l.segments
	if s.archive == nil {
		return nil, 0, nil
	}
	files, err := s.listed(first)
	for _, file := range files {
		n, ok := parseName(file.Name)
		if !ok || file.Size == 0 {
			continue
		}
		if own, _ := s.catalog.get(n.segment); own.salt != n.salt {
			twins = append(twins, Twin{n.segment, listing{n.identity, file.Size}})
		}
	}
	slices.SortFunc(twins, func(a, b Twin) int { return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.salt, b.salt)) })
	if len(files) > 0 || first+listLength <= l.End().Segment() {
		next = first + listLength
	}
	return twins, next, err
}

// ReadTwin visits a twin's entries until visit returns false. It belongs in a Work.
func (l *Log) ReadTwin(t Twin, visit func(Entry) bool) error {
	return l.segments.readApart(t.segment, t.listing, func(apart *Log) error { return apart.Replay(0, visit) })
}

// readApart gives read a log in memory that has only one archived file.
func (s *segments) readApart(segment Segment, l listing, read func(*Log) error) error {
	memory, dir := vfs.NewMem(), s.fs.PathBase(s.dir)
	apart, _, err := openSegments(memory, dir, Options{archive: s.archive})
	if err != nil {
		return err
	}
	defer apart.close()
	if err := apart.fetch(segment, Twin{segment, l}); err != nil {
		return err
	}
	log, err := Open(memory, dir, Options{})
	if err != nil {
		return err
	}
	return errors.Join(read(log), log.Close())
}
