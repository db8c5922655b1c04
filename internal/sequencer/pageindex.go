package sequencer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/ledger"
)

// The index file holds each page's position. It needs no checksum, since a wrong position finds no such page. It is
// written in place, so a power cut can ruin the entries beside a new one. They are then made again from the segments,
// in which each page starts with a record that names its slot.
const (
	indexName       = "index.v1"
	indexEntryBytes = 8
	// noPage is the number of none.
	noPage = ^pageNumber(0)
)

// cutIndex leaves an index with at most so many entries.
func cutIndex(fsys vfs.FS, path string, pages pageNumber) error {
	if pages == noPage {
		return nil
	}
	index, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer index.Close()
	return durable.Replace(fsys, path, func(cut vfs.File) error {
		_, err := io.Copy(cut, io.LimitReader(index, int64(pages)*indexEntryBytes))
		return err
	})
}

// indexed is how many entries the index has.
func (f *pageFile) indexed() (pageNumber, error) {
	info, err := f.index.Stat()
	if err != nil {
		return 0, err
	}
	return pageNumber(info.Size() / indexEntryBytes), nil
}

// positions reads the index. Past its end, and where the disk refuses it, they are zero, where no page is.
func (f *pageFile) positions(first pageNumber, count int) ([]disklog.Position, error) {
	entries, positions := make([]byte, count*indexEntryBytes), make([]disklog.Position, count)
	_, err := f.index.ReadAt(entries, int64(first)*indexEntryBytes)
	if err != nil && !errors.Is(err, io.EOF) && !disklog.IsDamage(disklog.Explain(err)) {
		return nil, err
	}
	for i := range positions {
		positions[i] = disklog.Position(binary.LittleEndian.Uint64(entries[i*indexEntryBytes:]))
	}
	return positions, nil
}

func (f *pageFile) position(number pageNumber) (disklog.Position, error) {
	at, err := f.positions(number, 1)
	if err != nil {
		return 0, err
	}
	return at[0], nil
}

// enter is durable after the index's next sync.
func (f *pageFile) enter(number pageNumber, at disklog.Position) error {
	_, err := f.index.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(at)), int64(number)*indexEntryBytes)
	return err
}

// inLog reports whether a position can be that of a page. One from a ruined sector hardly ever can.
func (f *pageFile) inLog(at disklog.Position) bool { return at.Segment() > 0 && at < f.log.End() }

// judgedPositions is positions, and says which may be wrong. Pages follow each other through the segments, so entries that
// hide a segment's pages must break that order somewhere. Both sides of a break are in doubt, also where a repair made it.
func (f *pageFile) judgedPositions(first pageNumber, count int) (_ []disklog.Position, doubtful []bool, _ error) {
	before := min(first, 1)
	around, err := f.positions(first-before, int(before)+count+1)
	if err != nil {
		return nil, nil, err
	}
	if first == 0 {
		around = slices.Insert(around, 0, 0)
	}
	follows := func(a, b disklog.Position) bool { return a < b && b.Segment() <= a.Segment()+1 }
	for i, at := range around[1 : 1+count] {
		next := around[i+2] // zero after the last page
		doubtful = append(doubtful, !f.inLog(at) || !follows(around[i], at) || (next != 0 && !follows(at, next)))
	}
	return around[1 : 1+count], doubtful, nil
}

// eachPage visits the whole pages in a stretch of the log, unchecked, until visit returns false.
func eachPage(from disklog.Reader, s disklog.Stretch, visit func(number pageNumber, at disklog.Position, records [][]byte) bool) error {
	var number pageNumber
	var start, next disklog.Position
	var records [][]byte // of the page at start
	return from.ReplayStretch(s, func(e disklog.Entry) bool {
		base := new(ledger.State)
		switch {
		case e.Damage != nil:
			records = nil
		case records != nil && e.At == next:
			records = append(records, bytes.Clone(e.Data))
		case codec.Decode(e.Data, base) == nil && base.Slot%pageSlots == 0:
			number, start, records = pageOf(base.Slot+1), e.At, [][]byte{bytes.Clone(e.Data)}
		default:
			records = nil
		}
		if next = e.Next; len(records) <= pageSlots {
			return true
		}
		whole := records
		records = nil
		return visit(number, start, whole)
	})
}

// reindex reads a stretch of the log, and enters each page below end whose entry does not lead to a copy of it. The entry
// of the damaged page is known not to. It reports whether it has changed any.
func (f *pageFile) reindex(from disklog.Reader, s disklog.Stretch, end, damaged pageNumber) (changed bool, err error) {
	readErr := eachPage(from, s, func(number pageNumber, at disklog.Position, records [][]byte) bool {
		if number < end && f.misplaces(number, at, damaged) && !f.lost(records[pageSlots]) {
			changed, err = true, f.enter(number, at)
		}
		return err == nil
	})
	if changed && err == nil {
		err = f.index.SyncData()
	}
	return changed, errors.Join(readErr, err)
}

// misplaces reports whether a page's entry should give way to a sound copy. It does not wait for the archive.
func (f *pageFile) misplaces(number pageNumber, sound disklog.Position, damaged pageNumber) bool {
	if at, err := f.position(number); err != nil || at == sound {
		return false
	}
	_, _, err := f.records(f.log.Reader, number, 1+pageSlots)
	return number == damaged || errors.Is(err, errPageDamaged)
}

// reindexEnd enters the pages on the disk that the end of the index lacks, and returns how many entries it then has. The
// newest page is always on the disk. So if the last entry does not lead to its page there, the whole disk is read.
func (f *pageFile) reindexEnd() (pageNumber, error) {
	pages, err := f.indexed()
	if err != nil {
		return 0, err
	}
	rest := disklog.Stretch{To: f.log.End()}
	if pages > 0 {
		// An index that the disk refuses would send the node back to its first slot.
		if _, err := f.index.ReadAt(make([]byte, indexEntryBytes), int64(pages-1)*indexEntryBytes); err != nil {
			return 0, fmt.Errorf("%w; if this lasts, delete %s, which is then made again", err, indexName)
		}
		if _, _, err := f.records(f.log.Reader, pages-1, 1); err == nil {
			rest.From, _ = f.position(pages - 1) // zero only makes it read more
		}
	}
	if _, err := f.reindex(f.log.Reader, rest, noPage, noPage); err != nil {
		return 0, err
	}
	return f.indexed()
}

// searchFor says where a damaged page may have another copy: in so many segments from one on, going round. A page
// follows the one before it, unless it has been repaired. If its entry is sound, the fault is likely in the page itself.
func (f *pageFile) searchFor(number pageNumber) (first disklog.Segment, count int, err error) {
	const lookBack, nearSegments = 1024, 2
	from := number - min(number, lookBack)
	positions, err := f.positions(from, int(number-from)+1)
	if err != nil {
		return 0, 0, err
	}
	first, count = 1, nearSegments
	for _, at := range positions[:len(positions)-1] {
		if f.inLog(at) {
			first = at.Segment()
		}
	}
	if !f.inLog(positions[len(positions)-1]) {
		count = int(f.log.End().Segment())
	}
	return first, count, nil
}
