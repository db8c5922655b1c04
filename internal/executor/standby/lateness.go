package standby

import (
	"slices"
	"time"
)

const (
	// Under load each primary's word comes at least once in a period.
	period = 125 * time.Millisecond
	// A primary is uneven if it answers a slot unevenBy later than twice its peer's lateness. The standby then serves for
	// unevenFor, since a machine that has paused is likely to do so again.
	unevenBy, unevenFor = 20 * time.Millisecond, 3 * time.Second
	// While slots are stretched all machines are busy, and a third replica's work would slow them. So unevenBy grows by
	// unevenStretches times the stretch.
	unevenStretches = 3
)

// lateness compares what the primaries say of themselves: how old a slot was, at worst, when they could answer for it. That
// covers a pause, a slow disk, a slow source of slices and a lack of CPU time alike. A delay of the log, or a large slot, makes
// all of them late, and a standby would be no quicker.
type lateness struct {
	began time.Time          // the present period
	worst [][3]time.Duration // by seat: in the present period and the two before it, or zero without a word
}

func (l *lateness) hear(seat uint8, late time.Duration) {
	l.worst[seat][0] = max(l.worst[seat][0], late, 1)
}

// advance reports whether a period has ended, and a primary was uneven in the one before. That is judged so late since a
// peer's word of the same slots may come a period sooner or later.
func (l *lateness) advance(now time.Time, stretch time.Duration) (uneven bool) {
	if now.Sub(l.began).Abs() < period {
		return false
	}
	var slowest, quickest time.Duration
	for seat, worst := range l.worst {
		slowest = max(slowest, worst[1])
		if around := slices.Max(worst[:]); around != 0 && (quickest == 0 || around < quickest) {
			quickest = around
		}
		l.worst[seat] = [...]time.Duration{0, worst[0], worst[1]}
	}
	l.began = now
	return slowest > 2*quickest+unevenBy+unevenStretches*stretch
}
