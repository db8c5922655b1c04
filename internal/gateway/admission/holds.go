package admission

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// HotChain returns the first contended chain on which a bundle may hold a hot key, since that chain lists the others
// and its leg does not decide. It is zero for most submissions.
func HotChain(n *wire.Network, h *wire.Header) wire.ChainID {
	if len(h.Legs) == 1 {
		return 0
	}
	for _, leg := range h.Legs {
		if chain := n.Chain(leg.Chain); chain.Contended && leg.Chain != h.Decider && h.MayHold(leg.Chain, chain) {
			return leg.Chain
		}
	}
	return 0
}

const (
	// firstHolds bundles of a caller may be in flight to a chain while nothing is known of them.
	firstHolds = 4
	// A chain's pool has room for firstPool bundles at first, which leaves room at a key for several gateways.
	firstPool = 24
	// A caller leaves the pool with so many prompt commits in a row.
	provenAfter = firstHolds
	// With recallAt callers overdue, all that have no recent prompt commit return to it.
	recallAt = 8
	// maxHoldsQueued is the cost that may wait, for all chains together. No queue may have more than stays free.
	maxHoldsQueued = 16_384
	holdsWait      = time.Second
)

var errHolds = refusal.New(refusal.Overloaded,
	"too many bundles wait to hold the chain's keys; fewer would if its leg decided, or used only counters").After(retryAfter)

// Holds paces the bundles that have a HotChain. A hot key serves only a few of them in a round, and those that wait too
// long for it abort. So they wait here instead, before they are saved. B is a bundle.
//
// For each caller and chain it lets so many be in flight. That limit doubles in a round trip while they end promptly and
// others wait, and halves in one while they end late. A gateway cannot tell a bundle's keys, so a limit that callers shared
// would let those of one hot key slow down all the others.
//
// But enough callers overfill a key with one bundle each. So those that are new, or have been slowed to firstHolds, also
// share the chain's pool, whose limit moves in the same way. They take turns there, and the new ones go first.
type Holds[B comparable] struct {
	net     *wire.Network
	queues  map[holdKey]*holdQueue[B]
	pools   map[wire.ChainID]*holdPool
	turns   uint64          // bundles let go so far
	waiting []*holdQueue[B] // those with waiters
	queued  int             // their cost
	slot    wire.Slot
}

type holdKey struct {
	chain  wire.ChainID
	caller Caller
}

type holdQueue[B comparable] struct {
	chain   wire.ChainID
	limit   float64
	flying  map[B]holdFlight
	waiters []waiter[B] // oldest first
	waiting int         // their cost
	used    wire.Slot

	pool   *holdPool // its chain's
	pooled bool      // its bundles need room in the pool
	prompt int       // its commits in a row that were not late
	proven wire.Slot // when it last had one
	turn   uint64    // when it last had one in the pool, if it has been late; else zero
}

type holdFlight struct {
	since  wire.Slot
	pooled bool
}

type holdPool struct {
	limit  float64
	flying int
	needed bool // a bundle waits for nothing but room here
}

func (p *holdPool) full() bool { return p.flying >= int(p.limit) }

// ready reports whether a bundle waits, and its caller's own limit has room for it.
func (q *holdQueue[B]) ready() bool { return len(q.waiters) > 0 && len(q.flying) < int(q.limit) }

func (q *holdQueue[B]) land(bundle B) {
	if q.flying[bundle].pooled {
		q.pool.flying--
	}
	delete(q.flying, bundle)
}

type waiter[B comparable] struct {
	bundle B
	cost   int
	since  time.Time
}

// NewHolds returns empty queues.
func NewHolds[B comparable](n *wire.Network) *Holds[B] {
	return &Holds[B]{net: n, queues: map[holdKey]*holdQueue[B]{}, pools: map[wire.ChainID]*holdPool{}}
}

// use returns the queue of a bundle with these claims, and keeps it for a while longer.
func (h *Holds[B]) use(chain wire.ChainID, claims []Claim) *holdQueue[B] {
	key := holdKey{chain, claims[0].caller}
	q := h.queues[key]
	if q == nil {
		if h.pools[chain] == nil {
			h.pools[chain] = &holdPool{limit: firstPool}
		}
		q = &holdQueue[B]{chain: chain, limit: firstHolds, flying: map[B]holdFlight{}, pool: h.pools[chain], pooled: true}
		h.queues[key] = q
	}
	q.used = h.slot
	return q
}

// Join queues a bundle for its HotChain, or refuses it. One that goes in this turn is taken however many others wait.
func (h *Holds[B]) Join(bundle B, chain wire.ChainID, claims []Claim, now time.Time) *refusal.Error {
	w := waiter[B]{bundle, costOfAll(claims), now}
	q := h.use(chain, claims)
	waits := len(q.flying)+len(q.waiters) >= int(q.limit) || (q.pooled && q.pool.full())
	if waits && q.waiting >= maxHoldsQueued-h.queued {
		return errHolds.On(h.net.Chain(chain).Name)
	}
	h.queued, q.waiting = h.queued+w.cost, q.waiting+w.cost
	if q.waiters = append(q.waiters, w); len(q.waiters) == 1 {
		h.waiting = append(h.waiting, q)
	}
	return nil
}

