package pending

import (
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/batching"
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
)

// flight is a submission on its way from its arrival to its last update.
type flight struct {
	batching.Submission
	validFrom, expiry wire.Time
	decider           wire.ChainID
	amounts           wire.OpenAmounts
	held              wire.ChainID // its admission.HeldChain, if it had to queue for that
	arrived           time.Time
	queued            time.Duration // for that chain's turn, or for its sender's earlier submissions
	number            uint64        // in the order of admission
	legs              []leg
	passes            *passes
	claims            []admission.Claim

	waits     bool // for its sender's earlier submissions, or for a hot key
	batched   bool // the batcher has it, or it is parked
	atKey     bool // it was ordered in its turn at a hot key, and so lately that the turn may still last
	inOrder   bool // it is linked to its senders' other unsaved flights
	entered   bool // it is checked, and in a lane
	passive   bool // it is never to be batched, and has only a header's facts
	listed    bool // in the table, by its id
	over      bool // it has had its last update, or nobody is left to tell
	suspected bool // it is, or has been, the subject of an inquest
	holds     holding
	cameAfter wire.Slot // the newest when it was admitted
	orderedIn wire.Slot // by this gateway
	orderedAt time.Time
	lastLarge *flight // itself if it is large, or else a large one that it follows into that lane

	stage    update.Stage // the last one told
	place    wire.Place
	timing   update.Timing
	watchers []watcher

	// Most flights have one leg and one watcher, and so take one allocation.
	inline struct {
		raw     [1]wire.RawLeg
		leg     [1]leg
		claim   [1]admission.Claim
		watcher [1]watcher
	}
}

// holding says in which windows a flight's claims count.
type holding uint8

const (
	nothing holding = iota
	unsaved         // the gateway's and its chains'
	parked          // its chains' alone, though it is not saved
	running         // its chain's. Only a transaction that is not over has this
)

// leg is what is known of one chain's part. Each pointer is nil until there is such word.
type leg struct {
	chain       wire.ChainID
	provisional *update.ProvisionalLeg
	outcome     *update.ChainOutcome
	signers     *wire.Committee // of the outcome
	absence     *absence
	fromLog     *logWord

	before, after *flight // in its sender's order
}

// watcher is a tag of a session.
type watcher struct {
	session     *Session
	tag         uint64
	provisional bool
}

func (w watcher) tell(f *flight, u *update.Update) {
	u.Tag, u.ID = w.tag, f.ID
	u.Place, u.Timing = f.place, f.timing
	w.session.put(u)
}

// describe gives a new flight its header's facts.
func (f *flight) describe(h *wire.Header, params wire.Params, arrived time.Time) {
	f.Handle, f.arrived = f, arrived
	f.validFrom, f.expiry = h.ValidFrom(params), h.Expiry
	f.decider, f.amounts = h.Decider, h.Amounts
	f.legs, f.claims = f.inline.leg[:], f.inline.claim[:0]
	if len(h.Legs) > 1 {
		f.legs, f.claims = make([]leg, len(h.Legs)), make([]admission.Claim, 0, len(h.Legs))
	}
	for i := range f.legs {
		f.legs[i].chain = h.Legs[i].Chain
	}
	f.watchers = f.inline.watcher[:0]
}

// dropBytes lets go of the client's message.
func (f *flight) dropBytes() {
	f.Header, f.Legs = nil, nil
	f.inline.raw[0], f.batched = wire.RawLeg{}, false
}

func (f *flight) bundle() bool { return len(f.legs) > 1 }

// merelyAsked reports whether nothing shows that the id has been ordered, or is on its way to be.
func (f *flight) merelyAsked() bool { return f.passive && f.stage < update.Saved }

func (f *flight) subject() proof.Subject {
	s := proof.Subject{ID: f.ID, Decider: f.decider, Amounts: f.amounts, From: f.validFrom, Expiry: f.expiry}
	for i := range f.legs {
		s.Chains = append(s.Chains, f.legs[i].chain)
	}
	return s
}

func (f *flight) legOn(chain wire.ChainID) *leg {
	for i := range f.legs {
		if f.legs[i].chain == chain {
			return &f.legs[i]
		}
	}
	return nil
}

// provisionalLegs returns nil unless every leg has run, or one has said no.
func (f *flight) provisionalLegs() (legs []update.ProvisionalLeg) {
	no := false
	for i := range f.legs {
		if p := f.legs[i].provisional; p != nil {
			legs, no = append(legs, *p), no || p.Reason.Cause != wire.Committed
		}
	}
	if len(legs) < len(f.legs) && !no {
		return nil
	}
	return legs
}
