package proof

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// So many readings are kept, each until it has rested for so long. None gives way to a newer one, or none might ever end.
const keptReadings, longestRest = 64, 10 * time.Minute

// Unfinished keeps the readings of the log that were cut short, so that one which outlasts any single call still ends.
// The zero value is empty.
type Unfinished struct {
	mu   sync.Mutex
	kept map[readingKey]keptReading
}

type readingKey struct {
	id     wire.ID
	proof  wire.LogProof
	commit bool
}

type keptReading struct {
	inquest *Inquest // which nothing changes any more
	since   time.Time
}

func (e *Ending) keyOf(q *Inquest) readingKey { return readingKey{q.subject.ID, q.proof, e.Committed} }

// Resume has an ending's Settle go on from where the same readings had come.
func (u *Unfinished) Resume(e *Ending, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.kept, func(_ readingKey, r keptReading) bool { return now.Sub(r.since) > longestRest })
	for _, q := range e.inquests {
		if old, ok := u.kept[e.keyOf(q)]; ok {
			*q = *old.inquest
			q.votes, q.earlier = slices.Clone(q.votes), slices.Clone(q.earlier)
		}
	}
}

// Keep takes the readings of an ending whose Settle could not read the log. That must not be called again.
func (u *Unfinished) Keep(e *Ending, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.kept == nil {
		u.kept = map[readingKey]keptReading{}
	}
	for _, q := range e.inquests {
		if _, had := u.kept[e.keyOf(q)]; had || len(u.kept) < keptReadings {
			u.kept[e.keyOf(q)] = keptReading{q, now}
		}
	}
}

// Forget drops the readings of an ending that has been judged.
func (u *Unfinished) Forget(e *Ending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, q := range e.inquests {
		delete(u.kept, e.keyOf(q))
	}
}
