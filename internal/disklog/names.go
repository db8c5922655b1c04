package disklog

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/harborline/internal/durable"
)

const (
	// A segment's name holds its number, its salt and the format's version, so that rot in a file's first
	// bytes costs no more than rot elsewhere. In an archive it may also hold a digest of the file (move.go).
	nameFormat       = "%010d-%08x.v%d" + nameSuffix
	digestNameFormat = "%010d-%08x-%08x.v%d" + nameSuffix
	nameSuffix       = ".log"
	numberDigits     = 10
	formatVersion    = 2
)

// identity is what a segment's name holds beside its number. The digest is zero if it has none.
type identity struct{ salt, version, digest uint32 }

type segmentName struct {
	segment Segment
	identity
}

func fileName(segment Segment, id identity) string {
	if id.digest != 0 {
		return fmt.Sprintf(digestNameFormat, uint32(segment), id.salt, id.digest, id.version)
	}
	return fmt.Sprintf(nameFormat, uint32(segment), id.salt, id.version)
}

func parseName(name string) (n segmentName, ok bool) {
	if _, err := fmt.Sscanf(name, nameFormat, &n.segment, &n.salt, &n.version); err != nil {
		_, _ = fmt.Sscanf(name, digestNameFormat, &n.segment, &n.salt, &n.digest, &n.version)
	}
	return n, n.segment > 0 && n.version > 0 && n.version <= formatVersion && fileName(n.segment, n.identity) == name
}

// findFiles fills onDisk. It returns the twins: files whose number another file has, on the disk or in the archive.
// Copying an archive that several disks have written leaves such.
func (s *segments) findFiles() (twins []segmentName, err error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasSuffix(name, nameSuffix) {
			continue
		}
		n, ok := parseName(name)
		if !ok {
			return nil, fmt.Errorf("%s is not a segment of version 1 to %d, which this program reads", name, formatVersion)
		}
		listed, err := s.catalog.get(n.segment)
		if err != nil && !isAny(err, errUnlisted, errHalfRead, errRefused) {
			return nil, err
		}
		other, taken := s.onDisk[n.segment]
		if listed.size == 0 && !taken {
			s.onDisk[n.segment] = n.identity
			continue
		}
		size, err := s.fileSize(n)
		var otherSize int64
		if err == nil && taken {
			otherSize, err = s.fileSize(segmentName{n.segment, other})
		}
		switch {
		case err != nil:
			return nil, err
		case listed.size > 0 && (listed.salt != n.salt || listed.size != size):
			twins = append(twins, n)
		case !taken:
			s.onDisk[n.segment] = n.identity
		case size > otherSize:
			twins, s.onDisk[n.segment] = append(twins, segmentName{n.segment, other}), n.identity
		default:
			twins = append(twins, n)
		}
	}
	// An empty one is what a roll leaves that could neither finish nor clean up.
	return slices.DeleteFunc(twins, func(n segmentName) bool {
		size, err := s.fileSize(n)
		return err == nil && size == 0 && s.fs.Remove(s.path(n.segment, n.identity)) == nil
	}), nil
}

func (s *segments) fileSize(n segmentName) (int64, error) {
	info, err := s.fs.Stat(s.path(n.segment, n.identity))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// renumber makes twins the log's last segments. No checksum in a segment depends on its number.
func (l *Log) renumber(twins []segmentName) error {
	if err := l.opts.Renumbering(); err != nil {
		return err
	}
	if !l.sealed {
		if err := l.seal(); err != nil {
			return err
		}
	}
	s, last := l.segments, l.End().Segment()
	for _, twin := range twins {
		last++
		if err := durable.Rename(s.fs, s.path(twin.segment, twin.identity), s.path(last, twin.identity)); err != nil {
			return err
		}
		s.add(last, twin.identity)
	}
	return l.recover(last)
}
