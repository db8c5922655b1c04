package resolve

import (
	"sync"

	"harborline.example/harborline/internal/protocol/wire"
)

// Running tells other goroutines which call a chain has begun last, so that they can name one that never returns. A nil one
// keeps nothing.
type Running struct {
	mu     sync.Mutex
	id     wire.ID
	method string
	active bool
}

// Begin comes before each run.
func (r *Running) Begin(id wire.ID, method string) { r.set(id, method, true) }

// End follows a slot's last run.
func (r *Running) End() { r.set(wire.ID{}, "", false) }

func (r *Running) set(id wire.ID, method string, active bool) {
	if r != nil {
		r.mu.Lock()
		r.id, r.method, r.active = id, method, active
		r.mu.Unlock()
	}
}

// Call returns that call, unless its slot has ended.
func (r *Running) Call() (id wire.ID, method string, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.id, r.method, r.active
}
