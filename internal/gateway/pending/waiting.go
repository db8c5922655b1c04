package pending

import (
	"bytes"
	"slices"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/protocol/wire"
)

// waiting has the flights that wait to be admitted. Each keeps its place without a
// watcher, and its copies join it. A copy that waited by itself would not hear that the first was refused.
type waiting map[waitingKey]*flight

// waitingKey has the caller, since no signature has been checked yet, and each caller has its own order.
type waitingKey struct {
	caller admission.Caller
	id     wire.ID
}

func (f *flight) waitingKey() waitingKey { return waitingKey{f.claims[0].Caller(), f.ID} }

func (w waiting) add(f *flight, waiter *admission.Waiter) {
	if f.state, f.waiter = queued, waiter; w[f.waitingKey()] == nil {
		w[f.waitingKey()] = f
	}
}

func (w waiting) remove(f *flight) {
	if f.state, f.waiter = loose, nil; w[f.waitingKey()] == f {
		delete(w, f.waitingKey())
	}
}

// original returns the flight of which this one is a copy, with the same signatures, or nil.
func (w waiting) original(f *flight) *flight {
	first := w[f.waitingKey()]
	if first == nil || !slices.EqualFunc(first.Legs, f.Legs, func(a, b wire.RawLeg) bool { return bytes.Equal(a.Bytes, b.Bytes) }) {
		return nil
	}
	return first
}
