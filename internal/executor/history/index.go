package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// The index is a few tables, each a sorted list of entries that never changes. A table's file is a row of sectors:
//
//	| up to 255 entries, each a key: 8 and a position: 8 | CRC-32C: 4 |
//
// Nothing of a file is kept in memory. Ids and accounts look random, so their keys are spread evenly, and interpolation finds one
// in about three reads whatever the table's size.
const (
	entryBytes    = 16
	sectorEntries = 255
	sectorBytes   = sectorEntries*entryBytes + crc32.Size
	// A search bisects after so many guesses, since senders can choose ids that are not spread evenly.
	maxGuesses = 5
)

// key is a block's last slot and page, the start of an account or the start of an id. Its top bits say which.
type key uint64

const (
	firstAccountKey key = 1 << 62
	firstIDKey      key = 1 << 63
	pageBits            = 20 // enough for wire.MaxList
)

func keyOfID(id *wire.ID) key { return key(binary.BigEndian.Uint64(id[:])) | firstIDKey }

func keyOfPage(slot wire.Slot, page uint32) key {
	return key(min(slot, firstAccountKey.slot()-2))<<pageBits + key(min(page, 1<<pageBits-1))
}

func (k key) slot() wire.Slot { return wire.Slot(k >> pageBits) }

// entry says which block has a key, or which page names an account.
type entry struct {
	key key
	at  disklog.Position
}

func (e entry) before(other entry) bool {
	return e.key < other.key || (e.key == other.key && e.at < other.at)
}

func (e entry) appendTo(raw []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(raw, uint64(e.key)), uint64(e.at))
}

func decodeEntries(entries []entry, raw []byte) []entry {
	for ; len(raw) > 0; raw = raw[entryBytes:] {
		entries = append(entries, entry{key(binary.BigEndian.Uint64(raw)), disklog.Position(binary.BigEndian.Uint64(raw[8:]))})
	}
	return entries
}

func byKey(a, b entry) int {
	if a.key == b.key {
		return cmp.Compare(a.at, b.at)
	}
	return cmp.Compare(a.key, b.key)
}

// sortEntries returns a new list without repeats. Most keys are spread evenly, so dealing them out by their first bits
// leaves little to compare.
func sortEntries(entries []entry) []entry {
	shift := 64 - bits.Len(uint(len(entries)))
	ends := make([]uint32, 1<<(64-shift))
	for _, e := range entries {
		ends[e.key>>shift]++
	}
	var total uint32
	for i, count := range ends {
		ends[i], total = total, total+count // where it starts, until its entries are in
	}
	sorted := make([]entry, len(entries))
	for _, e := range entries {
		sorted[ends[e.key>>shift]] = e
		ends[e.key>>shift]++
	}
	var start uint32
	for _, end := range ends {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], byKey)
		}
		start = end
	}
	return slices.Compact(sorted)
}

// mergeEntries returns a new list.
func mergeEntries(a, b []entry) []entry {
	all := make([]entry, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].before(a[0]) {
			all, b = append(all, b[0]), b[1:]
		} else {
			all, a = append(all, a[0]), a[1:]
		}
	}
	return append(append(all, a...), b...)
}

// table is a file of the index, or the newest entries, which are in memory.
type table struct {
	number   uint64
	count    uint64
	blocks   uint64        // how many of the keys, from the first on, are of pages
	last     key           // the highest of those
	ids      uint64        // how many, up to the last, are of ids. Those of accounts lie between
	archived *archivedPart // nil while all is on the disk

	memory []entry
	file   vfs.File
	users  int // under Store.mu
}

func memoryTable(entries []entry) *table {
	t := &table{count: uint64(len(entries)), memory: entries}
	if blocks, _ := slices.BinarySearchFunc(entries, entry{key: firstAccountKey}, byKey); blocks > 0 {
		t.blocks, t.last = uint64(blocks), entries[blocks-1].key
	}
	others, _ := slices.BinarySearchFunc(entries, entry{key: firstIDKey}, byKey)
	t.ids = t.count - uint64(others)
	return t
}

const tableSuffix = ".index"

func (t *table) name() string { return fmt.Sprintf("%016x%s", t.number, tableSuffix) }

