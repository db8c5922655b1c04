// Package ask keeps the questions that a gateway has put to other nodes. It sends each at the end of the turn, repeats
// it until it is answered, and gives it up when its time is over.
package ask

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
)

// Cancel ends a caller's interest: its callback is not called again. It must be called as an event, and may be called
// more than once, or after the last callback.
type Cancel func()

// NothingToCancel is the Cancel of a call that has been answered at once.
func NothingToCancel() {}

// Policy says how one kind of question is asked. Its functions may open and close questions.
type Policy[K comparable, V any] struct {
	// Send asks. The first try has the number 0. It is nil for questions that only have a Life to keep.
	Send func(key K, value V, try int)
	// Pause is how long the answer to a try may take.
	Pause func(try int) time.Duration
	// GiveUp is told of a question that was closed because it had been open for Life. A Life of zero never ends.
	GiveUp func(key K, value V)
	Life   time.Duration
}

// Table is the open questions of one kind.
type Table[K comparable, V any] struct {
	policy Policy[K, V]
	byKey  map[K]*question[K, V]
	list   []*question[K, V] // oldest first; closed ones are dropped in passing
	next   time.Time         // no question is due earlier
}

type question[K comparable, V any] struct {
	key       K
	value     V
	due, ends time.Time
	try       int
	closed    bool
}

// NewTable returns an empty table.
func NewTable[K comparable, V any](policy Policy[K, V]) *Table[K, V] {
	return &Table[K, V]{policy: policy, byKey: map[K]*question[K, V]{}}
}

// Len is the number of open questions.
func (t *Table[K, V]) Len() int { return len(t.byKey) }

// Get returns an open question's value, or the zero value.
func (t *Table[K, V]) Get(key K) (value V) {
	if q := t.byKey[key]; q != nil {
		return q.value
	}
	return value
}

// Open adds a question, whose first try and whose life begin at a time. Its key must not be open.
func (t *Table[K, V]) Open(key K, value V, at time.Time) {
	q := &question[K, V]{key: key, value: value, due: at}
	if t.policy.Send == nil {
		q.due = time.Time{}
	}
	if t.policy.Life > 0 {
		q.ends = at.Add(t.policy.Life)
	}
	t.byKey[key] = q
	t.list = append(t.list, q)
	t.next = timing.Earliest(t.next, q.due, q.ends)
}

// Restart has a question asked again at a time, as if for the first time. Its life is not lengthened.
func (t *Table[K, V]) Restart(key K, at time.Time) {
	if q := t.byKey[key]; q != nil {
		q.due, q.try = at, 0
		t.next = timing.Earliest(t.next, at)
	}
}

// Close ends a question, if it is open.
func (t *Table[K, V]) Close(key K) {
	if q := t.byKey[key]; q != nil {
		*q = question[K, V]{closed: true}
		delete(t.byKey, key)
	}
}

// EndTurn makes the tries that are due.
func (t *Table[K, V]) EndTurn(now time.Time) {
	if !timing.Due(t.next, now) {
		return
	}
	t.next = time.Time{}
	for i := 0; i < len(t.list); i++ { // the list may grow meanwhile
		switch q := t.list[i]; {
		case q.closed:
		case timing.Due(q.ends, now):
			key, value := q.key, q.value
			t.Close(key)
			t.policy.GiveUp(key, value)
		default:
			if timing.Due(q.due, now) {
				q.due = now.Add(t.policy.Pause(q.try))
				q.try++
				t.policy.Send(q.key, q.value, q.try-1)
			}
			t.next = timing.Earliest(t.next, q.due, q.ends)
		}
	}
	t.list = slices.DeleteFunc(t.list, func(q *question[K, V]) bool { return q.closed })
}

// Deadline is when EndTurn may next have something to do, or zero.
func (t *Table[K, V]) Deadline() time.Time {
	if len(t.byKey) == 0 {
		return time.Time{}
	}
	return t.next
}
