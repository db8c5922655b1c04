package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// request is a submission or a read, from its start to its last callback. It has at most one attempt at a time, and
// may still listen to an earlier one.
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
	kept attempt // one that stepAside has left, and that may yet bring the ending or the answer
	failover
	placeInLine
	blocks   bool // its caller waits for its end
	placed   bool // its caller has chosen its gateway
	resend   bool // the submission was sent in an earlier call
	finished bool
	overdue  int // attempts that were given up as too slow
	born     time.Time
	deadline time.Duration
	wantedBy atomic.Int64 // the deadline of its context, if any, on the same clock
	entry

	// What it ended with.
	outcome  *Outcome
	snapshot *Snapshot
	err      error

	// telling orders the callbacks, since two gateways' answers may be handled at once.
	telling            sync.Mutex
	toldSaved, toldEnd bool
	toldLegs           uint8 // a bit for each leg
}

// attempt is a request's stay at one gateway. It is zero while the request waits to be retried.
type attempt struct {
	link    *link
	tag     uint64
	began   time.Duration
	known   uint32 // how many amendments the registry had then
	saved   bool   // says the gateway
	follows bool   // it has named earlier ones that it must not pass
	queued  bool   // it says that the submission waits for a lagging chain or a hot key
	// unchecked says that the gateway was told to leave executors' signatures to this client.
	unchecked bool
	// sentAt is when its bytes may have begun to leave this process, and leavingAt when they were last waited for.
	sentAt, leavingAt time.Duration
	// stopReading is set while the log is read to verify its answer.
	stopReading context.CancelFunc
}

func (a *attempt) sent() bool { return a.sentAt != 0 }

// The methods down to dropKept are called with the dispatcher's mutex held.

// expose notes that an attempt may be ordered. The submission is then pursued until its timeout.
func (r *request) expose() {
	r.persistent = r.submission != nil
	r.noteExposure()
}

func (r *request) exposed() bool { return r.persistent }

// release ends an attempt that its gateway has answered.
func (r *request) release() {
	if r.stopReading != nil {
		r.stopReading()
	}
	r.link.remove(r)
	r.attempt = attempt{}
}

// abandon ends an attempt that has no answer, if there is one.
func (r *request) abandon() {
	if r.link == nil {
		return
	}
	if r.sent() {
		r.expose()
		r.link.cancel(r.tag)
	}
	r.release()
}

// stepAside is abandon, but goes on listening to the first gateway that has saved the submission. The next one may be
// unable to find that copy, and shed the resend. So it does to the first that was sent a read, whose answer may be on
// its way, or a request that is slow to leave: the next one may take as long.
func (r *request) stepAside() {
	promising := r.saved || (r.read != nil && r.sent()) || r.leavingAt != 0
	better := r.kept.link == nil || (r.saved && !r.kept.saved)
	if promising && better && r.stopReading == nil && r.link.connected {
		r.dropKept()
		r.expose()
		r.kept, r.link.kept[r.tag] = r.attempt, r
		r.release()
	}
	r.abandon()
}

// goBack makes the kept attempt the present one, since its ending or answer has come.
func (r *request) goBack() {
	r.abandon()
	r.attempt, r.kept, r.hop = r.kept, attempt{}, nil
	delete(r.link.kept, r.tag)
	r.link.attempts[r.tag] = r
	if r.submission != nil {
		r.link.submissions++
	}
}

// dropKept ends the kept attempt, if there is one.
func (r *request) dropKept() {
	if l := r.kept.link; l != nil {
		delete(l.kept, r.kept.tag)
		l.cancel(r.kept.tag)
		r.kept = attempt{}
	}
}

// The methods below are called without it.

func (r *request) tellSaved(place Place) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Saved != nil && !r.toldSaved && !r.toldEnd && r.toldLegs == 0 {
		r.toldSaved = true
		r.watch.Saved(place)
	}
}

func (r *request) tellProvisional(leg int, p Provisional) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Provisional != nil && r.toldLegs&(1<<leg) == 0 && !r.toldEnd {
		r.toldLegs |= 1 << leg
		r.watch.Provisional(p)
	}
}

func (r *request) tellEnd() {
	if r.outcome != nil {
		r.submission.noteOutcome()
	}
	// Outcomes prove it even if no gateway said so, but one chain alone can name any place.
	if o := r.outcome; o != nil && len(o.Legs) == len(r.submission.body.Legs) &&
		!slices.ContainsFunc(o.Legs, func(leg LegOutcome) bool { return leg.Place != o.Place }) {
		r.tellSaved(o.Place)
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	r.toldEnd = true
	if r.read != nil {
		r.read.done(r.snapshot, r.err)
	} else if r.watch.Final != nil {
		r.watch.Final(r.outcome, r.err)
	}
}
