package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	// maxRetryAfter bounds how long one gateway's word can keep a persistent request from the others.
	maxRetryAfter = 2 * time.Second
	// secondOpinion is how long a denial waits for gateways that are out, or that say nothing of the request.
	secondOpinion = 5 * time.Second
	// maxDoublings bounds how far a request's patience grows.
	maxDoublings = 6
)

// backoff is how long to wait after some retries: no less than the gateway asked, and spread over half as much again.
func backoff(retries int, retryAfter time.Duration) time.Duration {
	base := max(retryAfter, timing.Backoff{Least: firstBackoff, Most: maxBackoff}.Pause(retries))
	return base + rand.N(base/2)
}

// failover decides what follows a failed attempt: of a submission, a read, a unary call or a Watch. A gateway may be
// behind, cut off or lying, so no error without a proof is the last word until each of the others has been asked.
// Only shed load stays where it is, since asking everywhere would multiply it.
//
// clients/failover.json holds this and the TypeScript client to the same decisions.
type failover struct {
	// distrustful takes even shed load for the fault of the gateway that says so.
	distrustful bool
	// persistent goes on after RetryFor, and outside the retry budget, until every gateway has refused for good, or
	// a denial stands.
	persistent bool
	// taken is set once a gateway has said that the submission is saved.
	taken bool
	// patient retries shed load until Timeout.
	patient bool
	// endsAt, unless it is zero, is when a unary call has had its Timeout.
	endsAt time.Time

	rank      int            // of the gateway that is tried, in the route
	hop       *link          // is to have the next attempt, whatever its condition
	words     []gatewayError // the last error of each gateway that has given one
	retries   int            // waits
	firstWait time.Duration
	deniedAt  time.Duration // zero until a gateway has refused the request for good
	staleEnd  time.Duration // zero until the weightiest word is an answer that is too old
}

type gatewayError struct {
	link *link
	err  *Error
}

// prospects is what a failover must know of the gateways.
type prospects struct {
	fleet             *fleet
	route             route
	streamed          bool // the request needs a gateway's stream
	retryFor, timeout time.Duration
}

// next takes the error of an attempt at l, which is nil if no gateway could be tried. It returns how long to wait before
// the next attempt, or else the error with which to end.
func (f *failover) next(l *link, e *Error, p prospects, now time.Duration) (wait time.Duration, last *Error) {
	if e.proven() {
		return 0, e
	}
	shed := e.shed() && !e.final() && !f.distrustful
	if l != nil && (!shed || len(f.words) > 0) {
		f.note(l, e)
	}
	if e.weight() == weightDenial {
		f.deniedAt = cmp.Or(f.deniedAt, now)
	}
	if !shed && f.hopOn(e, p, now) {
		return 0, nil
	}
	weightiest, retryAfter, hope := f.weigh(e, p)
	if f.retries == 0 {
		f.firstWait = now
	}
	left := p.retryFor - (now - f.firstWait)
	if f.patient && shed {
		left = p.timeout - (now - f.firstWait)
	}
	// After "overloaded" another gateway may have room. But all may be full, so that try waits like any other retry.
	if !shed || (e.Code == CodeOverloaded && e.Chain == "") || (f.persistent && e.RetryAfter > left) {
		f.rank++
	}
	f.retries++
	switch {
	case hope && f.persistent && (weightiest.weight() != weightDenial || !f.denialStands(now)):
		return backoff(f.retries-1, min(retryAfter, maxRetryAfter)), nil
	case hope && !weightiest.settles() && retryAfter <= left:
		return backoff(f.retries-1, retryAfter), nil
	case weightiest.staleFor > 0 && p.retryFor >= 0:
		if f.staleEnd = cmp.Or(f.staleEnd, now+weightiest.staleFor); now < f.staleEnd {
			return wire.IdleInterval, nil
		}
	}
	return 0, weightiest
}

// denialStands reports whether the other gateways have had their time to contradict a denial. None stands against
// "saved", or for a follower.
func (f *failover) denialStands(now time.Duration) bool {
	return f.deniedAt != 0 && now >= f.deniedAt+secondOpinion && !f.taken && !f.distrustful
}

// refusedForGood reports whether some gateway's last word is final.
func (f *failover) refusedForGood() bool {
	return slices.ContainsFunc(f.words, func(w gatewayError) bool { return w.err.final() })
}

