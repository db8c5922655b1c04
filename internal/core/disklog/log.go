// Package disklog is the on-disk log of storage nodes and sequencers: checksummed records in segment files.
//
// A record that Sync has covered survives any crash. Opening cuts what a crash left of later records, and tells
// that from damage to synced ones: each record says how much of its segment was durable when it was written. Only
// damage to the records of the very last Sync looks like a torn tail, so callers must cope with a log that is a
// little old. A segment is never appended to after a restart, so the position of a record that was cut is never
// given to another.
//
// A power cut can ruin the whole of a block that is being written, so no block with a synced record is written again:
// each sync pads its records to the end of a block.
//
// After a failed write or sync nobody knows what the disk holds, so the log stays failed. A shortage, such as
// a full disk, is the exception: the append does not happen, and may be tried again.
//
// Sealed segments may move to an archive (archiver.go), and keep their positions there. The log's own methods never
// wait for it: only the Reader of WithArchive does.
package disklog

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxRecordBytes is the length of the longest record.
const MaxRecordBytes = 64 << 20

// DefaultSegmentBytes bounds the work of Open, which reads the last segment.
const DefaultSegmentBytes = 64 << 20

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

// end is the position past all that the segment can hold.
func (s Segment) end() Position { return s.Start() + math.MaxUint32 }

func (p Position) offset() int64 { return int64(uint32(p)) }

func (p Position) String() string { return fmt.Sprintf("%d:%d", p.Segment(), p.offset()) }

// Options tune a log. They may differ from one Open to the next.
type Options struct {
	// SegmentBytes is the size past which the next append starts a new segment. Zero means the default.
	SegmentBytes int
	// ZeroAhead is the most zeros to write past the end whenever the file grows. Syncs that stay within them
	// change no metadata, which makes them quicker, but those bytes are written twice. So an append of
	// over an eighth of this size, which would gain little, writes none.
	ZeroAhead int
	// Renumbering is called by Open before it gives new numbers to files whose numbers other files have. Positions that
	// the owner has stored may be of either file, so it must durably give them up, and find its records again. Without
	// it, such files are left alone and not read.
	Renumbering func() error
	// These two limit the files that are taken for a segment that the catalog lacks. With NoGuessing, none is taken if several
	// disks have used its number in one era. KeptErasOnly is for an owner whose records do not name their era, and passes
	// over the files of each era that has lost slots.
	NoGuessing, KeptErasOnly bool
	// Copied has segments copied to the archive long before they leave the disk, for a restore (copies.go).
	Copied bool
	// Beside is another log in the same archive. Its files show that the archive answers while none of this log's does.
	Beside *Log

	archive *metered
	eras    eras
}

// Log is safe for concurrent use. Reads do not wait for appends or syncs.
type Log struct {
	Reader // of what is on the disk

	opts     Options
	segments *segments
	end      atomic.Uint64 // the Position past the last record
	firstOwn Segment       // this run has made it, and all later ones
	uploaded sync.Map      // has the names of the files that the archive has taken, and that have yet to be verified

	mu sync.Mutex
	// writing is set while the host writes a group for the Writer. Nothing else may be written meanwhile.
	writing bool
	tail    *tail  // nil unless the last segment is open for appends
	salt    uint32 // of the last segment
	sealed  bool   // the last segment needs no end mark
	buf     []byte
	failed  error
}

// Open opens the log in dir, and creates dir if need be. All that it finds is durable once it returns.
func Open(fs vfs.FS, dir string, opts Options) (*Log, error) {
	if opts.SegmentBytes == 0 {
		opts.SegmentBytes = DefaultSegmentBytes
	}
	found, twins, err := openSegments(fs, dir, opts)
	if err != nil {
		return nil, fmt.Errorf("opening the log %s: %w", dir, err)
	}
	l := &Log{opts: opts, segments: found, sealed: true}
	l.Reader = Reader{log: l}
	all, archived := found.list(), Segment(found.catalog.last.Load())
	if archived > 0 && (len(all) == 0 || all[len(all)-1] < archived) {
		l.end.Store(uint64((archived + 1).Start())) // the newest files are lost, and no number is used twice
	} else if len(all) > 0 {
		err = l.recover(all[len(all)-1])
	}
	if err == nil && len(twins) > 0 && opts.Renumbering != nil {
		err = l.renumber(twins)
	}
	if err != nil {
		found.close()
		return nil, fmt.Errorf("opening the log %s: %w", dir, err)
	}
	l.firstOwn = l.End().Segment() + 1
	return l, nil
}

// End is the position past the last record. It is zero in a log that never had one.
func (l *Log) End() Position { return Position(l.end.Load()) }

// Segments lists the segments on the disk in order. All but the last are sealed, and never change.
func (l *Log) Segments() []Segment { return l.segments.list() }

// SegmentBytes is the size at which a segment is sealed.
func (l *Log) SegmentBytes() int { return l.opts.SegmentBytes }

// Sparse reports whether a segment has reached its size, and these many bytes are under half of it. Small syncs leave
// such segments, since each takes a whole block.
func (l *Log) Sparse(segment Segment, bytes uint64) bool {
	if 2*bytes >= uint64(l.opts.SegmentBytes) {
		return false
	}
	r, err := l.segments.acquire(segment, false)
	if err != nil {
		return false
	}
	defer l.segments.release(r)
	size, err := r.size()
	return err == nil && size >= int64(l.opts.SegmentBytes)
}

// refuseOrFail is for errors of steps that can be tried again after a shortage.
func (l *Log) refuseOrFail(err error) error {
	switch {
	case IsFull(err):
		return fmt.Errorf("%w: appending to %s", ErrFull, l.segments.dir)
	case IsShortage(err):
		return fmt.Errorf("appending to %s: %w", l.segments.dir, err)
	}
	return l.fail(err)
}

func (l *Log) fail(err error) error {
	// The cause is flattened, so that a sync that failed for lack of room is never taken for ErrFull.
	l.failed = fmt.Errorf("the log %s %w: %s", l.segments.dir, ErrFailed, err.Error())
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
	l.writing = false // the host has stopped, and the end mark cuts that group off
	err := l.sync()
	if l.tail != nil && err != nil {
		err = errors.Join(err, l.tail.Close())
	} else if l.tail != nil {
		if err = l.seal(); IsShortage(err) {
			err = nil
		}
	}
	l.tail, l.failed = nil, errors.New("the log is closed")
	l.segments.close()
	return err
}
