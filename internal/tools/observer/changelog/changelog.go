// Package changelog keeps an observer's latest changes of state, for those who follow them.
//
// A position is a slot with its root. A root commits to all that came before it, so a position that the log has is of the same
// history, whatever has happened to eras, checkpoints or observers meanwhile. Nothing is synced: what a crash or damage takes
// only makes a follower start again from the whole state.
package changelog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A log has about so many files, each of at most about maxFileBytes.
	leastFiles, maxFileBytes = 8, 8 << 20
	// A reader holds about partBytes of a record at a time, since each follower has one. It checks them checkedBytes at a time.
	partBytes, checkedBytes = 128 << 10, 32 << 10
	// A record has its checksum, the length of its changes, its slot, its root, and then the changes.
	lengthAt, slotAt, rootAt, headerBytes = 4, 8, 16, 16 + len(sig.Hash{})
)

// ErrGone says that the log does not lead on from a position.
var ErrGone = errors.New("the changes after that slot are not kept")

// ErrDamaged comes with ErrGone if a file could not be read.
var ErrDamaged = errors.New("a file of changes is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is a slot that changed the root.
type Record struct {
	wire.SlotRoot
	Changes state.Changes
}

// Log is safe for concurrent use, but has one writer.
type Log struct {
	dir   string
	limit int64

	mu    sync.Mutex
	files []*file // oldest first; each begins with an empty record of the position that it leads on from
	last  *os.File
	end   wire.SlotRoot
	open  bool // from Resume until Close
}

type file struct {
	first wire.Slot
	bytes int64
	next  *file
	gone  bool // deleted, or cut short
}

// Open returns a log that keeps about so many bytes. It has no positions until Resume.
func Open(dir string, limit int64) *Log {
	return &Log{dir: dir, limit: limit}
}

func (l *Log) path(f *file) string { return filepath.Join(l.dir, fmt.Sprintf("%020d", f.first)) }

// Resume makes a position the end. It keeps what leads up to that, if anything does.
func (l *Log) Resume(at wire.SlotRoot) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end, l.open = at, true
	return l.resume()
}

func (l *Log) resume() (err error) {
	at := l.end
	l.forget()
	defer func() {
		if err != nil {
			l.forget()
		}
	}()
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(l.dir)
	var found []*file
	for _, entry := range entries {
		first, badName := strconv.ParseUint(entry.Name(), 10, 64)
		if info, missing := entry.Info(); badName == nil && missing == nil {
			found = append(found, &file{first: wire.Slot(first), bytes: info.Size()})
		}
	}
	kept := holding(found, at.Slot) + 1
	if kept > 0 {
		last := found[kept-1]
		if last.bytes, _, _ = l.offsetAfter(last, last.bytes, at); last.bytes == 0 {
			kept = 0
		}
	}
	for _, f := range slices.Backward(found[kept:]) {
		err = cmp.Or(err, os.Remove(l.path(f)))
	}
	for i := 1; i < kept; i++ {
		found[i-1].next = found[i]
	}
	if l.files = found[:kept]; err != nil || kept == 0 {
		return cmp.Or(err, l.beginFile())
	}
	if l.last, err = os.OpenFile(l.path(found[kept-1]), os.O_WRONLY, 0); err != nil {
		return err
	}
	return l.last.Truncate(found[kept-1].bytes)
}

// holding returns the index of the last file that begins by a slot, or -1.
func holding(files []*file, slot wire.Slot) int {
	at, exact := slices.BinarySearchFunc(files, slot, func(f *file, slot wire.Slot) int { return cmp.Compare(f.first, slot) })
	if exact {
		return at
	}
	return at - 1
}

// offsetAfter returns where the records after a position begin in a file, and the slot in which it got its root. It returns zeros if
// the file lacks that root, and an error too if it cannot be read so far.
func (l *Log) offsetAfter(f *file, bytes int64, at wire.SlotRoot) (offset int64, since wire.Slot, _ error) {
	opened, err := os.Open(l.path(f))
	if err != nil {
		return 0, 0, err
	}
	defer opened.Close()
	for offset < bytes {
		r, err := checkRecord(opened, &offset, bytes)
		if err != nil || r.Slot > at.Slot {
			return 0, 0, err
		} else if r.Root == at.Root {
			return offset, r.Slot, nil
		}
	}
	return 0, 0, nil
}

