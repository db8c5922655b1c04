// Package state holds a chain's keys and values in memory, and commits to them with a Merkle tree.
//
// A State serves the path that runs calls, and does no cryptographic hashing. It takes each slot's Changes,
// and so does a Tree, on another goroutine if need be. The tree's root depends on the set of keys and
// values alone, never on how it came about. Both keep their bulk in pointer-free pages, which the garbage collector
// need not scan, and reuse the space of what is deleted.
//
// An empty value and an absent key are the same thing. Only views may be used while a State is being written.
package state

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/slab"
)

const (
	// ViewSlots is how many slots back a View reaches: ten seconds at full pace.
	ViewSlots = 1024
	// maxUndoBytes shortens that reach on a chain that rewrites large values.
	maxUndoBytes = 64 << 20
	// coldChanges is from how many on a slot's calls have pushed the keys that they read out of the cache again.
	coldChanges = 512
)

// State is a Table that remembers what recent slots overwrote.
type State struct {
	writing   sync.RWMutex // keeps views out during Apply
	table     *Table
	scratch   Changes
	befores   slab.Of[byte]
	cells     slab.Of[cell]
	undos     []undo // by ascending slot
	undoBytes int
	oldest    atomic.Uint64 // the first slot that can be viewed
}

// undo holds the values that keys had before a slot. If a key is listed twice, the first counts.
type undo struct {
	slot   uint64
	before Changes
	cells  []cell // index before, by offset plus one

	keys, bytes int // of the table, before the slot
}

func (u *undo) size() int { return len(u.before) + 8*len(u.cells) }

func (u *undo) find(hash uint32, key []byte) ([]byte, bool) {
	mask := len(u.cells) - 1
	for at := int(hash) & mask; u.cells[at].ref != 0; at = (at + 1) & mask {
		if u.cells[at].hash != hash {
			continue
		}
		if found, value, _, _ := u.before[u.cells[at].ref-1:].next(); bytes.Equal(found, key) {
			return value, true
		}
	}
	return nil, false
}

// prefetchUndos returns a sum of what it read, or the compiler would drop the reads.
//
//go:noinline
func prefetchUndos(undos []undo, hash uint32) (read ref) {
	for i := range undos {
		read += undos[i].cells[int(hash)&(len(undos[i].cells)-1)].ref
	}
	return read
}

// New takes over a table that holds the state after a slot.
func New(table *Table, slot uint64) *State {
	s := &State{table: table}
	s.oldest.Store(slot)
	return s
}

// Table gives access to the newest state, for reading only.
func (s *State) Table() *Table { return s.table }

// Get returns a key's value, or nil. The bytes are valid until the next Apply.
func (s *State) Get(key []byte) []byte { return s.table.Get(key) }

// Apply makes a slot's changes.
func (s *State) Apply(slot uint64, changes Changes) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if count := changes.count(); count > 0 {
		u, before := undo{slot: slot, cells: s.cells.Make(cellsFor(count)), keys: s.table.Len(), bytes: s.table.Bytes()}, s.scratch[:0]
		ahead, prefetched := changes, 0
		for key, value := range changes.All() {
			if prefetched == 0 && count >= coldChanges {
				ahead, prefetched = s.table.prefetchChanges(ahead), prefetchKeys
			}
			prefetched--
			hash := s.table.hash(key)
			at, old := s.table.find(hash, key)
			if len(before) <= maxUndoBytes { // a longer undo is dropped below, and deletes can make one of the whole state
				place(u.cells, cell{uint32(hash), ref(len(before) + 1)})
				before = before.Add(key, old.value())
			}
			s.table.put(hash, at, old, key, value)
		}
		u.before, s.scratch = s.befores.Clone(before), before
		s.undos, s.undoBytes = append(s.undos, u), s.undoBytes+u.size()
	}
	for len(s.undos) > 0 && (s.undos[0].slot+ViewSlots <= slot || s.undoBytes > maxUndoBytes) {
		s.oldest.Store(s.undos[0].slot)
		s.undoBytes -= s.undos[0].size()
		s.undos[0] = undo{}
		s.undos = s.undos[1:]
	}
}

// View is the state after one slot. Any goroutines may read it, also while later slots are applied. What they read is
// right if At still gives that slot afterwards.
type View struct {
	state *State
	slot  uint64
}

// At returns the state after a slot that has been applied, or false if that is no longer kept. It never waits.
func (s *State) At(slot uint64) (View, bool) { return View{s, slot}, slot >= s.oldest.Load() }

func (v View) laterUndos() []undo {
	undos := v.state.undos
	return undos[sort.Search(len(undos), func(i int) bool { return undos[i].slot > v.slot }):]
}

// Size is the table's Len and Bytes after the slot.
func (v View) Size() (keys, bytes int) {
	v.state.writing.RLock()
	defer v.state.writing.RUnlock()
	if later := v.laterUndos(); len(later) > 0 {
		return later[0].keys, later[0].bytes
	}
	return v.state.table.Len(), v.state.table.Bytes()
}

// Get returns a key's value, or nil. The bytes never change. It costs one probe for each later slot that wrote anything.
func (v View) Get(key []byte) []byte {
	s := v.state
	s.writing.RLock()
	defer s.writing.RUnlock()
	hash := s.table.hash(key)
	for group := range slices.Chunk(v.laterUndos(), prefetchKeys) {
		prefetchUndos(group, uint32(hash))
		for i := range group {
			if value, ok := group[i].find(uint32(hash), key); ok {
				return value
			}
		}
	}
	_, r := s.table.find(hash, key)
	return bytes.Clone(r.value())
}
