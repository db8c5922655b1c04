package client

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A chain forgets a number after wire.ShortLife, or when its call expires if that is later. An earlier call that lives longer
// could then run late. So until such a call has an outcome, its signer's later positions are Lasting.

// Lasting returns the same place in the order, which a chain is to remember for the longest life of a submission. Clients do
// that by themselves. Call it if you keep a lane across processes, and an earlier one left a submission that expires after
// this one.
func (p Position) Lasting() Position { return Position{p.Lane, p.Number | wire.LastingBit} }

// keepsOutUntil is keepsOut for as long as the earlier call lives. The header is that of the call at p.
func (p Position) keepsOutUntil(earlier Position, expiry wire.Time, h *wire.Header) bool {
	return p.keepsOut(earlier) && (p == p.Lasting() || wire.KeptUntil(h) >= expiry)
}

// checkLife refuses a submission that even a lasting number might not outlast. A gateway could keep it until it is valid.
func (s *Submission) checkLife() *Error {
	lifetime := s.network.Params.Lifetime()
	if s.body.Header.Expiry > wire.TimeOf(Now(s.network)).Add(lifetime+wire.ShortLife-maxLead) {
		return newError(CodeExpiryTooFar, "the expiry may be at most %v ahead", lifetime)
	}
	return nil
}

// openPastExpiry is how long a call without an outcome still counts. It is far more than a clock may be ahead of the log.
const openPastExpiry = 10 * time.Minute

func longPast() wire.Time { return wire.TimeOf(time.Now().Add(-openPastExpiry)) }

// openCalls counts the calls that have a position and no outcome, by their expiries in steps of expiryStep.
type openCalls []expiring

const expiryStep = 8 * time.Second

type expiring struct {
	last  wire.Time
	count int
}

// mayOutlast reports whether one of them may be ordered after that.
func (o *openCalls) mayOutlast(h *wire.Header) bool {
	kept := wire.KeptUntil(h)
	return slices.ContainsFunc(*o, func(e expiring) bool { return e.last > kept })
}

// add takes a count of -1 for a call that has ended.
func (o *openCalls) add(expiry wire.Time, count int) {
	step := wire.Time(0).Add(expiryStep)
	if at := slices.IndexFunc(*o, func(e expiring) bool { return e.last/step == expiry/step }); at >= 0 {
		e := &(*o)[at]
		e.last, e.count = max(e.last, expiry), e.count+count
		if e.count == 0 {
			*o = slices.Delete(*o, at, at+1)
		}
	} else if count > 0 {
		*o = append(*o, expiring{expiry, count})
	}
}

// remain drops those that have long expired, and reports whether there are others.
func (o *openCalls) remain() bool {
	past := longPast()
	*o = slices.DeleteFunc(*o, func(e expiring) bool { return e.last < past })
	return len(*o) > 0
}