// checkRecord passes over a record whose checksum holds, without keeping it in memory.
func checkRecord(from *os.File, offset *int64, end int64) (at wire.SlotRoot, _ error) {
	var header [headerBytes]byte
	if _, err := from.ReadAt(header[:], *offset); err != nil {
		return at, err
	}
	start, length := *offset+int64(headerBytes), int64(binary.BigEndian.Uint32(header[lengthAt:]))
	if start+length > end {
		return at, ErrGone
	}
	sum, piece := checksum(&header, nil), make([]byte, min(length, checkedBytes))
	for done := int64(0); done < length; done += checkedBytes {
		piece = piece[:min(length-done, checkedBytes)]
		if _, err := from.ReadAt(piece, start+done); err != nil {
			return at, err
		}
		sum = crc32.Update(sum, castagnoli, piece)
	}
	if sum != binary.BigEndian.Uint32(header[:]) {
		return at, ErrGone
	}
	*offset = start + length
	return wire.SlotRoot{Slot: wire.Slot(binary.BigEndian.Uint64(header[slotAt:])), Root: sig.Hash(header[rootAt:])}, nil
}

// readPart returns the whole changes that fit in partBytes from an offset, or else the first.
func readPart(from *os.File, offset, end int64) (part state.Changes, _ error) {
	for _, most := range []int64{partBytes, state.MaxKeyBytes + state.MaxValueBytes + 2*binary.MaxVarintLen32} {
		read := make(state.Changes, min(end-offset, most))
		if _, err := from.ReadAt(read, offset); err != nil || end-offset <= partBytes {
			return read, err
		}
		for key, value := range read.All() {
			if part = part.Add(key, value); len(part) >= partBytes {
				break
			}
		}
		if part != nil {
			return part, nil
		}
	}
	return nil, ErrGone
}

func checksum(header *[headerBytes]byte, changes []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[lengthAt:], castagnoli), castagnoli, changes)
}

// beginFile leaves the log as it was if the new file cannot be written.
func (l *Log) beginFile() error {
	next := &file{first: l.end.Slot}
	opened, err := os.OpenFile(l.path(next), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	} else if err := next.write(opened, Record{SlotRoot: l.end}); err != nil {
		return errors.Join(err, opened.Close(), os.Remove(l.path(next)))
	}
	if l.last != nil {
		l.last.Close()
	}
	l.last = opened
	if len(l.files) > 0 {
		l.files[len(l.files)-1].next = next
	}
	l.files = append(l.files, next)
	total := int64(0)
	for _, f := range l.files {
		total += f.bytes
	}
	for ; total > l.limit && len(l.files) > 2; l.files = l.files[1:] {
		total, l.files[0].gone, err = total-l.files[0].bytes, true, cmp.Or(err, os.RemoveAll(l.path(l.files[0])))
	}
	return err
}

// write adds a record. What a failed one has left is past the file's bytes, and the next try overwrites it.
func (f *file) write(opened *os.File, r Record) error {
	var header [headerBytes]byte
	binary.BigEndian.PutUint32(header[lengthAt:], uint32(len(r.Changes)))
	binary.BigEndian.PutUint64(header[slotAt:], uint64(r.Slot))
	copy(header[rootAt:], r.Root[:])
	binary.BigEndian.PutUint32(header[:], checksum(&header, r.Changes))
	written, err := opened.WriteAt(slices.Concat(header[:], r.Changes), f.bytes)
	if err == nil {
		f.bytes += int64(written)
	}
	return err
}

