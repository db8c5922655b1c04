package disklog

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/base/durable"
)

// A segment's name is NUMBER-SALT[-DIGEST][.eERA].vVERSION.log, so that rot in a file's first bytes costs no more than
// rot elsewhere. Only a name in an archive, or of a file fetched from one, can have a digest (move.go). The first era has no tag.
const (
	nameSuffix    = ".log"
	numberDigits  = 10
	formatVersion = 2
)

var nameShape = regexp.MustCompile(`^(\d+)-(\w+)(?:-(\w+))?(?:\.e(\w+))?\.v(\d+)\.log$`)

// identity is what a segment's name holds beside its number. The digest is zero if it has none.
type identity struct {
	salt, version, digest uint32
	era                   eraTag
}

type segmentName struct {
	segment Segment
	identity
}

func fileName(segment Segment, id identity) string {
	name := fmt.Appendf(nil, "%0*d-%08x", numberDigits, uint32(segment), id.salt)
	if id.digest != 0 {
		name = fmt.Appendf(name, "-%08x", id.digest)
	}
	if id.era != 0 {
		name = fmt.Appendf(name, ".e%08x", uint32(id.era))
	}
	return string(fmt.Appendf(name, ".v%d%s", id.version, nameSuffix))
}

func parseName(name string) (n segmentName, ok bool) {
	parts := nameShape.FindStringSubmatch(name)
	if parts == nil {
		return n, false
	}
	part := func(i, base int) uint32 {
		number, _ := strconv.ParseUint(parts[i], base, 32) // what this garbles gives another name below
		return uint32(number)
	}
	n = segmentName{Segment(part(1, 10)), identity{part(2, 16), part(5, 10), part(3, 16), eraTag(part(4, 16))}}
	known := n.version == formatVersion || (n.version == 1 && n.era == 0)
	return n, n.segment > 0 && known && fileName(n.segment, n.identity) == name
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
