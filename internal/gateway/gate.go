package gateway

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const retrySoon = 200 * time.Millisecond

var (
	errStarting = refusal.New(refusal.Unavailable, "the gateway has not caught up with the log").After(retrySoon)
	errStalled  = refusal.New(refusal.Unavailable,
		"storage or the sequencers are not answering").After(2 * retrySoon)
	errStorageFull = refusal.New(refusal.StorageFull, "too many storage nodes have full disks").After(time.Second)
	errLogFull     = refusal.New(refusal.StorageFull, "too many sequencers have full disks").After(time.Second)
	errOverloaded  = refusal.New(refusal.Overloaded, "the gateway has all the work that it can take").After(retrySoon)
	errCrowded     = refusal.New(refusal.Overloaded, "the chain has all the work that it can take").After(retrySoon)
	errLagging     = refusal.New(refusal.ChainLagging, "the chain is behind, so its traffic is being shed")
	errSuspended   = refusal.New(refusal.ChainSuspended, "the admins of the network have suspended the chain")
	errGreedy      = refusal.New(refusal.SenderOverload, "the sender has too much in flight").After(retrySoon)
	errQuota       = refusal.New(refusal.OverQuota, "the byte quota is used up").After(retrySoon)
)

// gate is the one part of a gateway that other goroutines touch. Events publish their decisions here, and Check
// applies them. Nothing flows back but the hint that the window was full.
type gate struct {
	policy  atomic.Pointer[policy]
	senders *admission.Senders
	// The room left in the window. Check takes from it and events set it afresh, so a submission that is checked
	// and then dropped leaks nothing.
	room    atomic.Int64
	bytes   [classes]atomic.Int64
	pinched atomic.Bool
}

// policy never changes once it is published, but for the room that its chains have left.
type policy struct {
	closed   *refusal.Error
	earliest time.Time     // what arrived before this has queued too long
	slotTime wire.Time     // of the newest slot
	salt     uint64        // gives a retry a new draw
	chains   []chainPolicy // by ChainID; nil if all is well
}

type chainPolicy struct {
	shed             float64
	room             atomic.Int64
	allowed          int32          // to any sender; zero if there is no limit
	slow             bool           // its own window sets its room, which says nothing of the gateway's
	lagging, crowded *refusal.Error // crowded is nil unless the chain is strained
}

// strained returns the policy of a chain that is held to its share, or else nil.
func (p *policy) strained(chain wire.ChainID) *chainPolicy {
	if int(chain) < len(p.chains) && p.chains[chain].crowded != nil {
		return &p.chains[chain]
	}
	return nil
}

func (t *gate) pinch(no *refusal.Error) *refusal.Error {
	if !t.pinched.Load() {
		t.pinched.Store(true)
	}
	return no
}

func (t *gate) full() bool { return t.room.Load() <= 0 }

// shut applies what holds for every submission, so that an overloaded gateway need not even decode one.
func (t *gate) shut(arrived time.Time) *refusal.Error {
	p := t.policy.Load()
	if p.closed == nil && (t.full() || arrived.Before(p.earliest)) {
		return t.pinch(errOverloaded)
	}
	return p.closed
}

// shed applies what can be decided from the header alone. A bundle that is shed because a chain lags, or is
// suspended, may be a resend of a saved one, which is owed its abort while that lasts.
func (t *gate) shed(id wire.ID, h *wire.Header) (no *refusal.Error, mayBeSaved bool) {
	no = t.shedLoad(id, h)
	return no, no != nil && len(h.Legs) > 1 && (no.Code == refusal.ChainLagging || no.Code == refusal.ChainSuspended)
}

func (t *gate) shedLoad(id wire.ID, h *wire.Header) *refusal.Error {
	p := t.policy.Load()
	if p.chains == nil {
		return nil
	}
	// What has expired goes in no batch, and the log can speak for a bundle's chains.
	if h.Expiry < p.slotTime && len(h.Legs) > 1 {
		return nil
	}
	// One draw for all legs: a bundle is as likely to pass as a transaction on its worst chain.
	draw := float64((binary.LittleEndian.Uint64(id[:])*p.salt)>>11) / (1 << 53)
	for _, leg := range h.Legs {
		switch chain := p.strained(leg.Chain); {
		case chain == nil:
		case draw < chain.shed:
			return chain.lagging
		case chain.room.Load() > 0:
		case chain.slow:
			return chain.crowded
		default:
			return t.pinch(chain.crowded)
		}
	}
	return nil
}

// greedy reports whether one of a submission's senders has more than its share of a chain that limits them.
func (t *gate) greedy(f *flight) bool {
	p := t.policy.Load()
	for i := range f.legs {
		if leg := &f.legs[i]; int(leg.chain) < len(p.chains) {
			if allowed := p.chains[leg.chain].allowed; allowed > 0 && t.senders.Greedy(leg.claim, allowed) {
				return true
			}
		}
	}
	return false
}

// enter takes room for a submission.
func (t *gate) enter(f *flight) *refusal.Error {
	if t.greedy(f) {
		return errGreedy
	}
	if room, bytes := t.room.Add(-1), t.bytes[f.class()].Add(-int64(f.size)); room < 0 || bytes < 0 {
		t.room.Add(1)
		t.bytes[f.class()].Add(int64(f.size))
		return t.pinch(errOverloaded)
	}
	p := t.policy.Load()
	for i := range f.legs {
		if chain := p.strained(f.legs[i].chain); chain != nil {
			chain.room.Add(-1)
		}
	}
	return nil
}
