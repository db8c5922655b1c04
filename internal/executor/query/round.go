package query

import (
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A round has up to roundReads. It starts no more of them once they have cost roundCost, or it has taken roundTime.
	roundReads           = 256
	roundCost, roundTime = time.Millisecond, 3 * time.Millisecond
	// briefReads is the most reads that a slot's outcomes wait for.
	briefReads = 48
	// What a query costs by itself, for each unit of fuel, and for each byte of its question and answer. The last also
	// keeps a round's answers within a frame.
	queryCost, fuelCost, byteCost = 3 * time.Microsecond, time.Nanosecond, 8 * time.Nanosecond
	// stuckAfter is many times what a query takes that uses up its fuel.
	stuckAfter = 100 * time.Millisecond
	// A view probes each later slot, which takes such a query up to 1 ms for each. Past recentSlots it gets time for that.
	recentSlots, stuckPerSlot = 32, 4 * time.Millisecond
)

// query is a read with the state that it sees, or with its refusal.
type query struct {
	answer
	asked  *read
	caller *caller
	state  State
	prover Prover // of a proof
	cost   time.Duration
}

// kind is how a round gets along with slots. One round of each kind can run at a time.
type kind uint8

const (
	// A holding round reads unresolved work, so no slot may run meanwhile. Slots go first between such rounds, so a slot
	// waits for at most roundTime and one query.
	holding kind = iota
	// A viewing round reads only views, and slots run beside it.
	viewing
	// A round that looks back is a viewing one for older slots, and for proofs. It may take far longer, so other reads do not wait for it.
	lookingBack
	kinds
)

// round is a Work that runs queries.
//
// Fuel does not end a loop that leaves the state alone, and Go cannot end a goroutine. So a round whose query does not
// return is cut off from the state and left to itself. Until it returns, queries of that name are refused, which
// bounds how many such Works there can be.
type round struct {
	kind           kind
	queries        []query
	began, checkAt time.Time
	stuckAfter     time.Duration
	brief          bool
	culprit        *query // that has been cut off

	// The Work sets these.
	ran  int
	cost time.Duration
	err  error // of the store

	mu      sync.Mutex // an event can wait for it for one Read
	running *query
	watched *query // running, at the last call of stop
	stopped bool
	cutOff  atomic.Bool
	using   sync.Mutex // held while the Work uses the state

	// steps counts the beginnings and ends of reads, and watchedSteps is that count at the last call of stop.
	steps        atomic.Uint64
	watchedSteps uint64
}

// Read implements resolve.Store for the running query.
func (r *round) Read(key string) ([]byte, error) {
	if r.kind == holding { // a view needs no protection, and may have to wait for a slot's writes
		r.mu.Lock()
		defer r.mu.Unlock()
	}
	r.using.Lock()
	defer r.using.Unlock()
	if r.cutOff.Load() {
		return nil, nil
	}
	r.steps.Add(1)
	value, err := r.running.state.Read(key)
	r.steps.Add(1)
	r.running.cost += time.Duration(app.FuelPerAccess+len(key)+len(value)) * fuelCost
	return value, err
}

// Usage implements resolve.Bounded for the running query.
func (r *round) Usage() wire.StateUsage {
	r.using.Lock()
	defer r.using.Unlock()
	s := &r.running.state
	if s.Size == nil || r.cutOff.Load() {
		return wire.StateUsage{}
	}
	size := s.Size.Size()
	return wire.StateUsage{Bytes: uint64(resolve.StateSize(size.Keys, size.Bytes)), Limit: s.Limit}
}

// waits reports whether the round is in time, and its Work has yet to start or has ended.
func (r *round) waits() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running == nil && !r.stopped
}

// stop keeps further queries from starting. If the same one is running as at the last call, it cuts that off. It spares one
// that holds up no slot and is still reading, since fuel ends that however slow the disk is.
func (r *round) stop() (cutOff bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	steps := r.steps.Load()
	if r.running != nil && r.running == r.watched && (r.kind == holding || (steps == r.watchedSteps && steps%2 == 0)) {
		r.cutOff.Store(true)
		r.culprit = r.running
	}
	r.stopped, r.watched, r.watchedSteps = true, r.running, steps
	return r.cutOff.Load()
}

// Detach implements node.Queries.
func (r *round) Detach() {
	r.using.Lock()
	defer r.using.Unlock()
	r.cutOff.Store(true)
}

// Runs implements node.Queries.
func (r *round) Runs(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running != nil && r.running.asked.Question.Query == name
}

// next returns the query to run, or nil.
func (r *round) next() *query {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running = nil
	if r.ran < len(r.queries) && r.cost < roundCost && !r.stopped && !r.cutOff.Load() {
		r.running = &r.queries[r.ran]
	}
	return r.running
}

// Run is the Work. Reads of one slot often repeat a question, and then share its answer.
func (r *round) Run() {
	for q := r.next(); q != nil && r.err == nil; q = r.next() {
		if reading := &q.Reading; q.Status == wire.ReadServed {
			reading.Question = q.asked.Question.Digest()
			if q.rehearsal != nil {
				q.state.Rules.App = rehearsing{q.state.Rules.App, q.rehearsal}
			}
			if same := r.earlier(reading); same != nil && q.rehearsal == nil {
				*reading = *same
			} else if isProof(q.asked) {
				r.err = r.prove(q)
			} else {
				reading.Result, reading.Reason, r.err = resolve.Query(q.state.Rules, r, reading.Time, q.asked.Question)
			}
			q.cost += queryCost + time.Duration(len(q.asked.Question.Args)+len(reading.Result))*byteCost
		}
		r.ran++
		r.cost += q.cost
	}
}

func (r *round) earlier(like *wire.Reading) *wire.Reading {
	for i := range r.ran {
		if other := &r.queries[i].Reading; other.Question == like.Question && other.Slot == like.Slot &&
			other.Time == like.Time && other.Provisional == like.Provisional {
			return other
		}
	}
	return nil
}
