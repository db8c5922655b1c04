package disklog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"

	"harborline.example/harborline/internal/node"
)

// archiveStepBytes are read at a time by whatever goes through a whole archived segment.
const archiveStepBytes = 4 << 20

// Stretch is the positions from one up to but without another.
type Stretch struct{ From, To Position }

// Covers reports whether a record at this position starts within the stretch.
func (s Stretch) Covers(at Position) bool { return s.From <= at && at < s.To }

// WithArchive returns a reader that also reads archived segments, and so may be slow. Its errors wrap ErrUnreachable
// if the archive fails. An ErrCorrupt from an archive may pass too, so it is no reason to forget a record.
func (l *Log) WithArchive() Reader { return Reader{l, true} }

// Archived reports whether a segment is in the archive, and not on the disk.
func (l *Log) Archived(segment Segment) bool {
	_, err := l.segments.listing(segment)
	return !l.segments.has(segment) && (err == nil || errors.Is(err, ErrUnreachable))
}

func (s *segments) listing(segment Segment) (listing, error) {
	l, err := s.catalog.get(segment)
	if errors.Is(err, errUnlisted) || (err == nil && l.size == 0) {
		err = fmt.Errorf("%w: %d in %s", ErrGone, segment, s.dir)
	}
	return l, err
}

// copied is a segment's copy in the archive, which is the same bytes under the same name.
type copied struct {
	archive node.Archive
	name    string
}

func (s *segments) copyOf(segment Segment, id identity) copied {
	return copied{s.archive, path.Join(s.fs.PathBase(s.dir), fileName(segment, id))}
}

func (c copied) ReadAt(buf []byte, offset int64) (int, error) {
	data, err := c.archive.Get(c.name, offset, len(buf))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: the archive lacks %s", ErrCorrupt, c.name)
	} else if err != nil {
		// The cause is flattened, so that it is never taken for a fault of the node's disk.
		return 0, fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	if n := copy(buf, data); n < len(buf) {
		return n, io.EOF
	}
	return len(buf), nil
}

// move puts a sealed segment in the archive, and deletes it from the disk once it has read the same bytes back.
// It returns the segment's size, and the damage that it had before.
func (l *Log) move(segment Segment) (size int64, damage []Stretch, err error) {
	s := l.segments
	r, err := s.acquire(segment, false)
	if err != nil {
		return 0, nil, err
	}
	defer s.release(r)
	if size, err = r.size(); err != nil {
		return 0, nil, err
	}
	if damage, err = l.check(segment); err != nil {
		return 0, nil, err
	}
	copied := s.copyOf(segment, r.identity)
	if err := s.archive.Put(copied.name, io.NewSectionReader(r, 0, size)); err != nil {
		return 0, nil, err
	}
	own := make([]byte, min(size, archiveStepBytes))
	for offset := int64(0); offset < size; offset += archiveStepBytes {
		own = own[:min(size-offset, archiveStepBytes)]
		theirs, err := s.archive.Get(copied.name, offset, len(own))
		if err = errors.Join(err, r.readFull(own, offset)); err != nil {
			return 0, nil, err
		}
		if !bytes.Equal(own, theirs) {
			return 0, nil, fmt.Errorf("the archive returns other bytes for %s than it was given", copied.name)
		}
	}
	if size == 0 {
		damage = []Stretch{segment.whole()}
	}
	return size, damage, s.remove(segment, listing{r.identity, size})
}

func (s Segment) whole() Stretch { return Stretch{s.Start(), (s + 1).Start()} }

// check reads a sealed segment, wherever it is, and returns its damage.
func (l *Log) check(segment Segment) (damage []Stretch, err error) {
	if _, err := l.segments.catalog.get(segment); errors.Is(err, errUnlisted) && !l.segments.has(segment) {
		return []Stretch{segment.whole()}, nil
	}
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
