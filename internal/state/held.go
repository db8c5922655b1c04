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
	maxHeldBytes = maxUndoBytes / maxHeldViews // of each
	heldKeyBytes = 64
)

// heldView is the state after each slot from first to before end.
type heldView struct {
	first, end uint64
	size       Size
	olds       map[string][]byte
	bytes      int
	readIn     atomic.Uint64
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
		h := &heldView{first: s.oldest.Load(), end: u.slot, size: u.was, olds: map[string][]byte{}}
		h.readIn.Store(readIn)
		views = append(views, h)
	}
	s.held.Store(new(slices.DeleteFunc(views, func(h *heldView) bool { return h.readIn.Load()+heldSlots <= s.applied || !h.gather(u) })))
}

// gather reports whether the view has had room for all that it needs of an undo.
func (h *heldView) gather(u *undo) bool {
	for key, old := range u.before.All() {
		if _, has := h.olds[string(key)]; has {
			continue
		}
		if h.bytes += heldKeyBytes + len(key) + len(old); h.bytes > maxHeldBytes {
			return false
		}
		h.olds[string(key)] = bytes.Clone(old)
	}
	return !u.partial
}

// findHeld also notes that an old view is being read. The caller has the lock for reading.
func (v View) findHeld(later []undo, key []byte) (value []byte, found bool) {
	s := v.state
	if h := s.heldAt(v.slot); h != nil {
		h.readIn.Store(s.applied)
		value, found = h.olds[string(key)]
	} else if len(later) > 0 && v.slot+heldSlots <= s.applied {
		atomic.StoreUint64(&later[0].readIn, s.applied)
	}
	return value, found
}
