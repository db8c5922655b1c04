package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	// maxDoublings bounds how far a request's patience grows.
	maxDoublings = 6
)

// backoff is how long to wait after some retries: no less than the gateway asked, and spread over half as much again.
func backoff(retries int, retryAfter time.Duration) time.Duration {
	base := max(retryAfter, timing.Backoff{Least: firstBackoff, Most: maxBackoff}.Pause(retries))
	return base + rand.N(base/2)
}

// failover decides what follows a failed attempt: of a submission, a read, a unary call or a Watch.
type failover struct {
	// distrustful takes every error for the fault of the gateway that gave it.
	distrustful bool
	// persistent goes on after RetryFor, and outside the retry budget.
	persistent bool

	rank     int           // of the gateway that is tried, in the route
	hops     int           // moves to another gateway that came with no wait
	faults   int           // answers after which asking that gateway again is useless
	retries  int           // waits
	retryEnd time.Duration // zero before the first wait
	staleEnd time.Duration // zero until every gateway has given an answer that is too old
}

// prospects is what a failover must know of the gateways.
type prospects struct {
	gateways int
	willing  bool // one is connected, and has not just said that it is unavailable
	retryFor time.Duration
}

// next returns how long to wait before the next attempt, or false if the error is the last word.
func (f *failover) next(e *Error, p prospects, now time.Duration) (wait time.Duration, again bool) {
	elsewhere := f.distrustful || e.ofGateway() || e.Code == CodeUnverified || e.Code == CodeOutcomeUnknown
	// Another gateway may have room. But all may be full, so that try waits like any other retry.
	if elsewhere || (e.Code == CodeOverloaded && e.Chain == "") {
		f.rank++
	}
	if !e.Retryable || e.Code == CodeOutcomeUnknown {
		f.faults++
		if e.staleFor == 0 || f.faults < p.gateways || p.retryFor < 0 {
			return 0, elsewhere && f.faults < p.gateways
		}
		f.staleEnd = cmp.Or(f.staleEnd, now+e.staleFor)
		return wire.IdleInterval, now < f.staleEnd
	}
	if f.distrustful {
		f.faults = 0 // this gateway may yet answer
	}
	if elsewhere && p.willing && f.hops < p.gateways-1 {
		f.hops++
		return 0, true
	}
	if f.retries == 0 {
		f.retryEnd = now + p.retryFor
	}
	f.retries++
	return backoff(f.retries-1, e.RetryAfter), f.persistent || now+e.RetryAfter <= f.retryEnd
}

// progress forgets the failures so far.
func (f *failover) progress() { f.hops, f.faults, f.retries = 0, 0, 0 }