// Append adds the record that follows the end. After an error it can be given the same record again.
func (l *Log) Append(r Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.open {
		return os.ErrClosed
	} else if len(l.files) == 0 { // there was no room for one
		if err := l.resume(); err != nil {
			return err
		}
	}
	if last := l.files[len(l.files)-1]; last.bytes >= min(l.limit/leastFiles, maxFileBytes) && last.first < l.end.Slot {
		if err := l.beginFile(); err != nil {
			return err
		}
	}
	err := l.files[len(l.files)-1].write(l.last, r)
	if err == nil {
		l.end = r.SlotRoot
	}
	return err
}

func (l *Log) forget() {
	for _, f := range l.files {
		f.gone = true
	}
	if l.last != nil {
		l.last.Close()
	}
	l.files, l.last = nil, nil
}

// Close ends all readers.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open = false
	l.forget()
}

// Reader goes through the records in order. It is for one goroutine, and holds no file open.
type Reader struct {
	// At is the position after the last record that was read.
	At wire.SlotRoot

	log    *Log
	file   *file
	offset int64
	left   int64         // bytes before the offset that have yet to be given
	whole  wire.SlotRoot // the position after those
}

// Midway reports whether Next has given only a part of a record so far.
func (r *Reader) Midway() bool { return r.left > 0 }

// After returns a reader of the records after a position, or ErrGone.
func (l *Log) After(at wire.SlotRoot) (*Reader, error) {
	l.mu.Lock()
	if len(l.files) == 0 {
		l.mu.Unlock()
		return nil, ErrGone
	}
	f := l.files[max(holding(l.files, at.Slot), 0)]
	bytes := f.bytes
	l.mu.Unlock()
	at.Slot = max(at.Slot, f.first) // a root lasts through the slots that change nothing
	offset, since, err := l.offsetAfter(f, bytes, at)
	if err != nil && !disklog.IsShortage(err) {
		return nil, errors.Join(ErrGone, ErrDamaged, l.leave(f))
	} else if offset == 0 {
		return nil, ErrGone
	}
	return &Reader{At: wire.SlotRoot{Slot: since, Root: at.Root}, log: l, file: f, offset: offset}, nil
}

// leave goes on in a new file if a damaged one is the last, since no position past the damage can be found in it.
func (l *Log) leave(damaged *file) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if damaged.gone || damaged.next != nil {
		return nil
	}
	if damaged.first == l.end.Slot { // the new one takes its name
		damaged.gone, l.files = true, l.files[:len(l.files)-1]
	}
	err := cmp.Or(os.MkdirAll(l.dir, 0o700), l.beginFile())
	if err != nil {
		l.forget()
	}
	return err
}

// Next returns nil at the end, and a large record in parts. Its only error is ErrGone.
func (r *Reader) Next() (*Record, error) {
	r.log.mu.Lock()
	f := *r.file
	r.log.mu.Unlock()
	switch {
	case f.gone:
		return nil, ErrGone
	case r.Midway():
	case r.offset == f.bytes && f.next == nil:
		return nil, nil //nolint:nilnil // the end is no error
	case r.offset == f.bytes:
		r.file, r.offset = f.next, 0
		return r.Next()
	}
	opened, err := os.Open(r.log.path(&f))
	if err != nil {
		return nil, errors.Join(ErrGone, err)
	}
	defer opened.Close()
	leadsOn := r.offset == 0
	record, err := r.read(opened, f.bytes)
	r.log.mu.Lock()
	gone := r.file.gone // so another file may have had its name
	r.log.mu.Unlock()
	if err != nil || gone || (leadsOn && record.Root != r.At.Root) {
		return nil, errors.Join(ErrGone, err)
	} else if leadsOn {
		return r.Next()
	}
	if !r.Midway() {
		r.At = record.SlotRoot
	}
	return &record, nil
}

func (r *Reader) read(from *os.File, end int64) (_ Record, err error) {
	if start := r.offset + int64(headerBytes); !r.Midway() {
		if r.whole, err = checkRecord(from, &r.offset, end); err != nil {
			return Record{}, err
		}
		r.left = r.offset - start
	}
	part, err := readPart(from, r.offset-r.left, r.offset)
	r.left -= int64(len(part))
	return Record{r.whole, part}, err
}
