// Package state holds a chain's keys and values, and commits to them with a Merkle tree.
//
// A State serves the path that runs calls, and computes no root. It takes each slot's Changes,
// and so does a Tree, on another goroutine if need be. The tree's root depends on the set of keys and
// values alone, never on how it came about. Both keep their bulk in pointer-free pages, which the garbage collector
// need not scan, and reuse the space of what is deleted.
//
// A state that outgrows its memory moves to a Folder, and keeps its root. Each file there has one subtree, cut into pages, so that one
// read gives a value and all the hashes around it. Memory then has the files' indexes, the keys that have changed since their
// file was written, and the nodes above those keys. A Flush frees that memory, by writing anew the files with the most changes.
// No file is ever changed, and one counts only once a checkpoint names it, so a power cut can harm none. Every read is checked.
//
// An empty value and an absent key are the same thing. Only views may be used while a State is being written.
package state

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/base/slab"
)

const (
	// ViewSlots is how many slots back a View reaches: ten seconds at full pace.
	ViewSlots = 1024
	// maxUndoBytes shortens that reach on a chain that rewrites large values.
	maxUndoBytes = 64 << 20
	// coldChanges is from how many on a slot's calls have pushed the keys that they read out of the cache again.
	coldChanges = 512
)

// State is keys and values, and what recent slots overwrote.
type State struct {
	writing   sync.RWMutex // keeps views out during Apply
	table     *Table       // nil if the state is on disk
	seed      maphash.Seed // of the undos, and of the table
	scratch   Changes
	befores   slab.Of[byte]
	cells     slab.Of[cell]
	undos     []undo // by ascending slot
	undoBytes int
	undoTotal int64         // the bytes of all undos ever
	oldest    atomic.Uint64 // the first slot that can be viewed, unless it is held
	applied   uint64        // the last slot
	held      atomic.Pointer[[]*heldView]

	folder  *Folder // may be nil
	paged   *paged  // nil if the state is in memory
	newest  *atomic.Pointer[Files]
	loaded  loaded
	pressed atomic.Bool
}

// undo holds the values that keys had before a slot. If a key is listed twice, the first counts.
type undo struct {
	slot   uint64
	before Changes
	cells  []cell // index before, by offset plus one

	readIn  uint64 // the last slot in which the view before it was read, once that was old; atomic
	partial bool   // it lacks values, since deletes can make an undo of the whole state
	was     Size   // the state, before the slot
	total   int64  // undoTotal, likewise
}

func (u *undo) size() int { return len(u.before) + 8*len(u.cells) }

