// Package disklog is the on-disk log of storage nodes and sequencers: checksummed records in segment files.
//
// A record that Sync has covered survives any crash. Opening cuts what a crash left of later records, and tells
// that from damage to synced ones: each record says how much of its segment was durable when it was written. Only
// damage to the records of the very last Sync looks like a torn tail, so callers must cope with a log that is a
// little old. A segment is never appended to after a restart, so the position of a record that was cut is never
// given to another.
//
// After a failed write or sync nobody knows what the disk holds, so the log stays failed. A full disk is the
// exception: the append does not happen, and may be tried again.
//
// Sealed segments may move to an archive (archiver.go), and keep their positions there. The log's own methods never
// wait for it: only the Reader of WithArchive does.
package disklog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxRecordBytes is the length of the longest record.
const MaxRecordBytes = 64 << 20

// A log is written once and seldom read. So only its last cachedBytes stay in the system's cache, and appends reuse
// that memory in place of taking ever more.
const cachedBytes, uncacheEvery = 4 << 20, 1 << 20

// DefaultSegmentBytes bounds the work of Open, which reads the last segment.
const DefaultSegmentBytes = 64 << 20

var (
	// ErrCorrupt says that bytes on disk are not those that were written.
	ErrCorrupt = errors.New("damaged log record")
	// ErrGone says that a position lies in no segment of the log.
	ErrGone = errors.New("no such log segment")
	// ErrArchived says that a position lies in a segment that has moved to the archive.
	ErrArchived = errors.New("the log segment is archived")
	// ErrUnreachable says that the archive gave no answer, which says nothing of what it holds.
	ErrUnreachable = errors.New("the archive cannot be read")
	// ErrFull says that nothing was appended, because the disk has no room.
	ErrFull = errors.New("the disk is full")
)

// Segment numbers a log's files from 1.
type Segment uint32

// Position is where a record starts. Positions grow with each append, and zero is before them all.
type Position uint64

// Start is the position of the segment's first record.
func (s Segment) Start() Position { return Position(s) << 32 }

// Segment is the segment that holds p.
func (p Position) Segment() Segment { return Segment(p >> 32) }

// Next is the position just past a record of this length at p.
func (p Position) Next(length int) Position { return p + Position(headerBytes+length) }

func (p Position) offset() int64 { return int64(uint32(p)) }

func (p Position) String() string { return fmt.Sprintf("%d:%d", p.Segment(), p.offset()) }

// Options tune a log. They may differ from one Open to the next.
type Options struct {
	// SegmentBytes is the size past which the next append starts a new segment. Zero means the default.
	SegmentBytes int
	// ZeroAhead is the most zeros to write past the end whenever the file grows. Syncs that stay within them
	// change no metadata, which makes them quicker, but those bytes are written twice. So an append of
	// over a quarter of this size, which would gain little, writes none.
	ZeroAhead int

	archive *metered
}

// Log is safe for concurrent use. Reads do not wait for appends or syncs.
type Log struct {
	Reader // of what is on the disk

	opts     Options
	segments *segments
	end      atomic.Uint64 // the Position past the last record

	mu     sync.Mutex
	file   vfs.File // the last segment, unless it is not open for appends
	salt   uint32   // of the last segment
	sealed bool     // the last segment needs no end mark
	synced int64    // the durable length of the last segment
	filled int64    // from the end up to here the file is zeros
	stale  int64    // up to here it may hold parts of an append that found the disk full
	buf    []byte
	failed error
}

// Open opens the log in dir, and creates dir if need be. All that it finds is durable once it returns.
func Open(fs vfs.FS, dir string, opts Options) (*Log, error) {
	if opts.SegmentBytes == 0 {
		opts.SegmentBytes = DefaultSegmentBytes
	}
	found, err := openSegments(fs, dir, opts.archive)
	if err != nil {
		return nil, fmt.Errorf("opening the log %s: %w", dir, err)
	}
	l := &Log{opts: opts, segments: found, sealed: true}
	l.Reader = Reader{log: l}
	all, archived := found.list(), Segment(found.catalog.last.Load())
	if archived > 0 && (len(all) == 0 || all[len(all)-1] < archived) {
		l.end.Store(uint64((archived + 1).Start())) // the newest files are lost, and no number is used twice
	} else if len(all) > 0 {
		if err := l.findEnd(all[len(all)-1]); err != nil {
			found.close()
			return nil, fmt.Errorf("opening the log %s: %w", dir, err)
		}
	}
	return l, nil
}

// End is the position past the last record. It is zero in a log that never had one.
func (l *Log) End() Position { return Position(l.end.Load()) }

// Segments lists the segments on the disk in order. All but the last are sealed, and never change.
func (l *Log) Segments() []Segment { return l.segments.list() }

