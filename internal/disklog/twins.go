package disklog

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"harborline.example/harborline/internal/node"
)

// copyTwins adds to the chosen files each other one that has records of its own. A name holds its segment's number, so
// such a file is copied in the archive to a number past all others. A later call finds that copy, and makes no second.
func (s *segments) copyTwins(files []node.ArchivedFile, chosen map[Segment]listing) error {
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
		chosen[last], covered[origin(n.identity)] = listing{n.identity, file.Size}, file.Size
	}
	return nil
}
