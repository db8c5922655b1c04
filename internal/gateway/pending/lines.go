package pending

import (
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/gateway/update"
)

// A client that keeps its senders' submissions in lines would lose two things without the gateway's help. A refused one would
// be passed by those that were already on their way. And one that waits in a queue would seem lost, and be sent
// through a second gateway, where it has no place.

// Line is what such a client says of a submission.
type Line struct {
	// Follows has the tags of the session's submissions that it must not pass. None of them may have been used twice.
	Follows []uint64
}

// origin is who handed a flight in, whether or not they still watch it.
type origin struct {
	session *Session // nil unless it has a Line
	tag     uint64
	follows []uint64
}

type sessionTag struct{ session, tag uint64 }

// refusedTags has the latest submissions with a Line that were refused, but may be sent again. To forget one costs an abort
// at worst. It is safe for concurrent use.
type refusedTags struct {
	mu         sync.Mutex
	young, old map[sessionTag]struct{}
}

func (s *Session) noteRefused(tag uint64) {
	r := &s.table.refusedTags
	s.wasRefused.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.young == nil || len(r.young) >= keptRefusals {
		r.young, r.old = map[sessionTag]struct{}{}, r.young
	}
	r.young[sessionTag{s.number, tag}] = struct{}{}
}

// outOfTurn reports whether a flight follows one that was refused.
func (o *origin) outOfTurn() bool {
	if len(o.follows) == 0 || !o.session.wasRefused.Load() {
		return false
	}
	r := &o.session.table.refusedTags
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(o.follows, func(tag uint64) bool {
		_, young := r.young[sessionTag{o.session.number, tag}]
		_, old := r.old[sessionTag{o.session.number, tag}]
		return young || old
	})
}

// turnedAway notes that a flight has lost its place, for all who may have sent others behind it.
func (f *flight) turnedAway() {
	if f.origin.session != nil {
		f.origin.session.noteRefused(f.origin.tag)
	}
	for _, w := range f.watchers {
		if w.inLine {
			w.session.noteRefused(w.tag)
		}
	}
}

// sendBack ends a flight that is out of turn, and is in no batch. It does nothing and reports false if a copy has joined it.
func (t *Table) sendBack(f *flight) bool {
	if slices.ContainsFunc(f.watchers, func(w watcher) bool { return w.session != f.origin.session || w.tag != f.origin.tag }) {
		return false
	}
	t.unbatch(f)
	f.turnedAway()
	t.tell(f, &update.Update{Stage: update.OutOfTurn})
	return true
}

// longWait is a flight that was queued at some time.
type longWait struct {
	flight *flight
	since  time.Time
}

// tellWaits tells of the flights that have been queued for long.
func (t *Table) tellWaits(now time.Time) {
	for len(t.longWaits) > 0 && now.Sub(t.longWaits[0].since).Abs() >= tellWaitAfter {
		f := t.longWaits[0].flight
		t.longWaits[0], t.longWaits = longWait{}, t.longWaits[1:]
		for _, w := range f.watchers {
			if w.inLine && f.state == queued {
				w.tell(f, &update.Update{Stage: update.Waiting})
			}
		}
	}
}