// Append writes records next to each other, and returns the position of the first. Position.Next gives the
// others. They can be read at once, but are durable only after Sync.
func (l *Log) Append(records ...[]byte) (Position, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed != nil {
		return 0, l.failed
	}
	total := 0
	for _, record := range records {
		if total += headerBytes + len(record); len(record) > MaxRecordBytes || total > maxAppendBytes {
			return 0, fmt.Errorf("a record of %d bytes, or its group, is too long for the log", len(record))
		}
	}
	if l.file == nil || l.End().offset() >= int64(l.opts.SegmentBytes) {
		if err := l.roll(); err != nil {
			return 0, err
		}
	}
	first := l.End()
	end, buf := first, l.buf[:0]
	for _, record := range records {
		buf = append(appendHeader(buf, l.salt, end, headerOf(record, l.synced)), record...)
		end = end.Next(len(record))
	}
	if end.offset() > l.filled {
		zeros := max(l.stale-end.offset(), 0)
		if len(buf) <= l.opts.ZeroAhead/4 {
			zeros = max(zeros, min(int64(l.opts.ZeroAhead), end.offset())) // a short log stays small
		}
		buf = append(buf, make([]byte, zeros)...)
	}
	if cap(buf) <= keptBufferBytes {
		l.buf = buf
	}
	reach := first.offset() + int64(len(buf))
	if _, err := l.file.WriteAt(buf, first.offset()); err != nil {
		l.filled, l.stale = 0, max(l.stale, reach)
		return 0, l.refuseOrFail(err)
	}
	l.filled = max(l.filled, reach)
	l.end.Store(uint64(end))
	return first, nil
}

const (
	maxAppendBytes  = 1 << 30 // keeps offsets within 32 bits
	keptBufferBytes = 8 << 20
)

// Sync makes every earlier append durable.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sync()
}

func (l *Log) sync() error {
	if l.failed != nil || l.file == nil || l.synced == l.End().offset() {
		return l.failed
	}
	if err := l.file.SyncData(); err != nil {
		return l.fail(err)
	}
	if end := l.End().offset(); end/uncacheEvery > l.synced/uncacheEvery && end > cachedBytes {
		uncache(l.file, end-cachedBytes)
	}
	l.synced = l.End().offset()
	return nil
}

// Roll seals the last segment now, so that it can be dropped.
func (l *Log) Roll() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.roll()
}

// roll seals the last segment and starts another. The end mark is durable before the new file exists, so a
// segment that has a successor and no mark is damaged.
func (l *Log) roll() error {
	if err := l.sync(); err != nil {
		return err
	}
	if !l.sealed {
		if err := l.seal(); err != nil {
			return err
		}
	}
	next := l.End().Segment() + 1
	file, salt, err := l.segments.create(next)
	if err != nil {
		return l.refuseOrFail(err)
	}
	l.file, l.salt, l.sealed, l.synced, l.filled, l.stale = file, salt, false, 0, 0, 0
	l.end.Store(uint64(next.Start()))
	return nil
}

func (l *Log) seal() (err error) {
	end, file := l.End(), l.file
	if l.file = nil; file == nil {
		if file, err = l.segments.openForWriting(end.Segment()); err != nil {
			return l.refuseOrFail(err)
		}
	}
	defer file.Close()
	mark := appendHeader(nil, l.salt, end, header{length: endMark, synced: uint32(end.offset())})
	if _, err := file.WriteAt(mark, end.offset()); err != nil {
		return l.refuseOrFail(err)
	}
	if err := file.SyncData(); err != nil {
		return l.fail(err)
	}
	uncache(file, end.offset())
	l.sealed = true
	return nil
}

// IsFull reports whether an error says that the disk has no room.
func IsFull(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (l *Log) refuseOrFail(err error) error {
	if IsFull(err) {
		return fmt.Errorf("%w: appending to %s", ErrFull, l.segments.dir)
	}
	return l.fail(err)
}

func (l *Log) fail(err error) error {
	// The cause is flattened, so that a sync that failed for lack of room is never taken for ErrFull.
	l.failed = fmt.Errorf("the log %s has failed; check the disk, then restart: %s", l.segments.dir, err.Error())
	return l.failed
}

// Drop deletes a sealed segment.
func (l *Log) Drop(segment Segment) error {
	if segment >= l.End().Segment() {
		return fmt.Errorf("segment %d is not sealed", segment)
	}
	return l.segments.remove(segment, listing{})
}

// DropBefore deletes, oldest first, the sealed segments that lie wholly before a position.
func (l *Log) DropBefore(p Position) error {
	for _, segment := range l.Segments() {
		if segment >= min(p, l.End()).Segment() {
			break
		}
		if err := l.Drop(segment); err != nil {
			return err
		}
	}
	return nil
}

// Close syncs and closes the log. It leaves an end mark if there is room, so that after a clean stop no damage
// is taken for a torn tail.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.sync()
	if l.file != nil && err != nil {
		err = errors.Join(err, l.file.Close())
	} else if l.file != nil {
		if err = l.seal(); errors.Is(err, ErrFull) {
			err = nil
		}
	}
	l.file, l.failed = nil, errors.New("the log is closed")
	l.segments.close()
	return err
}
