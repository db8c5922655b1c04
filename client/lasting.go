package client

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A chain forgets a number after wire.ShortLife, or when its call expires if that is later. An earlier call that lives longer
// could then run late. So until such a call has an outcome, its signer's later positions are Lasting.

// longLife is the life past which a submission may outlast a later one's number. It allows for a log that is 5 s behind.
const longLife = wire.ShortLife - 5*time.Second

// Lasting returns the same place in the order, which a chain is to remember for the longest life of a submission. Clients do
// that by themselves. Call it if you keep a lane across processes, and an earlier one left a submission that may be ordered
// over a minute from now.
func (p Position) Lasting() Position { return Position{p.Lane, p.Number | wire.LastingBit} }

// longLived belongs to no Client, like idleLanes.
var longLived = longLivedCalls{bySigner: map[PublicKey]*openCalls{}}

// longLivedCalls counts the submissions that have a position, a long life and no outcome.
type longLivedCalls struct {
	lastExpiry atomic.Uint64 // of all signers, which spares most submissions the lock

	mu       sync.Mutex
	bySigner map[PublicKey]*openCalls
	sweepAt  int
}

type openCalls struct {
	count      atomic.Int64
	lastExpiry wire.Time
}

// mayOutlast reports whether one of a signer's may be ordered after a time.
func (l *longLivedCalls) mayOutlast(signer PublicKey, t wire.Time) bool {
	if wire.Time(l.lastExpiry.Load()) <= t {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.bySigner[signer]
	return open != nil && open.mayOutlast(t)
}

func (o *openCalls) mayOutlast(t wire.Time) bool { return o.count.Load() > 0 && o.lastExpiry > t }

func (l *longLivedCalls) add(signer PublicKey, now, expiry wire.Time) *openCalls {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.bySigner) >= l.sweepAt {
		maps.DeleteFunc(l.bySigner, func(_ PublicKey, open *openCalls) bool { return !open.mayOutlast(now) })
		l.sweepAt = 2 * (len(l.bySigner) + 1)
	}
	open := l.bySigner[signer]
	if open == nil {
		open = new(openCalls)
		l.bySigner[signer] = open
	}
	open.count.Add(1)
	open.lastExpiry = max(open.lastExpiry, expiry)
	l.lastExpiry.Store(max(l.lastExpiry.Load(), uint64(expiry)))
	return open
}

// takePosition returns the position that a signer is to sign. The caller holds s.mu.
func (s *Submission) takePosition(signer PublicKey, at Position) Position {
	if at.Lane == 0 {
		return at
	}
	now, expiry := wire.TimeOf(Now(s.network)), s.body.Header.Expiry
	if longLived.mayOutlast(signer, max(expiry, now.Add(longLife))) {
		at = at.Lasting()
	}
	if expiry > now.Add(longLife) {
		s.countedIn = append(s.countedIn, longLived.add(signer, now, expiry))
	}
	return at
}

// noteOutcome follows a verified one, after which the submission cannot run late.
func (s *Submission) noteOutcome() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, open := range s.countedIn {
		open.count.Add(-1)
	}
	s.countedIn = nil
}