func (u *undo) add(hash uint32, key, old []byte) {
	if u.partial = u.partial || len(u.before) > maxUndoBytes; !u.partial {
		place(u.cells, cell{hash, ref(len(u.before) + 1)})
		u.before = u.before.Add(key, old)
	}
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

// prefetchUndos returns a sum of what it read, or the compiler would drop the reads.
//
//go:noinline
func prefetchUndos(undos []undo, hash uint32) (read ref) {
	for i := range undos {
		read += undos[i].cells[int(hash)&(len(undos[i].cells)-1)].ref
	}
	return read
}

// New takes over a table that holds the state after a slot. The state stays in memory. A Loader makes one that need not.
func New(table *Table, slot uint64) *State {
	s := &State{table: table, seed: table.seed, newest: new(atomic.Pointer[Files])}
	s.oldest.Store(slot)
	return s
}

// OnDisk reports whether Read, Apply and EachKey may block and fail, as may views and the tree.
func (s *State) OnDisk() bool { return s.table == nil }

// Size is that of the newest state.
func (s *State) Size() Size { return View{s, math.MaxUint64}.Size() }

func (s *State) size() Size {
	if s.table != nil {
		return s.table.size()
	}
	return s.paged.size
}

// Read returns a key's value, or nil. The bytes are valid until the next Apply.
func (s *State) Read(key []byte) ([]byte, error) {
	if s.table != nil {
		return s.table.Get(key), nil
	}
	return View{s, math.MaxUint64}.Read(key)
}

// Prefetch is that of a Table, for a state in memory.
func (s *State) Prefetch(keys [][]byte) {
	if s.table != nil {
		s.table.Prefetch(keys)
	}
}

// EachKey visits every key, in no order. The bytes are valid only during the visit.
func (s *State) EachKey(visit func(key []byte)) error {
	if s.table == nil {
		return s.onDisk().eachKey(visit)
	}
	for key := range s.table.All() {
		visit(key)
	}
	return nil
}

// onDisk returns a value that only Apply and Flush change, and that is right until then.
func (s *State) onDisk() *paged {
	s.writing.RLock()
	defer s.writing.RUnlock()
	return s.paged
}

// Walk is that of a Table. Of a state on disk it meets only the keys that differ from the files, and gives those that were
// deleted no value.
func (s *State) Walk(cursor *Cursor, limit int) (part Changes, done bool) {
	if s.table == nil {
		return s.onDisk().walk(cursor, limit)
	}
	return s.table.Walk(cursor, limit)
}

// WalkSize is that of all that a walk meets.
func (s *State) WalkSize() (size Size) {
	if s.table != nil {
		return s.table.size()
	}
	for _, c := range s.onDisk().changes {
		size = size.plus(c.recent.size())
	}
	return size
}

// Apply makes a slot's changes. After an error the state is as it was.
func (s *State) Apply(slot uint64, changes Changes) error {
	var olds []oldValue
	if s.table == nil { // no view waits for the disk
		var err error
		if olds, err = s.readOlds(changes); err != nil {
			return err
		}
		s.loaded.clear()
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if count := changes.count(); count > 0 {
		u := undo{slot: slot, before: s.scratch[:0], cells: s.cells.Make(cellsFor(count)), was: s.size(), total: s.undoTotal}
		if s.table != nil {
			s.applyInMemory(&u, changes, count)
		} else {
			s.applyOnDisk(&u, changes, olds)
		}
		u.before, s.scratch = s.befores.Clone(u.before), u.before
		s.undos, s.undoBytes = append(s.undos, u), s.undoBytes+u.size()
		s.undoTotal += int64(u.size())
	}
	s.applied = slot
	s.forgetUndos(slot)
	s.notePressure()
	return nil
}

// oldValue is what a change replaces. It has only a size if the slot's undo is too long to be kept.
type oldValue struct {
	value []byte
	size  Size
}

func oldValueOf(key, value []byte) oldValue {
	old := oldValue{value: value}
	old.size.count(1, key, value)
	return old
}

func (s *State) readOlds(changes Changes) (olds []oldValue, _ error) {
	total := 0
	for key := range changes.All() {
		value, err := s.Read(key)
		if err != nil {
			return nil, err
		}
		old := oldValueOf(key, value)
		if total += len(value); total > maxUndoBytes {
			old.value = nil
		}
		olds = append(olds, old)
	}
	return olds, nil
}

func (s *State) applyInMemory(u *undo, changes Changes, count int) {
	ahead, prefetched := changes, 0
	for key, value := range changes.All() {
		if prefetched == 0 && count >= coldChanges {
			ahead, prefetched = s.table.prefetchChanges(ahead), prefetchKeys
		}
		prefetched--
		hash := s.table.hash(key)
		at, old := s.table.find(hash, key)
		u.add(uint32(hash), key, old.value())
		s.table.put(hash, at, old, key, value)
	}
}

func (s *State) applyOnDisk(u *undo, changes Changes, olds []oldValue) {
	for key, value := range changes.All() {
		hash, old := uint32(maphash.Bytes(s.seed, key)), olds[0]
		if _, again := u.find(hash, key); again || u.partial {
			if changed, from := s.paged.find(new(pathOf(key)), key); from == nil {
				old = oldValueOf(key, changed)
			}
		}
		u.partial = u.partial || (old.value == nil && old.size.Keys > 0)
		u.add(hash, key, old.value)
		s.paged.size = s.paged.size.plus(Size{-old.size.Keys, -old.size.Bytes})
		s.paged.size.count(1, key, value)
		s.paged.set(key, value)
		olds = olds[1:]
	}
}

func (s *State) forgetUndos(slot uint64) {
	for len(s.undos) > 0 && (s.undos[0].slot+ViewSlots <= slot || s.undoBytes > maxUndoBytes || s.undos[len(s.undos)-1].partial) {
		s.handOn(&s.undos[0])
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
func (s *State) At(slot uint64) (View, bool) {
	return View{s, slot}, slot >= s.oldest.Load() || s.heldAt(slot) != nil
}

func (v View) laterUndos() []undo {
	undos := v.state.undos
	return undos[sort.Search(len(undos), func(i int) bool { return undos[i].slot > v.slot }):]
}

// Size is that of the state after the slot.
func (v View) Size() Size {
	v.state.writing.RLock()
	defer v.state.writing.RUnlock()
	if h := v.state.heldAt(v.slot); h != nil {
		return h.size
	} else if later := v.laterUndos(); len(later) > 0 {
		return later[0].was
	}
	return v.state.size()
}

// Read returns a key's value, or nil. The bytes never change. It costs one probe for each later slot that wrote anything.
func (v View) Read(key []byte) ([]byte, error) {
	var at path
	value, from := v.find(&at, key)
	if from == nil {
		return value, nil
	}
	return v.state.loaded.get(from, &at, key)
}

// find returns a key's value if that is in memory. Otherwise it returns the file, and sets the path.
func (v View) find(at *path, key []byte) ([]byte, *file) {
	s := v.state
	s.writing.RLock()
	defer s.writing.RUnlock()
	hash, later := maphash.Bytes(s.seed, key), v.laterUndos()
	if value, found := v.findHeld(later, key); found {
		return value, nil
	}
	for group := range slices.Chunk(later, prefetchKeys) {
		prefetchUndos(group, uint32(hash))
		for i := range group {
			if value, ok := group[i].find(uint32(hash), key); ok {
				return value, nil
			}
		}
	}
	if s.table == nil {
		*at = pathOf(key)
		return s.paged.find(at, key)
	}
	_, r := s.table.find(hash, key)
	return bytes.Clone(r.value()), nil
}
