package state

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// An audit reads one slot's state for longer than ViewSlots. So an old view that is still being read is held: it gathers what it needs
// from the undos that are forgotten. Reading it costs one probe more than reading the oldest of the others.
const (
	heldSlots    = ViewSlots / 2 // after its last read
	maxHeldViews = 4
	// leastHeldBytes is the room of each, whatever the others take.
	leastHeldBytes = maxUndoBytes / maxHeldViews
)

// heldView is the state after each slot from first to before end.
type heldView struct {
	first, end uint64
	size       Size
	olds       *Table // the values that have been overwritten since
	added      *Table // the keys that it lacks
	readIn     atomic.Uint64
}

func (h *heldView) bytes() int64 { return h.olds.size().plus(h.added.size()).counted() }

// find returns bytes that are valid until the next gather.
func (h *heldView) find(key []byte) (value []byte, found bool) {
	value = h.olds.Get(key)
	return value, value != nil || h.added.Get(key) != nil
}

// heldRoom is what the held views may take together. A larger state takes longer to read, so more of it changes meanwhile.
// They get only memory that the state is allowed and does not use.
func (s *State) heldRoom() int64 {
	size := s.size()
	room, used := 2*size.counted(), size.counted()
	if s.folder == nil {
		return room
	} else if s.OnDisk() {
		used = int64(s.folder.changesBytes(size))
	}
	return min(room, s.folder.allowed()-used)
}

func (s *State) heldViews() []*heldView {
	if views := s.held.Load(); views != nil {
		return *views
	}
	return nil
}

func (s *State) heldAt(slot uint64) *heldView {
	for _, h := range s.heldViews() {
		if slot >= h.first && slot < h.end {
			return h
		}
	}
	return nil
}

// handOn comes before the oldest undo is forgotten.
func (s *State) handOn(u *undo) {
	views, readIn := s.heldViews(), atomic.LoadUint64(&u.readIn)
	if len(views) == 0 && readIn == 0 {
		return
	}
	if views = slices.Clone(views); readIn != 0 && len(views) < maxHeldViews {
		h := &heldView{first: s.oldest.Load(), end: u.slot, size: u.was, olds: NewTable(), added: NewTable()}
		h.readIn.Store(readIn)
		views = append(views, h)
	}
	room := s.heldRoom() // the oldest has the first claim
	s.held.Store(new(slices.DeleteFunc(views, func(h *heldView) bool {
		if h.readIn.Load()+heldSlots <= s.applied || !h.gather(u, max(room, leastHeldBytes)) {
			return true
		}
		room -= h.bytes()
		return false
	})))
}

// gather reports whether the view has had room for all that it needs of an undo.
func (h *heldView) gather(u *undo, room int64) bool {
	for key, old := range u.before.All() {
		switch _, has := h.find(key); {
		case has:
		case len(old) == 0:
			h.added.Set(key, []byte{1})
		default:
			h.olds.Set(key, old)
		}
		if h.bytes() > room {
			return false
		}
	}
	return !u.partial
}

// findHeld also notes that a view is being read, once it is halfway to being forgotten. The caller has the lock for reading.
func (v View) findHeld(later []undo, key []byte) (value []byte, found bool) {
	s := v.state
	if h := s.heldAt(v.slot); h != nil {
		h.readIn.Store(s.applied)
		value, found = h.find(key)
	} else if len(later) > 0 && (v.slot+heldSlots <= s.applied || s.undoTotal-later[0].total >= maxUndoBytes/2) {
		atomic.StoreUint64(&later[0].readIn, s.applied)
	}
	return bytes.Clone(value), found
}
