package disklog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
)

const (
	maxAppendBytes  = 1 << 30 // keeps offsets within 32 bits
	keptBufferBytes = 16 << 20
	// maxEventBytes is the largest group that is copied and checksummed within an event, which takes some 200 µs.
	maxEventBytes = 1 << 20
)

var errWriting = errors.New("the log's writer is busy")

// Append writes records next to each other, and returns the position of the first. Position.Next gives the
// others. They can be read at once, but are durable only after Sync.
func (l *Log) Append(records ...[]byte) (Position, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.prepare(records); err != nil {
		return 0, err
	}
	l.tail.preferDirect(false)
	first := l.End()
	return first, l.write(records, false)
}

// Sync makes every earlier append durable.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sync()
}

// commit is Append and Sync in one write.
func (l *Log) commit(records [][]byte) (Position, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.prepare(records); err != nil {
		return 0, err
	}
	first := l.End()
	l.tail.preferDirect(first.offset() == l.tail.synced)
	return first, l.writeAndSync(records)
}

// startCommit is commit for an event: it never waits. It returns false, or gives done node.ErrWouldBlock, if only
// commit can do it.
func (l *Log) startCommit(env node.Env, records [][]byte, done func(Position, error)) bool {
	if !l.mu.TryLock() {
		return false
	}
	defer l.mu.Unlock()
	t, first, size := l.tail, l.End(), framedBytes(records)
	if l.failed != nil || t == nil || !t.direct || first.offset() != t.synced || l.dueToRoll() ||
		size > maxEventBytes || l.paddedEnd(size).offset() > t.filled {
		return false
	}
	data, end := l.frame(records, true, 0), l.paddedEnd(size)
	l.writing = true
	env.WriteDirect(t.File, data, first.offset(), func(err error) { done(first, l.finishCommit(end, err)) })
	return true
}

// finishCommit need not wait for the lock, since nobody keeps it for long while the host is writing.
func (l *Log) finishCommit(end Position, err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = false
	switch {
	case errors.Is(err, node.ErrWouldBlock):
		return err
	case err != nil: // even for lack of room, since it may be the sync that failed
		return l.fail(err)
	}
	l.tail.synced = end.offset()
	l.end.Store(uint64(end))
	return nil
}

func framedBytes(records [][]byte) (size int) {
	for _, record := range records {
		size += headerBytes + len(record)
	}
	return size
}

// paddedEnd is where the log will end after this many more bytes and their padding.
func (l *Log) paddedEnd(size int) Position {
	return Position(roundUp(int64(l.End().Next(size)), l.tail.blockBytes()))
}

func (l *Log) dueToRoll() bool { return l.End().offset() >= int64(l.opts.SegmentBytes) }

// prepare sees to it that the log has a tail which can take these records.
func (l *Log) prepare(records [][]byte) error {
	for _, record := range records {
		if len(record) > MaxRecordBytes {
			return fmt.Errorf("a record of %d bytes is too long for the log", len(record))
		}
	}
	switch {
	case l.failed != nil:
		return l.failed
	case l.writing:
		return errWriting
	case framedBytes(records) > maxAppendBytes:
		return errors.New("a group of records is too long for the log")
	case l.tail == nil || l.dueToRoll():
		return l.roll()
	}
	return nil
}

// frame returns the bytes that put records at the log's end, and then zeros. They are valid until the next call.
func (l *Log) frame(records [][]byte, padded bool, zeros int64) []byte {
	size, buf := framedBytes(records), l.buf
	if need := size + headerBytes + diskBlockBytes + int(zeros); need > keptBufferBytes {
		buf = alignedBuffer(need, false)
	} else if need > cap(buf) {
		l.buf = alignedBuffer(need+need/4, l.tail.direct && !inMemory(l.tail))
		buf = l.buf
	}
	at := l.End()
	for _, record := range records {
		buf = append(appendHeader(buf, l.salt, at, headerOf(record, l.tail.synced)), record...)
		at = at.Next(len(record))
	}
	if padded {
		padding := int64(l.paddedEnd(size) - at.Next(0))
		buf = appendHeader(buf, l.salt, at, header{padMark, uint32(l.tail.synced), uint32(padding)})
		zeros += padding
	}
	return append(buf, make([]byte, zeros)...)
}

func (l *Log) write(records [][]byte, padded bool) error {
	t, from, size := l.tail, l.End().offset(), framedBytes(records)
	end := l.End() + Position(size)
	if padded {
		end = l.paddedEnd(size)
	}
	zeros := roundUp(t.zerosAfter(from, end.offset(), l.opts.ZeroAhead), t.blockBytes())
	if err := t.write(l.frame(records, padded, zeros), from); err != nil {
		return l.refuseOrFail(err)
	}
	t.allocateAfter(from, end.offset(), int64(l.opts.SegmentBytes))
	l.end.Store(uint64(end))
	return nil
}

func (l *Log) writeAndSync(records [][]byte) error {
	if err := l.write(records, true); err != nil {
		return err
	}
	if err := l.tail.sync(l.End().offset()); err != nil {
		return l.fail(err)
	}
	return nil
}

func (l *Log) sync() error {
	if l.failed != nil || l.tail == nil || l.tail.synced == l.End().offset() {
		return l.failed
	}
	return l.writeAndSync(nil)
}

// Roll seals the last segment now, so that it can be dropped. It fails while a Writer has a group on its way.
func (l *Log) Roll() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writing {
		return errWriting
	}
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
	l.tail, l.salt = newTail(file), salt
	l.sealed = false
	l.end.Store(uint64(next.Start()))
	return nil
}

func (l *Log) seal() (err error) {
	end := l.End()
	var file vfs.File
	if l.tail != nil {
		l.tail.preferDirect(false)
		file, l.tail = l.tail.File, nil
	} else if file, err = l.segments.openForWriting(end.Segment()); err != nil {
		return l.refuseOrFail(err)
	}
	defer file.Close()
	at := markAfter(end, l.segments.identityOf(end.Segment()).version)
	mark := appendHeader(nil, l.salt, at, header{length: endMark, synced: uint32(end.offset())})
	if _, err := file.WriteAt(mark, at.offset()); err != nil {
		return l.refuseOrFail(err)
	}
	trim(file, at.Next(0).offset())
	if err := file.SyncData(); err != nil {
		return l.fail(err)
	}
	uncache(file, end.offset())
	l.sealed = true
	return nil
}
