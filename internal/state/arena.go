package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The most that a record's header can describe.
const (
	MaxKeyBytes   = 1<<16 - 1
	MaxValueBytes = 1<<24 - 1
)

const (
	headerBytes = 6
	unitBytes   = 8
	offsetBits  = 15 // of a ref; the other 17 number the pages, for 32 GB in all
	pageBytes   = unitBytes << offsetBits
	maxClasses  = 128
	hugeBytes   = 2 << 20
)

// classBytes lists the sizes of records: every unit up to 256 bytes, then four for each doubling.
var classBytes = func() (sizes []int) {
	for size := 2 * unitBytes; size < 2*MaxValueBytes; {
		sizes = append(sizes, size)
		if size < 256 {
			size += unitBytes
		} else {
			size += 1 << (bits.Len(uint(size)) - 3)
		}
	}
	return sizes
}()

func classFor(key, value []byte) uint8 {
	size := headerBytes + len(key) + len(value)
	if size <= 256 {
		return uint8(max((size+unitBytes-1)/unitBytes-2, 0))
	}
	class, _ := slices.BinarySearch(classBytes, size)
	return uint8(class)
}

// record is one key and its value, or a free space of some class:
//
//	| class: 1 | value length: 3 | key length: 2 | key | value |
//	| class: 1 |         zero: 3 | next free ref: 4 |
//
// The nil record stands for an absent key.
type record []byte

func (r record) class() uint8  { return r[0] }
func (r record) valueLen() int { return int(binary.LittleEndian.Uint32(r) >> 8) }
func (r record) keyEnd() int   { return headerBytes + int(binary.LittleEndian.Uint16(r[4:])) }
func (r record) key() []byte   { return r[headerBytes:r.keyEnd():r.keyEnd()] }

func (r record) value() []byte {
	if r == nil {
		return nil
	}
	start := r.keyEnd()
	return r[start : start+r.valueLen() : start+r.valueLen()]
}

func (r record) fill(class uint8, key, value []byte) {
	binary.LittleEndian.PutUint32(r, uint32(len(value))<<8|uint32(class))
	binary.LittleEndian.PutUint16(r[4:], uint16(len(key)))
	copy(r[headerBytes:], key)
	copy(r[headerBytes+len(key):], value)
}

// ref locates a record by page, counted from 1, and offset. Zero is none.
type ref uint32

// arena hands out records. A record never moves, and its space is only ever reused whole.
type arena struct {
	pages [][]byte
	free  [maxClasses]ref // by class
	spare []byte          // of a huge page
}

func (a *arena) at(r ref) record {
	return a.pages[r>>offsetBits-1][int(r&(1<<offsetBits-1))*unitBytes:]
}

func (a *arena) allocate(class uint8) ref {
	if r := a.free[class]; r != 0 {
		a.free[class] = ref(binary.LittleEndian.Uint32(a.at(r)[4:]))
		return r
	}
	size, last := classBytes[class], len(a.pages)-1
	if last < 0 || len(a.pages[last])+size > cap(a.pages[last]) {
		if last++; last+1 >= 1<<(32-offsetBits) {
			panic("state: the chain has outgrown 32 GB") // wire.MaxStateLimit is set well below this
		}
		a.pages = append(a.pages, a.newPage(size))
	}
	offset := len(a.pages[last])
	a.pages[last] = a.pages[last][:offset+size]
	return ref((last+1)<<offsetBits | offset/unitBytes)
}

// newPage returns room for at least size bytes. The first pages are small, so that a small table is cheap.
func (a *arena) newPage(size int) (page []byte) {
	if len(a.pages) < 8 || size > pageBytes {
		return make([]byte, 0, max(size, pageBytes>>max(5-len(a.pages), 0)))
	}
	if len(a.spare) == 0 {
		a.spare = hugePage(a)
	}
	page, a.spare = a.spare[:0:pageBytes], a.spare[pageBytes:]
	return page
}

func (a *arena) add(key, value []byte) ref {
	class := classFor(key, value)
	r := a.allocate(class)
	a.at(r).fill(class, key, value)
	return r
}

func (a *arena) release(r ref) {
	space := a.at(r)
	class := space.class()
	binary.LittleEndian.PutUint64(space, uint64(a.free[class])<<32|uint64(class))
	a.free[class] = r
}

// Cursor is a position in a walk over a table. The zero value is the start.
type Cursor struct{ page, offset int }

// next returns the first record in use at or past the cursor, or nil at the end.
func (a *arena) next(c *Cursor) record {
	for ; c.page < len(a.pages); c.page, c.offset = c.page+1, 0 {
		for page := a.pages[c.page]; c.offset < len(page); {
			r := record(page[c.offset:])
			if c.offset += classBytes[r.class()]; r.valueLen() > 0 {
				return r
			}
		}
	}
	return nil
}