// betterOff reports whether an attempt at l should give way to one at a gateway in a better condition. It never goes
// back to one that has refused for good, nor to any that has had its turn while l has yet to give its word.
func (f *failover) betterOff(l *link, links []*link, now time.Duration) bool {
	own := f.wordOf(l, prospects{})
	return slices.ContainsFunc(links, func(other *link) bool {
		w := f.wordOf(other, prospects{})
		return other.condition(now) > l.condition(now) && (w == nil || (own != nil && !w.final()))
	})
}

func (f *failover) note(l *link, e *Error) {
	f.words = append(slices.DeleteFunc(f.words, func(w gatewayError) bool { return w.link == l }), gatewayError{l, e})
}

// wordOf returns a gateway's last error, or nil if it has yet to be asked.
func (f *failover) wordOf(l *link, p prospects) *Error {
	if at := slices.IndexFunc(f.words, func(w gatewayError) bool { return w.link == l }); at >= 0 {
		return f.words[at].err
	}
	if p.streamed && !l.connected {
		return l.absence
	}
	return nil
}

// hopOn turns to the best gateway that has yet to be asked, if there is one. In an outage that all have just told of,
// there is none.
func (f *failover) hopOn(e *Error, p prospects, now time.Duration) bool {
	willing := func(l *link) bool { return l.connected && now >= l.refusingUntil }
	if e.ofGateway() && !e.final() && !slices.ContainsFunc(p.fleet.links, willing) {
		return false
	}
	from := f.rank
	for rank := from + 1; rank <= from+len(p.fleet.links); rank++ {
		l := p.fleet.choice(p.route, rank)
		if f.wordOf(l, p) == nil && (f.hop == nil || l.condition(now) > f.hop.condition(now)) {
			f.hop, f.rank = l, rank
		}
	}
	return f.hop != nil
}

// weigh returns the weightiest of the gateways' errors, of which e is the newest. It also says whether some gateway may
// yet do better, and how soon.
func (f *failover) weigh(e *Error, p prospects) (weightiest *Error, retryAfter time.Duration, hope bool) {
	if weightiest, hope = e, !e.final(); hope {
		retryAfter = e.RetryAfter
	}
	if len(f.words) == 0 && e.shed() {
		return weightiest, retryAfter, hope
	}
	for _, l := range p.fleet.links {
		w := f.wordOf(l, p)
		if w == nil {
			hope = true
			continue
		}
		if w.weight() > weightiest.weight() {
			weightiest = w
		}
		if !w.final() {
			retryAfter, hope = min(cmp.Or(retryAfter, w.RetryAfter), w.RetryAfter), true
		}
	}
	return weightiest, retryAfter, hope
}

// lastResort reports whether all but one of so many gateways have failed, with no word on the request itself.
func (f *failover) lastResort(gateways int) bool {
	return len(f.words) >= gateways-1 && !slices.ContainsFunc(f.words, func(w gatewayError) bool { return w.err.settles() })
}

// progress forgets the failures so far.
func (f *failover) progress() { f.words, f.retries, f.deniedAt = nil, 0, 0 }

// The weights of errors. Where gateways differ, the one that denies least is believed.
const (
	weightOutage  = iota // the gateway does not work just now
	weightUseless        // it does not take the key, or its answer does not hold
	weightDenial         // it refuses the request for good
	weightOpen           // it knows of the submission, but not its end
	weightLater          // it works, and may yet answer
)

func (e *Error) weight() int {
	switch {
	case e.Code == CodeUnverified || e.Code == CodeUnauthorized:
		return weightUseless
	case e.ofGateway():
		return weightOutage
	case !e.final():
		return weightLater
	case e.Code == CodePending || e.Code == CodeOutcomeUnknown:
		return weightOpen
	}
	return weightDenial
}

// settles reports whether e ends a request once no gateway that works says otherwise.
func (e *Error) settles() bool { return e.weight() == weightDenial || e.weight() == weightOpen }

// final reports whether asking the same gateway again is useless.
func (e *Error) final() bool { return !e.Retryable || e.Code == CodeOutcomeUnknown }

// proven reports whether e is the client's own finding, which no other gateway could change.
func (e *Error) proven() bool { return e.Code == CodeExpired || e.Code == CodeOutdated }
