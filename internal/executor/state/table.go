package state

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math"
	"runtime"
	"slices"
	"unsafe"
)

// shardBits splits the index, so that growing it never stops the chain for more than a millisecond or so.
const shardBits = 6

// Table maps keys to values. Its hash is seeded at random, so users cannot aim keys at one spot; the order of a
// walk depends only on the writes made.
type Table struct {
	seed    maphash.Seed
	shards  [1 << shardBits]shard
	room    *cellPage // from which the next large shard gets its cells
	records arena
	count   int
	bytes   int
}

// shard is an open-addressed index with linear probing. Its length is a power of two.
type shard struct {
	cells []cell
	page  *cellPage // keeps the cells mapped, if they are not on the heap
	used  int
}

// cellPage is a huge page of cells. Shards grow at about the same time, so they also leave a page together, which is
// then unmapped.
type cellPage struct{ free []cell }

const pageCells = hugeBytes / int(unsafe.Sizeof(cell{}))

type cell struct {
	hash uint32
	ref  ref
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := &Table{seed: maphash.MakeSeed()}
	for i := range t.shards {
		t.shards[i].cells = make([]cell, 8)
	}
	return t
}

// Len is the number of keys.
func (t *Table) Len() int { return t.count }

// Bytes is the length of all keys and values.
func (t *Table) Bytes() int { return t.bytes }

func (t *Table) size() Size { return Size{t.count, t.bytes} }

// Get returns a key's value, or nil. The bytes are valid until the next Set, and while the table is in use.
func (t *Table) Get(key []byte) []byte {
	_, r := t.find(t.hash(key), key)
	return r.value()
}

// prefetchKeys is about how many reads a processor can wait for at once.
const prefetchKeys = 16

// Prefetch brings the keys' records into the cache. The processor waits for many at once, where each Get would wait
// for its own.
func (t *Table) Prefetch(keys [][]byte) {
	for group := range slices.Chunk(keys, prefetchKeys) {
		t.prefetch(group)
	}
}

// prefetchChanges prefetches the keys of the first prefetchKeys changes, and returns the other changes.
func (t *Table) prefetchChanges(changes Changes) Changes {
	var keys [prefetchKeys][]byte
	count := 0
	for ; count < len(keys) && len(changes) > 0; count++ {
		keys[count], _, changes, _ = changes.next()
	}
	t.Prefetch(keys[:count])
	return changes
}

// prefetch returns a sum of what it read, or the compiler would drop the reads.
//
//go:noinline
func (t *Table) prefetch(keys [][]byte) (read byte) {
	var homes [prefetchKeys]*cell
	var hashes [prefetchKeys]uint64
	for i, key := range keys {
		hashes[i] = t.hash(key)
		cells := t.shardOf(hashes[i]).cells
		homes[i] = &cells[int(uint32(hashes[i]))&(len(cells)-1)]
	}
	for _, home := range homes[:len(keys)] {
		read += byte(home.ref)
	}
	var refs [prefetchKeys]ref
	for i, hash := range hashes[:len(keys)] {
		cells := t.shardOf(hash).cells
		at, mask := int(uint32(hash)), len(cells)-1
		for cells[at&mask].ref != 0 && cells[at&mask].hash != uint32(hash) {
			at++
		}
		refs[i] = cells[at&mask].ref
	}
	for _, r := range refs[:len(keys)] {
		if r != 0 {
			space := t.records.at(r)
			read += space[0] + space[min(len(space), lineBytes)-1]
		}
	}
	return read
}

// Set stores a copy of value. An empty one deletes the key.
func (t *Table) Set(key, value []byte) {
	hash := t.hash(key)
	at, old := t.find(hash, key)
	t.put(hash, at, old, key, value)
}

// Apply makes changes.
func (t *Table) Apply(changes Changes) {
	for key, value := range changes.All() {
		t.Set(key, value)
	}
}

// All yields every key with its value.
func (t *Table) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var cursor Cursor
		for r := t.records.next(&cursor); r != nil && yield(r.key(), r.value()); {
			r = t.records.next(&cursor)
		}
	}
}

