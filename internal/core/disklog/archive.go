package disklog

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path"

	"harborline.example/harborline/internal/core/node"
)

// archiveStepBytes are read at a time by whatever goes through a whole archived segment.
const archiveStepBytes = 4 << 20

// Stretch is the positions from one up to but without another.
type Stretch struct{ From, To Position }

// Covers reports whether a record at this position starts within the stretch.
func (s Stretch) Covers(at Position) bool { return s.From <= at && at < s.To }

// Overlaps reports whether two stretches share a position.
func (s Stretch) Overlaps(other Stretch) bool { return max(s.From, other.From) < min(s.To, other.To) }

// Segments yields those that the stretch touches.
func (s Stretch) Segments() iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		for segment := s.From.Segment(); segment.Start() < s.To; segment++ {
			if !yield(segment) {
				return
			}
		}
	}
}

// appendStretch joins a stretch with the last, if they touch.
func appendStretch(list []Stretch, s Stretch) []Stretch {
	if last := len(list) - 1; last >= 0 && list[last].To == s.From {
		list[last].To = s.To
		return list
	}
	return append(list, s)
}

// WithArchive returns a reader that also reads archived segments, and so may be slow. Its errors wrap ErrUnreachable
// if the archive fails. An ErrCorrupt from an archive may pass too, so it is no reason to forget a record.
func (l *Log) WithArchive() Reader { return Reader{l, true} }

// Archived reports whether a segment is not on the disk, and is or may be in the archive.
func (l *Log) Archived(segment Segment) bool { return l.segments.archived(segment) }

// Dropped reports whether a segment is neither on the disk nor in the archive.
func (l *Log) Dropped(segment Segment) bool { return !l.segments.has(segment) && !l.Archived(segment) }

func (s *segments) archived(segment Segment) bool {
	if s.archive == nil || segment == 0 || uint32(segment) > s.newest.Load() || s.has(segment) {
		return false
	}
	l, err := s.catalog.get(segment)
	return err != nil || l.size > 0
}

// listing says which file of the archive is a segment that has left the disk.
func (s *segments) listing(segment Segment) (listing, error) {
	l, err := s.catalog.get(segment)
	if errors.Is(err, errUnlisted) && s.unlisted(segment) {
		var found map[Segment]match
		found, err = s.search(segment)
		l = found[segment].listing
	} else if isAny(err, errHalfRead, errRefused) {
		if found, _ := s.search(segment); found[segment].size > 0 && !found[segment].ambiguous {
			return found[segment].listing, nil
		}
	}
	if errors.Is(err, errUnlisted) || (err == nil && l.size == 0) {
		err = fmt.Errorf("%w: %d in %s", ErrGone, segment, s.dir)
	}
	return l, err
}

// copied is a segment's copy in the archive, which is the same bytes.
type copied struct {
	archive node.Archive
	name    string
	segment Segment
	bad     bool // it keeps failing while the archive answers other reads
	away    bool // it was reported so
	failed  *failedReads
}

func (s *segments) copyOf(segment Segment, id identity) copied {
	_, away := s.awayFiles.Load(segment)
	return copied{s.archive, path.Join(s.fs.PathBase(s.dir), fileName(segment, id)), segment, s.isBad(segment), away, &s.failed}
}

func (s *segments) isBad(segment Segment) bool {
	_, bad := s.badFiles.Load(segment)
	return bad
}

func (c copied) ReadAt(buf []byte, offset int64) (int, error) {
	data, err := c.archive.Get(c.name, offset, len(buf))
	if AnswerOf(err) == Missing {
		return 0, fmt.Errorf("%w: the archive lacks %s", ErrCorrupt, c.name)
	} else if err != nil && c.bad {
		return 0, fmt.Errorf("%w: in the archive: %s", ErrUnreadable, err.Error())
	} else if err != nil {
		c.failed.add(&doubt{segment: c.segment, failed: piece{offset, int64(len(buf))}})
		// The cause is flattened, so that it is never taken for a fault of the node's disk.
		return 0, fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	if c.away && len(data) > 0 {
		c.failed.add(&doubt{segment: c.segment, failed: piece{offset + int64(len(data)) - 1, 1}, wasRead: true})
	}
	if n := copy(buf, data); n < len(buf) {
		return n, io.EOF
	}
	return len(buf), nil
}

// Whole is all of the segment.
func (s Segment) Whole() Stretch { return Stretch{s.Start(), (s + 1).Start()} }

// check reads a sealed segment, wherever it is, and returns its damage.
func (l *Log) check(segment Segment) (damage []Stretch, err error) {
	err = l.WithArchive().scan(segment.Start(), math.MaxUint32, archiveStepBytes, func(e Entry, _ header) bool {
		if e.Damage != nil {
			damage = append(damage, Stretch{e.At, e.Next})
		}
		return true
	})
	if errors.Is(err, ErrGone) {
		return nil, nil
	}
	return damage, err
}
