package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// HeldChain returns the first contended chain on which a bundle may hold a hot key, since that chain lists the others
// and its leg does not decide. It is zero for most submissions.
func HeldChain(n *wire.Network, h *wire.Header) wire.ChainID {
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
	// firstHolds bundles may be in flight to a chain of which nothing is known yet.
	firstHolds = 4
	// maxHoldsQueued is the cost that may wait, for all chains together.
	maxHoldsQueued = 8192
)

var errHolds = refusal.New(refusal.Overloaded,
	"too many bundles wait to hold the chain's keys; fewer would if its leg decided, or used only counters").After(retryAfter)

// Holds paces the bundles that have a HeldChain. A hot key serves only a few of them in a round, and those that wait too
// long for it abort. So they wait here instead, before they are saved, and callers take turns. B is a bundle.
//
// For each chain it lets so many be in flight. That limit doubles in a round trip while they end promptly and others
// wait, and halves in one while they end late.
type Holds[B comparable] struct {
	net    *wire.Network
	queues []*holdQueue[B] // of the chains that have had such bundles
	queued shares          // of maxHoldsQueued
}

type holdQueue[B comparable] struct {
	chain   wire.ChainID
	limit   float64
	flying  map[B]wire.Slot // when each was let go
	callers [][]waiter[B]   // the next to be served is first, and none is empty
}

type waiter[B comparable] struct {
	bundle B
	charge charge
	since  time.Time
}

// NewHolds returns empty queues.
func NewHolds[B comparable](n *wire.Network) *Holds[B] { return &Holds[B]{net: n, queued: newShares()} }

func (h *Holds[B]) queueOf(chain wire.ChainID) *holdQueue[B] {
	at := slices.IndexFunc(h.queues, func(q *holdQueue[B]) bool { return q.chain == chain })
	if at < 0 {
		at, h.queues = len(h.queues), append(h.queues, &holdQueue[B]{chain: chain, limit: firstHolds, flying: map[B]wire.Slot{}})
	}
	return h.queues[at]
}

// Join queues a bundle for its HeldChain, or refuses it.
func (h *Holds[B]) Join(bundle B, chain wire.ChainID, claims []Claim, now time.Time) *refusal.Error {
	w := waiter[B]{bundle, charge{caller: claims[0].caller, member: uint64(claims[0].caller) + uint64(chain)}, now}
	for _, claim := range claims {
		w.charge.cost += costOf(int(claim.bytes))
	}
	if h.queued.judge(w.charge, maxHoldsQueued) != fits || h.queued.held >= 2*maxHoldsQueued {
		return errHolds.On(h.net.Chain(chain).Name)
	}
	h.queued.add(w.charge)
	q := h.queueOf(chain)
	at := slices.IndexFunc(q.callers, func(line []waiter[B]) bool { return line[0].charge.caller == w.charge.caller })
	if at < 0 {
		at, q.callers = len(q.callers), append(q.callers, nil)
	}
	q.callers[at] = append(q.callers[at], w)
	return nil
}

// Serve takes from the queues the bundles whose turn has come, and with a refusal those that have waited too long.
// Each of the former is in flight until Leave.
func (h *Holds[B]) Serve(slot wire.Slot, now time.Time, serve func(B, *refusal.Error)) {
	for _, q := range h.queues {
		for len(q.callers) > 0 && len(q.flying) < int(q.limit) {
			line := q.callers[0]
			if q.callers = q.callers[1:]; len(line) > 1 {
				q.callers = append(q.callers, line[1:])
			}
			bundle := h.take(&line[0])
			q.flying[bundle] = slot
			serve(bundle, nil)
		}
		for i, line := range q.callers {
			for ; len(line) > 0 && now.Sub(line[0].since).Abs() >= openWait; line = line[1:] {
				serve(h.take(&line[0]), errHolds.On(h.net.Chain(q.chain).Name))
			}
			q.callers[i] = line
		}
		q.callers = slices.DeleteFunc(q.callers, func(line []waiter[B]) bool { return len(line) == 0 })
	}
}

func (h *Holds[B]) take(w *waiter[B]) (bundle B) {
	h.queued.remove(w.charge)
	bundle, w.bundle = w.bundle, bundle
	return bundle
}

// NoteSlot forgets the bundles that have been in flight for so long that they cannot be waiting for a key. A chain that
// is down then holds up no others.
func (h *Holds[B]) NoteSlot(slot wire.Slot) {
	for _, q := range h.queues {
		for bundle, since := range q.flying {
			if slot > since+2*h.net.Params.Patience {
				delete(q.flying, bundle)
			}
		}
	}
}

// Resolved takes the number of slots from a bundle's place to its outcome, and its cause. Only a commit shows room.
func (h *Holds[B]) Resolved(chain wire.ChainID, slots wire.Slot, cause wire.Cause, roundTrip time.Duration) {
	q, p := h.queueOf(chain), h.net.Params
	switch late := slots > p.Patience/3+wire.Slot(2*roundTrip/p.SlotInterval()); {
	case cause == wire.Busy || cause == wire.Conflict || (late && cause == wire.Committed):
		q.limit = max(q.limit-0.5, 1)
	case cause == wire.Committed && len(q.callers) > 0:
		q.limit++
	case cause != wire.Committed && q.limit < firstHolds: // it says nothing of the keys, so what was learnt fades
		q.limit = min(q.limit+0.5, firstHolds)
	case len(q.flying) < int(q.limit)/4: // an unused limit says nothing of the next burst
		q.limit = max(q.limit-0.5, firstHolds)
	}
}

// Leave ends a bundle's flight, if it is in one.
func (h *Holds[B]) Leave(bundle B, chain wire.ChainID) { delete(h.queueOf(chain).flying, bundle) }