// Walk copies about limit bytes of the table from the cursor on, and reports whether it reached the end. The table
// may change between calls: a whole walk still meets every key that was not written meanwhile, perhaps twice. It goes
// further by as much as the pages have grown since the last call, so that writes and sweeps cannot keep it from its end.
func (t *Table) Walk(cursor *Cursor, limit int) (part Changes, done bool) {
	const usualLengthBytes, usualChangeBytes = 4, 1 << 10
	if *cursor != (Cursor{}) {
		limit += min(t.records.extended-cursor.extended, math.MaxInt-limit)
	}
	cursor.extended = t.records.extended
	part = make(Changes, 0, min(limit, t.bytes+usualLengthBytes*t.count)+usualChangeBytes)
	for len(part) < limit {
		r := t.records.next(cursor)
		if r == nil {
			return part, true
		}
		part = part.Add(r.key(), r.value())
	}
	return part, false
}

func (t *Table) hash(key []byte) uint64 { return maphash.Bytes(t.seed, key) }

func (t *Table) shardOf(hash uint64) *shard { return &t.shards[hash>>(64-shardBits)] }

// find returns the key's cell and record, or the cell that it would take and nil.
func (t *Table) find(hash uint64, key []byte) (int, record) {
	cells := t.shardOf(hash).cells
	mask := len(cells) - 1
	for at := int(uint32(hash)) & mask; ; at = (at + 1) & mask {
		if cells[at].ref == 0 {
			return at, nil
		}
		if cells[at].hash == uint32(hash) {
			if r := t.records.at(cells[at].ref); bytes.Equal(r.key(), key) {
				return at, r
			}
		}
	}
}

// put writes where find pointed.
func (t *Table) put(hash uint64, at int, old record, key, value []byte) {
	if t.write(hash, at, old, key, value); t.records.sweeping() || t.records.wasteful() {
		t.sweep(min(headerBytes+len(key)+len(value), largeBytes))
	}
}

func (t *Table) write(hash uint64, at int, old record, key, value []byte) {
	if len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		panic("state: a key or value is over the limit")
	}
	s := t.shardOf(hash)
	oldRef := s.cells[at].ref
	if old != nil {
		t.count, t.bytes = t.count-1, t.bytes-len(key)-old.valueLen()
	}
	if len(value) == 0 {
		if old != nil {
			t.records.release(oldRef)
			s.remove(at)
		}
		return
	}
	t.count, t.bytes = t.count+1, t.bytes+len(key)+len(value)
	class := classFor(key, value)
	if old != nil && old.class() == class {
		old.fill(class, key, value)
		return
	}
	s.cells[at] = cell{uint32(hash), t.records.add(key, value)}
	if old != nil {
		t.records.release(oldRef)
	} else if s.used++; 4*s.used > 3*len(s.cells) {
		t.grow(s)
	}
}

func (t *Table) grow(s *shard) {
	cells, page := t.newCells(2 * len(s.cells))
	for _, c := range s.cells {
		if c.ref != 0 {
			place(cells, c)
		}
	}
	runtime.KeepAlive(s.page)
	s.cells, s.page = cells, page
}

// newCells uses huge pages once the shards together fill one.
func (t *Table) newCells(count int) ([]cell, *cellPage) {
	if count<<shardBits < pageCells || count > pageCells {
		return make([]cell, count), nil
	}
	if t.room == nil || len(t.room.free) < count {
		t.room = new(cellPage)
		t.room.free = unsafe.Slice((*cell)(unsafe.Pointer(&hugePage(t.room)[0])), pageCells)
	}
	cells := t.room.free[:count:count]
	t.room.free = t.room.free[count:]
	return cells, t.room
}

// place puts a cell at the first free spot of its probe.
func place(cells []cell, c cell) {
	mask := len(cells) - 1
	at := int(c.hash) & mask
	for cells[at].ref != 0 {
		at = (at + 1) & mask
	}
	cells[at] = c
}

// remove empties a cell, and moves back each later one whose probe would otherwise stop at the hole.
func (s *shard) remove(hole int) {
	mask := len(s.cells) - 1
	for at := (hole + 1) & mask; s.cells[at].ref != 0; at = (at + 1) & mask {
		if home := int(s.cells[at].hash) & mask; (at-home)&mask >= (at-hole)&mask {
			s.cells[hole], hole = s.cells[at], at
		}
	}
	s.cells[hole] = cell{}
	s.used--
}
