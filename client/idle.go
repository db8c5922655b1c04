package client

import (
	"container/list"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
)

// An account's empty span takes a page of history to prove, and idle followers are many. So each rests between proofs, and those of
// one client take turns.
const (
	longestRest = time.Minute
	turnEvery   = 200 * time.Millisecond
)

// idleTurns is the queue of a client's followers that have an empty span to prove.
type idleTurns struct {
	mu      sync.Mutex
	waiting list.List // of *idler
	last    time.Time // when the last turn was due
}

// idler says when one follower may prove an empty span.
type idler struct {
	turns            *idleTurns
	began, restUntil time.Time
	// These are under turns.mu.
	place   *list.Element
	hasTurn bool
}

// mayProve never waits, since the follower's next span may have an outcome.
func (i *idler) mayProve() bool {
	t, now := i.turns, time.Now()
	if now.Before(i.restUntil) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if i.place == nil {
		i.place = t.waiting.PushBack(i)
	}
	if oldest := now.Add(-frame.ProgressEvery); t.last.Before(oldest) { // unused turns keep until the next round of empty spans
		t.last = oldest
	}
	for ; t.waiting.Len() > 0 && now.Sub(t.last) >= turnEvery; t.last = t.last.Add(turnEvery) {
		first, _ := t.waiting.Remove(t.waiting.Front()).(*idler)
		first.hasTurn = true
	}
	return i.hasTurn
}

// rest leaves the queue. A young follower rests little, since its caller may wait to catch up or to reach a slot.
func (i *idler) rest() {
	i.restUntil = time.Now().Add(min(time.Since(i.began)/4, longestRest))
	i.turns.mu.Lock()
	defer i.turns.mu.Unlock()
	if i.place != nil {
		i.turns.waiting.Remove(i.place)
	}
	i.place, i.hasTurn = nil, false
}
