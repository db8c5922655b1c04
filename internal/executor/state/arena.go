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
	// A record of over largeBytes would leave too much of a page unused, so it has memory of its own. The refs from
	// firstLarge on number those.
	largeBytes     = pageBytes / 4
	firstLarge ref = 1<<32 - 1<<24
	ringPages      = int(firstLarge>>offsetBits) - 1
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

// vacate makes the record a free space.
func (r record) vacate(next ref) {
	binary.LittleEndian.PutUint64(r, uint64(next)<<32|uint64(r.class()))
}

func (r record) fill(class uint8, key, value []byte) {
	binary.LittleEndian.PutUint32(r, uint32(len(value))<<8|uint32(class))
	binary.LittleEndian.PutUint16(r[4:], uint16(len(key)))
	copy(r[headerBytes:], key)
	copy(r[headerBytes+len(key):], value)
}

// ref locates a record by page, counted from 1, and offset. Zero is none.
type ref uint32

func (r ref) page() int   { return int(r>>offsetBits) - 1 }
func (r ref) offset() int { return int(r&(1<<offsetBits-1)) * unitBytes }

// arena hands out records. A record's space is only ever reused whole, and only a sweep moves it.
//
// Pages are counted as they are made, and dropped in that order. They lie in a ring, of ringPages places at most.
type arena struct {
	pages      [][]byte
	owners     []*pageOwner    // for each place
	first, end int             // the pages that there are
	free       [maxClasses]ref // by class
	spare      *pageOwner
	held, used int // bytes of the pages' records: of all, and of those that are not free
	extended   int // bytes ever added to pages

	swept      int // the pages before this one are being swept, or have been
	sweptBytes int // of the first page

	large     []record
	freeLarge []ref
}

// pageOwner keeps a huge page mapped, for as long as a part of it is in use.
type pageOwner struct{ rest []byte }

func (a *arena) page(number int) *[]byte { return &a.pages[number%ringPages] }

func (a *arena) at(r ref) record {
	if r >= firstLarge {
		return a.large[r-firstLarge]
	}
	return a.pages[r.page()][r.offset():]
}

func (a *arena) allocate(class uint8) ref {
	size := classBytes[class]
	if size > largeBytes {
		return a.allocateLarge(size)
	}
	a.used += size
	if r := a.free[class]; r != 0 {
		a.free[class] = ref(binary.LittleEndian.Uint32(a.at(r)[4:]))
		return r
	}
	return a.extend(size)
}

func (a *arena) allocateLarge(size int) (r ref) {
	if last := len(a.freeLarge) - 1; last >= 0 {
		r, a.freeLarge = a.freeLarge[last], a.freeLarge[:last]
	} else {
		r, a.large = firstLarge+ref(len(a.large)), append(a.large, nil)
	}
	a.large[r-firstLarge] = make(record, size)
	return r
}

// extend returns space at the end of the newest page.
func (a *arena) extend(size int) ref {
	if a.end == a.swept || len(*a.page(a.end - 1))+size > cap(*a.page(a.end - 1)) {
		a.addPage(size)
	}
	place := (a.end - 1) % ringPages
	offset := len(a.pages[place])
	a.pages[place], a.held = a.pages[place][:offset+size], a.held+size
	a.extended += size
	return ref((place+1)<<offsetBits | offset/unitBytes)
}

// addPage makes room for at least size bytes. The first pages are small, so that a small table is cheap.
func (a *arena) addPage(size int) {
	place := a.end % ringPages
	if a.end-a.first == ringPages {
		panic("state: the chain has outgrown 32 GB") // a state moves to the disk long before
	} else if place == len(a.pages) {
		a.pages, a.owners = append(a.pages, nil), append(a.owners, nil)
	}
	if a.end++; a.end <= 8 {
		a.pages[place] = make([]byte, 0, max(size, pageBytes>>max(6-a.end, 0)))
		return
	}
	if a.spare == nil || len(a.spare.rest) == 0 {
		a.spare = new(pageOwner)
		a.spare.rest = hugePage(a.spare)
	}
	a.pages[place], a.owners[place], a.spare.rest = a.spare.rest[:0:pageBytes], a.spare, a.spare.rest[pageBytes:]
}

func (a *arena) add(key, value []byte) ref {
	class := classFor(key, value)
	r := a.allocate(class)
	a.at(r).fill(class, key, value)
	return r
}

func (a *arena) release(r ref) {
	if r >= firstLarge {
		a.large[r-firstLarge], a.freeLarge = nil, append(a.freeLarge, r)
		return
	}
	space := a.at(r)
	class := space.class()
	a.used -= classBytes[class]
	if space.vacate(a.free[class]); !a.sweeping() || !a.condemned(r) {
		a.free[class] = r
	}
}

// Cursor is a position in a walk. The zero value is the start.
type Cursor struct {
	large, page, offset, extended int
	path                          path // in a state on disk
}

// next returns the first record in use at or past the cursor, or nil at the end.
func (a *arena) next(c *Cursor) record {
	for c.large < len(a.large) {
		if c.large++; a.large[c.large-1] != nil {
			return a.large[c.large-1]
		}
	}
	if c.page < a.first {
		c.page, c.offset = a.first, 0
	}
	for ; c.page < a.end; c.page, c.offset = c.page+1, 0 {
		for page := *a.page(c.page); c.offset < len(page); {
			r := record(page[c.offset:])
			if c.offset += classBytes[r.class()]; r.valueLen() > 0 {
				return r
			}
		}
	}
	return nil
}
