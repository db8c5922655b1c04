package disklog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/loan"
)

// Reader reads a log. The one that a Log embeds fails with ErrArchived where a segment has left the disk.
type Reader struct {
	log         *Log
	fromArchive bool
}

// Read returns the record at a position. IsDamage tells whether an error calls for another copy.
func (l Reader) Read(at Position) ([]byte, error) {
	r, err := l.log.segments.acquire(at.Segment(), l.fromArchive)
	if err != nil {
		return nil, err
	}
	defer l.log.segments.release(r)
	raw := make([]byte, headerBytes)
	if err := r.readFull(raw, at.offset()); err != nil {
		return nil, err
	}
	h, ok := parseHeader(raw, r.salt, at)
	if !ok || !h.isRecord() {
		return nil, l.corrupt(at)
	}
	payload := make([]byte, h.length)
	if err := r.readFull(payload, at.offset()+headerBytes); err != nil {
		return nil, err
	}
	if !h.matches(payload) {
		return nil, l.corrupt(at)
	}
	return payload, nil
}

// ReadGroup returns the first records of one Append. It reads ahead, which spares an archive many small reads.
func (l Reader) ReadGroup(at Position, count int) ([][]byte, error) {
	const usualRecordBytes = 8 << 10
	r, err := l.log.segments.acquire(at.Segment(), l.fromArchive)
	if err != nil {
		return nil, err
	}
	defer l.log.segments.release(r)
	w, records := window{reader: r, step: int64(count) * usualRecordBytes}, make([][]byte, count)
	w.size, w.err = r.size()
	for i := range records {
		h, ok := w.header(at)
		if ok && h.isRecord() {
			records[i] = bytes.Clone(w.bytes(at.offset()+headerBytes, int64(h.length)))
		}
		if !ok || len(records[i]) != int(h.length) || !h.matches(records[i]) {
			return nil, cmp.Or(w.err, w.refusal(at, at.Next(len(records[i]))), l.corrupt(at))
		}
		at = at.Next(len(records[i]))
	}
	return records, nil
}

// ReadPart fills buf from an offset within the record at a position. No checksum covers a part, so the caller
// needs a check of its own.
func (l Reader) ReadPart(at Position, offset int, buf []byte) error {
	r, err := l.log.segments.acquire(at.Segment(), l.fromArchive)
	if err != nil {
		return err
	}
	defer l.log.segments.release(r)
	return r.readFull(buf, at.Next(offset).offset())
}

func (l Reader) corrupt(at Position) error {
	return fmt.Errorf("%w: at %s in %s", ErrCorrupt, at, l.log.segments.dir)
}

const (
	// ScrubPause lies between the passes of a scrub, so that a node with little data sleeps.
	ScrubPause = 30 * time.Second
	// A pass should end within a week. It is planned for half of that, since its steps give way to other work.
	scrubSeconds = 7 * 24 * 3600 / 2
)

// ScrubRate is the bytes a second with which a scrub gets through the segments on the disk in time.
func (l *Log) ScrubRate(least int) int {
	return scrubRate(len(l.Segments()), l.opts.SegmentBytes, least)
}

func scrubRate(segments, segmentBytes, least int) int {
	return max(least, segments*(segmentBytes/scrubSeconds+1))
}

// Entry is a record, or a stretch of damage.
type Entry struct {
	At, Next Position
	Data     []byte // valid only during the visit
	Damage   error  // if not nil, it wraps ErrCorrupt or ErrUnreadable, for the records from At up to Next
}

// Replay visits the entries from a position on, in order, until visit returns false or it reaches what was the
// end when it began. from is zero, a segment's start, or the At or Next of an entry. Segments that were dropped, or
// that this reader does not read, are passed over. Any error is a *ReadError.
func (l Reader) Replay(from Position, visit func(Entry) bool) error {
	return l.replay(from, math.MaxUint32, visit)
}

// ReplaySegment is Replay for one segment.
func (l Reader) ReplaySegment(segment Segment, visit func(Entry) bool) error {
	return l.replay(segment.Start(), segment, visit)
}

// ReplayStretch is Replay for the entries that start within a stretch.
func (l Reader) ReplayStretch(s Stretch, visit func(Entry) bool) error {
	return l.replay(s.From, (max(s.To, 1) - 1).Segment(), func(e Entry) bool { return e.At < s.To && visit(e) })
}

func (l Reader) replay(from Position, last Segment, visit func(Entry) bool) error {
	end, more := l.log.End(), true
	for segment := range l.between(from.Segment(), min(last, end.Segment())) {
		limit, reached := int64(math.MaxUint32), int64(0)
		if segment == end.Segment() {
			limit = end.offset()
		}
		step := int64(windowBytes)
		if l.fromArchive && !l.log.segments.has(segment) {
			step = archiveStepBytes
		}
		err := l.scan(max(from, segment.Start()), limit, step, func(e Entry, h header) bool {
			reached = e.At.offset()
			more = !h.isRecord() || visit(e) // damage has an empty header, or a record's
			return more
		})
		l.log.segments.uncache(segment, min(reached, limit-cachedBytes))
		if !more || (err != nil && !errors.Is(err, ErrGone) && !errors.Is(err, ErrArchived)) {
			return err
		}
	}
	return nil
}

// uncache drops what a replay has read from the system's cache, which a scrub would otherwise fill.
func (s *segments) uncache(segment Segment, bytes int64) {
	if r, _ := s.acquireFile(segment); r != nil {
		uncache(r.file, bytes)
		s.release(r)
	}
}

// between yields the segments from one up to another that the reader may have.
func (l Reader) between(first, last Segment) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		if l.fromArchive && l.log.segments.archive != nil {
			for segment := max(first, 1); segment <= last; segment++ {
				if !yield(segment) {
					return
				}
			}
			return
		}
		onDisk := l.log.Segments()
		at, _ := slices.BinarySearch(onDisk, first)
		for _, segment := range onDisk[at:] {
			if segment > last || !yield(segment) {
				return
			}
		}
	}
}

// scan visits one segment's entries, its marks too, from a position up to an offset. A file that cannot be had at all
// is one stretch of damage.
func (l Reader) scan(at Position, limit, step int64, visit func(Entry, header) bool) error {
	end := at.Segment().Start() + Position(limit)
	failed := func(err error) error {
		if !isAny(err, ErrCorrupt, ErrUnreadable) {
			return &ReadError{Stretch{at, (at.Segment() + 1).Start()}, err}
		}
		if at < end {
			visit(Entry{At: at, Next: end, Damage: err}, header{})
		}
		return nil
	}
	r, err := l.log.segments.acquire(at.Segment(), l.fromArchive)
	if err != nil {
		return failed(err)
	}
	defer l.log.segments.release(r)
	size, err := r.size()
	if err != nil {
		return failed(err)
	}
	w := window{reader: r, size: min(size, limit), step: step}
	for at.offset() < limit {
		e, h := w.entry(at)
		if w.err != nil {
			return failed(w.err)
		}
		if e.Next.offset() >= w.size && e.Damage != nil {
			e.Next = end
		}
		if e.Damage != nil {
			e.Damage = cmp.Or(w.refusal(at, e.Next), l.corrupt(at))
		}
		more := visit(e, h)
		if loan.End(e.Data); !more || h.length == endMark {
			break
		}
		at = e.Next
	}
	return nil
}
