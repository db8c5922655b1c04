package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// request is a submission or a read, from its start to its last callback. It has at most one present attempt.
type request struct {
	submission *Submission // or else read
	signed     []byte      // its bytes in this call
	watch      Watch
	read       *read
	size       int
	chains     []ChainID
	chainRoom  [2]ChainID // which spares most requests an allocation
	route

	attempt
	earlier []attempt // that may yet bring the ending or the answer
	failover
	call *sending // has its state in its signers' order, if it is a submission
	turn
	passing
	// The first word that it is saved.
	savedBy *link
	place   Place
	savedAt time.Duration

	blocks     bool // its caller waits for its end
	placed     bool // its caller has chosen its gateway
	apart      bool // for that reason it joins no line
	wasSent    bool // in an earlier call
	repeats    bool // by this client, and at the same positions
	left       bool // a gateway may have got its bytes in this call
	readsAhead bool
	finished   bool
	unanswered int // attempts that may be ordered, less those that were refused after all
	overdue    int // attempts that were given up as too slow
	born       time.Time
	deadline   time.Duration
	wantedBy   atomic.Int64 // the deadline of its context, if any, on the same clock
	entry

	// What it ended with.
	outcome  *Outcome
	snapshot *Snapshot
	err      error

	// telling orders the callbacks, since two gateways' answers may be handled at once.
	telling            sync.Mutex
	toldSaved, toldEnd bool
	toldLegs           uint8                        // a bit for each leg
	heldLegs           []Provisional                // that wait for Saved
	proving            map[*link]context.CancelFunc // the gateways whose word that it is saved is being checked
}

// The methods below are called without the dispatcher's mutex.

func (r *request) tellSaved(place Place) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.awaitsSaved() {
		r.toldSaved = true
		r.stopProving()
		r.watch.Saved(place)
		for _, p := range r.heldLegs {
			r.watch.Provisional(p)
		}
	}
}

func (r *request) tellProvisional(leg int, p Provisional) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Provisional == nil || r.toldLegs&(1<<leg) != 0 || r.toldEnd {
		return
	}
	if r.toldLegs |= 1 << leg; r.awaitsSaved() {
		r.heldLegs = append(r.heldLegs, p)
	} else {
		r.watch.Provisional(p)
	}
}

func (r *request) tellEnd() {
	// Outcomes prove it even if no gateway said so, but one chain alone can name any place.
	if o := r.outcome; o != nil && len(o.Legs) == len(r.submission.body.Legs) &&
		!slices.ContainsFunc(o.Legs, func(leg LegOutcome) bool { return leg.Place != o.Place }) {
		r.tellSaved(o.Place)
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	r.toldEnd = true
	r.stopProving()
	if r.read != nil {
		r.read.done(r.snapshot, r.err)
	} else if r.watch.Final != nil {
		r.watch.Final(unlessForfeited(r.outcome, r.err))
	}
}