// Code implements codec.Value.
func (t *table) Code(c *codec.Coder) {
	for _, n := range []*uint64{&t.number, &t.count, &t.blocks, &t.ids} {
		codec.Uint(c, n)
	}
	codec.Uint(c, &t.last)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also covers where a sector belongs.
func (t *table) checksum(sector uint64, data []byte) uint32 {
	return crc32.Update(uint32(t.number<<20+t.count+sector), castagnoli, data)
}

// tableWriter fills a table whose count is known. Entries must come in order.
type tableWriter struct {
	*table
	out     vfs.File
	written uint64
	buf     []byte
}

func (w *tableWriter) add(e entry) {
	if e.key < firstAccountKey {
		w.blocks, w.last = w.blocks+1, e.key
	} else if e.key >= firstIDKey {
		w.ids++
	}
	w.buf = e.appendTo(w.buf)
	sector, filled := w.written/sectorEntries, int(w.written%sectorEntries)+1
	if w.written++; filled == sectorEntries || w.written == w.count {
		w.buf = binary.BigEndian.AppendUint32(w.buf, w.checksum(sector, w.buf[len(w.buf)-filled*entryBytes:]))
	}
}

// flush writes the sectors that are complete.
func (w *tableWriter) flush() error {
	complete := len(w.buf)
	if w.written < w.count {
		complete -= int(w.written%sectorEntries) * entryBytes
	}
	_, err := w.out.Write(w.buf[:complete])
	w.buf = append(w.buf[:0], w.buf[complete:]...)
	return err
}

// cursor reads a table, and keeps the last sector. After an error it returns zeros.
type cursor struct {
	*table
	first   uint64 // the number of entries[0]
	entries []entry
	raw     []byte
	err     error

	// An archived table has a cursor for its file, and needs a view for its chunks.
	kept *cursor
	view *View
}

var errIndex = fmt.Errorf("%w: its index", ErrDamaged)

func (c *cursor) at(i uint64) entry {
	if c.memory != nil {
		c.entries = c.memory
	} else if c.err == nil && i-c.first >= uint64(len(c.entries)) {
		c.err = c.load(i)
	}
	if c.err != nil {
		return entry{}
	}
	return c.entries[i-c.first]
}

func (c *cursor) load(i uint64) error {
	if c.archived != nil {
		return c.loadArchived(i)
	}
	sector := i / sectorEntries
	c.first = sector * sectorEntries
	size := int(min(c.count-c.first, sectorEntries)) * entryBytes
	c.raw, c.entries = slices.Grow(c.raw[:0], sectorBytes)[:size+crc32.Size], slices.Grow(c.entries[:0], sectorEntries)
	n, err := c.file.ReadAt(c.raw, int64(sector)*sectorBytes)
	if n < len(c.raw) && !errors.Is(err, io.EOF) && !disklog.IsDamage(disklog.Explain(err)) {
		return err
	}
	if n < len(c.raw) || binary.BigEndian.Uint32(c.raw[size:]) != c.checksum(sector, c.raw[:size]) {
		return errIndex
	}
	c.entries = decodeEntries(c.entries, c.raw[:size])
	return nil
}

// kindOf returns the range of the entries whose keys are of the same kind as one, and the bounds of such keys.
func (t *table) kindOf(k key) (from, to uint64, low, high key) {
	switch {
	case k < firstAccountKey:
		return 0, t.blocks, 0, t.last
	case k < firstIDKey:
		return t.blocks, t.count - t.ids, firstAccountKey, firstIDKey - 1
	}
	return t.count - t.ids, t.count, firstIDKey, ^key(0)
}

// search counts the entries before one.
func (c *cursor) search(e entry) uint64 {
	k := e.key
	from, to, low, high := c.kindOf(k)
	if k > high {
		return to
	} else if c.archived != nil && k >= firstAccountKey {
		return c.searchChunks(e)
	}
	for guesses := 0; from < to; guesses++ {
		guess := from + (to-from)/2
		if k >= firstAccountKey && guesses < maxGuesses {
			guess = min(from+uint64(float64(k-low)/(float64(high-low)+1)*float64(to-from)), to-1)
		}
		if c.at(guess); c.err != nil {
			break
		}
		switch below, _ := slices.BinarySearchFunc(c.entries, e, byKey); below {
		case 0:
			to, high = c.first, c.entries[0].key
		case len(c.entries):
			from, low = c.first+uint64(below), c.entries[below-1].key
		default:
			return c.first + uint64(below)
		}
	}
	return from
}
