package pending

import (
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
)

// A gateway that wakes from a pause has saved nothing for a while, and is behind the log. That looks like an outage, but it
// ends within a few slots. If the gateway refused the first of the submissions that have piled up and took the rest, the
// first would be overtaken. So they all wait, in order, until it is open again or has had time enough.

// waking notices the gateway's own pauses, and has the flights that wait after one.
type waking struct {
	turnDue  time.Time // a gateway that runs has its next turn by then
	until    time.Time // when the time to recover from the last pause ends
	trainDue time.Time // likewise for the log's pause, or zero
	flights  []*flight // oldest first
	bytes    int       // of those
}

// notice is called in each turn, before anything is refused. It reports whether a pause has just ended.
func (w *waking) notice(now time.Time) (woke bool) {
	if woke = !w.turnDue.IsZero() && now.Sub(w.turnDue) >= leastPause; woke {
		w.until = now.Add(wakingLasts)
	}
	w.turnDue = now.Add(leastPause)
	return woke
}

// waitsOut reports whether the refusal of a closed gateway may be due to its pause. Nil is that of an open one.
func (w *waking) waitsOut(closed *refusal.Error, now time.Time) bool {
	if closed == nil || closed.Code != refusal.Unavailable {
		return false
	}
	left := w.end().Sub(now)
	return left > 0 && left <= wakingLasts && w.bytes < maxWakingBytes
}

func (w *waking) end() time.Time {
	if w.trainDue.After(w.until) {
		return w.trainDue
	}
	return w.until
}

func (w *waking) add(f *flight) {
	f.state, w.flights, w.bytes = queued, append(w.flights, f), w.bytes+f.Size
}

func (w *waking) deadline() time.Time {
	if len(w.flights) > 0 && w.end().Before(w.turnDue) {
		return w.end()
	}
	return w.turnDue
}

// closed returns the refusal of all submissions, or nil.
func (t *Table) closed(now time.Time) *refusal.Error {
	if no := t.cfg.Closed(now); no != nil {
		return no
	}
	return t.cfg.Admission.Stalled(now)
}

// AwaitNextTrain has submissions wait as after a pause, unless the gateway refuses them already.
func (t *Table) AwaitNextTrain(now time.Time) {
	if t.closed(now) == nil {
		t.waking.trainDue = now.Add(wakingLasts)
	}
}

// NextTrainCame ends that wait.
func (t *Table) NextTrainCame() { t.waking.trainDue = time.Time{} }

// serveWoken takes or refuses all the flights that have waited since a pause, unless they are to wait on.
func (t *Table) serveWoken(now time.Time) {
	if woke := t.waking.notice(now); woke {
		t.tickets.Excuse(now)
	}
	flights := t.waking.flights
	if len(flights) == 0 {
		return
	}
	closed := t.closed(now)
	if t.waking.waitsOut(closed, now) {
		return
	}
	t.waking.flights, t.waking.bytes = nil, 0
	for _, f := range flights {
		f.state = loose
		if closed != nil {
			t.refuse(f, closed)
		} else {
			t.queue(f, now)
			t.dropIfUnwatched(f)
		}
	}
}
