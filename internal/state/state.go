// Package state holds a chain's keys and values in memory, and commits to them with a Merkle tree.
//
// A State serves the path that runs calls, and does no cryptographic hashing. Sealing a slot yields its Changes,
// which a Tree takes in one pass, on another goroutine if need be. The tree's root depends on the set of keys and
// values alone, never on how it came about. Both keep their bulk in pointer-free pages, which the garbage collector
// need not scan, and reuse the space of what is deleted.
//
// An empty value and an absent key are the same thing. Nothing may be used while it is being written.
package state

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
)

const (
	// ViewSlots is how many slots back a View reaches: ten seconds at full pace.
	ViewSlots = 1024
	// maxUndoBytes shortens that reach on a chain that rewrites large values.
	maxUndoBytes = 64 << 20
)

// State is a Table that remembers what recent slots overwrote.
type State struct {
	table     *Table
	open      undo   // of the slot that is not sealed yet
	sealed    []undo // by ascending slot
	undoBytes int
	oldest    uint64 // the first slot that can be viewed
}

// undo holds the values that keys had before a slot. If a key is listed twice, the first counts.
type undo struct {
	slot   uint64
	before Changes
	// cells point into before, by offset plus one. They are a list while the slot is open, and then an index.
	cells []cell
}

func (u *undo) size() int { return len(u.before) + 8*len(u.cells) }

// indexed returns a copy that can be searched.
func (u *undo) indexed(slot uint64) undo {
	cells := make([]cell, 1<<bits.Len(uint(len(u.cells)*3/2)))
	for _, c := range u.cells {
		place(cells, c)
	}
	return undo{slot, slices.Clone(u.before), cells}
}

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

// New takes over a table that holds the state after a slot.
func New(table *Table, slot uint64) *State { return &State{table: table, oldest: slot} }

// Table gives access to the newest state, for reading only.
func (s *State) Table() *Table { return s.table }

// Get returns a key's value, or nil. The bytes are valid until the next Set.
func (s *State) Get(key []byte) []byte { return s.table.Get(key) }

// Set stores a copy of value. An empty one deletes the key.
func (s *State) Set(key, value []byte) {
	hash := s.table.hash(key)
	at, old := s.table.find(hash, key)
	if old == nil && len(value) == 0 {
		return
	}
	if old == nil || !old.marked() {
		s.open.cells = append(s.open.cells, cell{uint32(hash), ref(len(s.open.before) + 1)})
		s.open.before = s.open.before.Add(key, old.value())
	}
	s.table.put(hash, at, old, key, value).mark(true)
}

// Seal ends a slot, and returns the new values of the keys that it wrote.
func (s *State) Seal(slot uint64) Changes {
	var changes Changes
	if len(s.open.before) > 0 {
		changes = make(Changes, 0, len(s.open.before)+len(s.open.before)/4)
		for key := range s.open.before.All() {
			_, r := s.table.find(s.table.hash(key), key)
			r.mark(false)
			changes = changes.Add(key, r.value())
		}
		kept := s.open.indexed(slot)
		s.sealed, s.undoBytes = append(s.sealed, kept), s.undoBytes+kept.size()
		s.open = undo{before: s.open.before[:0], cells: s.open.cells[:0]}
	}
	for len(s.sealed) > 0 && (s.sealed[0].slot+ViewSlots <= slot || s.undoBytes > maxUndoBytes) {
		s.oldest, s.undoBytes = s.sealed[0].slot, s.undoBytes-s.sealed[0].size()
		s.sealed[0] = undo{}
		s.sealed = s.sealed[1:]
	}
	return changes
}

// View is the state after one slot. It is valid until the next Set or Seal, and any goroutines may read it till then.
type View struct {
	table *Table
	later []undo
}

// At returns the state after a sealed slot, or false if that is no longer kept.
func (s *State) At(slot uint64) (View, bool) {
	first := sort.Search(len(s.sealed), func(i int) bool { return s.sealed[i].slot > slot })
	return View{s.table, s.sealed[first:]}, slot >= s.oldest
}

// Get returns a key's value, or nil. It costs one probe for each later slot that wrote anything.
func (v View) Get(key []byte) []byte {
	hash := v.table.hash(key)
	for i := range v.later {
		if value, ok := v.later[i].find(uint32(hash), key); ok {
			return value
		}
	}
	_, r := v.table.find(hash, key)
	return r.value()
}
