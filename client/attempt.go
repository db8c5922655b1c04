package client

import (
	"context"
	"slices"
	"time"
)

// There is one way to try again, as in the TypeScript client. An attempt that is overdue, or whose gateway is left, stays open while
// the next gateway is tried. The first verified answer wins, and a gateway that it has outrun is avoided for a while.
//
// All of this runs with the dispatcher's mutex held.

// attempt is a request's stay at one gateway. It is zero while the request waits to be retried.
type attempt struct {
	link    *link
	tag     uint64
	began   time.Duration
	known   uint32 // how many amendments the registry had then
	saved   bool   // says the gateway
	follows bool   // it has named earlier ones that it must not pass
	queued  bool   // it says that the submission has a place in its queues
	// unchecked says that the gateway was told to leave executors' signatures to this client.
	unchecked bool
	// sentAt is when its bytes may have begun to leave this process, and leavingAt when they were last waited for.
	sentAt, leavingAt time.Duration
	// stopReading is set while the log is read to verify its answer.
	stopReading context.CancelFunc
}

func (a *attempt) sent() bool { return a.sentAt != 0 }

// isAt reports whether the request has an attempt at such a gateway.
func (r *request) isAt(such func(*link) bool) bool {
	return (r.link != nil && such(r.link)) || slices.ContainsFunc(r.earlier, func(a attempt) bool { return such(a.link) })
}

// expose notes that an attempt may be ordered. The submission is then pursued until its timeout.
func (r *request) expose() {
	r.persistent, r.unanswered = r.submission != nil, r.unanswered+1
	r.noteExposure()
}

// refuseEarlier ends an earlier attempt with its gateway's refusal.
func (l *link) refuseEarlier(tag uint64, e *Error) {
	if r, _ := l.takeEarlier(tag); r != nil && e.Code != CodeOutcomeUnknown {
		r.unanswered--
	}
}

// sendBackEarlier ends an earlier attempt that its gateway has not taken, since it follows one that was refused.
func (l *link) sendBackEarlier(tag uint64) {
	if r, a := l.takeEarlier(tag); r != nil && a.follows && !a.saved {
		r.unanswered--
	}
}

func (r *request) exposed() bool { return r.persistent }

// release ends an attempt that its gateway has answered.
func (r *request) release() {
	if r.stopReading != nil {
		r.stopReading()
	}
	delete(r.link.attempts, r.tag)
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

// stepAside makes the present attempt an earlier one. Each gateway keeps its first, unless only a later one was saved.
func (r *request) stepAside() {
	l := r.link
	at := slices.IndexFunc(r.earlier, func(a attempt) bool { return a.link == l })
	if !r.sent() || r.stopReading != nil || !l.connected || (at >= 0 && (r.earlier[at].saved || !r.saved)) {
		r.abandon()
		return
	} else if at >= 0 {
		l.cancel(r.earlier[at].tag)
		l.takeEarlier(r.earlier[at].tag)
	}
	r.expose()
	r.earlier, l.earlier[r.tag] = append(r.earlier, r.attempt), r
	r.release()
}

// takeEarlier ends the wait for an attempt that is not its request's present one, and returns it if the request is still open.
func (l *link) takeEarlier(tag uint64) (r *request, a attempt) {
	delete(l.outrun, tag)
	if r = l.earlier[tag]; r != nil {
		delete(l.earlier, tag)
		at := slices.IndexFunc(r.earlier, func(a attempt) bool { return a.tag == tag })
		a = r.earlier[at]
		r.earlier = slices.Delete(r.earlier, at, at+1)
	}
	return r, a
}

// answered returns the request that a gateway's ending or answer is for, or nil. That attempt becomes the present one, if it was not.
func (l *link) answered(tag uint64, read bool) *request {
	if r := l.earlier[tag]; r == nil || (r.read != nil) == read {
		if r, a := l.takeEarlier(tag); r != nil {
			r.abandon()
			r.attempt, r.hop, l.attempts[tag] = a, nil, r
		}
	}
	return l.find(tag, read)
}

// endEarlier takes the tag of the attempt that has won, or zero. Those that it has outrun get a moment more, since their gateways are not at fault
// if a chain has only just come back.
func (r *request) endEarlier(winner uint64, now time.Duration) {
	for _, a := range r.earlier {
		if delete(a.link.earlier, a.tag); a.tag < winner {
			a.link.outrun[a.tag] = now
		} else {
			a.link.cancel(a.tag)
		}
	}
	r.earlier = nil
}

// judgeOutrun avoids a gateway that has let that moment pass.
func (l *link) judgeOutrun(now time.Duration) {
	for tag, since := range l.outrun {
		if now-since > l.silenceLimit() {
			delete(l.outrun, tag)
			l.cancel(tag)
			l.stall(now)
		}
	}
}