// Serve takes from the queues the bundles whose turn has come, and with a refusal those that have waited too long.
// Each of the former is in flight until Leave.
func (h *Holds[B]) Serve(now time.Time, serve func(B, *refusal.Error)) {
	var pooled []*holdQueue[B]
	for _, q := range h.waiting {
		for !q.pooled && q.ready() {
			serve(h.letGo(q), nil)
		}
		if q.ready() && !q.pool.full() {
			pooled = append(pooled, q)
		}
	}
	slices.SortStableFunc(pooled, func(a, b *holdQueue[B]) int { return cmp.Compare(a.turn, b.turn) })
	for len(pooled) > 0 {
		pooled = slices.DeleteFunc(pooled, func(q *holdQueue[B]) bool {
			if !q.ready() || q.pool.full() {
				return true
			}
			serve(h.letGo(q), nil)
			return false
		})
	}
	for _, pool := range h.pools {
		pool.needed = false
	}
	for _, q := range h.waiting {
		q.pool.needed = q.pool.needed || q.ready()
		for len(q.waiters) > 0 && now.Sub(q.waiters[0].since).Abs() >= holdsWait {
			serve(h.take(q), errHolds.On(h.net.Chain(q.chain).Name))
		}
	}
	h.waiting = slices.DeleteFunc(h.waiting, func(q *holdQueue[B]) bool { return len(q.waiters) == 0 })
}

func (h *Holds[B]) letGo(q *holdQueue[B]) B {
	bundle := h.take(q)
	if q.flying[bundle] = (holdFlight{h.slot, q.pooled}); q.pooled {
		q.pool.flying++
	}
	if h.turns++; q.turn != 0 {
		q.turn = h.turns
	}
	return bundle
}

func (h *Holds[B]) take(q *holdQueue[B]) B {
	w := q.waiters[0]
	q.waiters[0], q.waiters = waiter[B]{}, q.waiters[1:]
	h.queued, q.waiting = h.queued-w.cost, q.waiting-w.cost
	return w.bundle
}

// NoteSlot forgets the bundles that have been in flight for so long that they cannot be waiting for a key. A chain that
// is down then holds up no others. It forgets a queue that has been idle for as long.
func (h *Holds[B]) NoteSlot(slot wire.Slot, roundTrip time.Duration) {
	h.slot = slot
	h.recall(promptSlots(h.net.Params, roundTrip))
	for key, q := range h.queues {
		for bundle, flight := range q.flying {
			if h.Outlived(flight.since) {
				q.land(bundle)
			}
		}
		if len(q.flying)+len(q.waiters) == 0 && h.Outlived(q.used) {
			delete(h.queues, key)
		}
	}
}

// Outlived reports whether NoteSlot has forgotten what began in a slot.
func (h *Holds[B]) Outlived(since wire.Slot) bool { return h.slot > since+2*h.net.Params.Patience }

func promptSlots(p wire.Params, roundTrip time.Duration) wire.Slot {
	return p.Patience/3 + wire.Slot(2*roundTrip/p.SlotInterval())
}

// recall returns callers to the pool if many that have left it have nothing but overdue bundles to show. They may all have
// turned to a hot key, and would overfill it before each had had a late outcome.
func (h *Holds[B]) recall(prompt wire.Slot) {
	doubted := func(q *holdQueue[B]) bool { return !q.pooled && h.slot > q.proven+prompt }
	overdue := map[*holdPool]int{}
	for _, q := range h.queues {
		for _, flight := range q.flying {
			if doubted(q) && h.slot > flight.since+prompt {
				overdue[q.pool]++
				break
			}
		}
	}
	for _, q := range h.queues {
		if overdue[q.pool] < recallAt || !doubted(q) {
			continue
		}
		q.pooled, q.prompt, q.pool.limit = true, 0, min(q.pool.limit, firstPool)
		for bundle, flight := range q.flying {
			if !flight.pooled {
				q.flying[bundle] = holdFlight{flight.since, true}
				q.pool.flying++
			}
		}
	}
}

// Resolved takes the number of slots from a bundle's place to its outcome, and its cause. Only a commit shows room.
func (h *Holds[B]) Resolved(chain wire.ChainID, claims []Claim, slots wire.Slot, cause wire.Cause, roundTrip time.Duration) {
	q, p := h.use(chain, claims), h.net.Params
	late := slots > promptSlots(p, roundTrip)
	crowded := cause == wire.Busy || cause == wire.Conflict || (late && cause == wire.Committed)
	if q.pooled {
		q.pool.learn(crowded, cause)
	}
	if cause == wire.Committed && !crowded {
		if q.prompt, q.proven = q.prompt+1, h.slot; q.prompt >= provenAfter {
			q.pooled, q.turn = false, 0
		}
	}
	switch {
	case crowded:
		q.limit = max(q.limit-0.5, 1)
		q.pooled, q.prompt, q.turn = q.pooled || q.limit <= firstHolds, 0, max(q.turn, h.turns)
	case cause == wire.Committed && len(q.waiters) > 0 && !q.pooled:
		q.limit++
	case cause != wire.Committed && q.limit < firstHolds: // it says nothing of the keys, so what was learnt fades
		q.limit = min(q.limit+0.5, firstHolds)
	case len(q.flying) < int(q.limit)/4: // an unused limit says nothing of the next burst
		q.limit = max(q.limit-0.5, firstHolds)
	}
}

// learn takes the outcome of a bundle whose caller is in the pool.
func (p *holdPool) learn(crowded bool, cause wire.Cause) {
	switch {
	case crowded:
		p.limit = max(p.limit-0.5, firstHolds)
	case cause == wire.Committed && p.needed:
		p.limit++
	case p.limit < firstPool:
		p.limit = min(p.limit+0.5, firstPool)
	case p.flying < int(p.limit)/4:
		p.limit = max(p.limit-0.5, firstPool)
	}
}

// Leave ends a bundle's flight, if it is in one.
func (h *Holds[B]) Leave(bundle B, chain wire.ChainID, claims []Claim) {
	h.use(chain, claims).land(bundle)
}
