package admission

import (
	"cmp"
	"math"
	"time"

	"harborline.example/harborline/internal/timing"
)

// window limits the work in one stage. It is open until all the work that leaves it for sampleSpan is late. It then
// narrows to what leaves in the stage's own delay and queueTarget, and follows that rate for as long as there is a
// queue. Without a queue it widens until it is open again.
//
// A limit on work answers to a refusal at once. A measured wait does so only after the wait, which would make it swing.
type window struct {
	windowParams
	shares
	// base is the stage's delay without a queue. Work also counts for the time before, until it reaches the stage.
	base, before time.Duration
	// allowance is how much longer than base it takes to save, while a chain keeps up with the log. So much of the chain's delay
	// is the network's too, and no reason to refuse its work. But only a flight that is prompt without it shows room for more.
	allowance time.Duration

	delay  timing.Estimate
	rate   float64 // the cost that leaves in a second
	sample sample
	floor  time.Duration // the least delay of the sample before
	busy   sample        // since the delay has been growing; zero while it is not

	// heldBack says that bursts wait for this chain. Its delay then does not grow, though it may be at its capacity.
	heldBack bool
	// starved is when most of its work was last held back, for a chain that had no queue. What leaves of that time shows
	// neither the demand nor the capacity.
	starved time.Time

	lines ceiling // only the gateway's window has one

	foreseen int       // bounds an open window that has a queue, or is zero
	narrowed float64   // the limit, or zero if the window is open
	queued   bool      // it is narrowed, and all work of the last sample waited in a queue
	adjusted time.Time // when adjust last ran
	cut      time.Time // when late work last narrowed it
	full     time.Time // when it last refused something
	resumed  time.Time // when an outage last ended
}

// sample is the work that has left since a moment.
type sample struct {
	since time.Time
	cost  int
	least time.Duration // of the delays
}

func newWindow(params windowParams) window { return window{windowParams: params, shares: newShares()} }

func (w *window) limit() int {
	if w.narrowed > 0 {
		return w.lines.bound(int(w.narrowed))
	}
	return w.lines.bound(min(w.openLimit(), cmp.Or(w.foreseen, w.mostOpen)))
}

func (w *window) openLimit() int {
	return min(max(int(w.rate*(w.before+w.base+openWait).Seconds()), w.leastOpen), w.mostOpen)
}

// longestWait is the time of the work that a window holds while its delay grows.
func (w *window) longestWait() time.Duration { return w.before + w.base + w.lateBy + queueTarget }

func (w *window) prompt(delay time.Duration) bool { return delay <= w.base+queueTarget/2 }

// narrowLimit lets even a lone sender, which gets less than all of it, fill the delay without a queue.
func (w *window) narrowLimit() float64 {
	worth := w.rate * ((w.before+w.base)*(memberFactor+1)/memberFactor + queueTarget).Seconds()
	return min(max(worth+slackRoots*math.Sqrt(worth), float64(w.least)), float64(w.mostOpen))
}

// wait is how long a submission may have queued in the server, before it came to the window.
func (w *window) wait() time.Duration {
	if w.queued {
		return queueTarget
	}
	return openWait
}

// crowded reports whether more is offered than fits. If not, a delay is not of this gateway's making.
func (w *window) crowded(now time.Time) bool {
	return now.Sub(w.full) < calmAfter || w.held > w.limit()
}

func (w *window) judge(c charge, now time.Time) verdict {
	v := w.shares.judge(c, w.limit())
	if v != fits {
		w.refuse(c.caller, now)
	}
	return v
}

func (w *window) refuse(caller Caller, now time.Time) {
	if w.full = now; w.callers[caller] > 0 {
		w.refused[caller] = true
	}
}

// passed notes that work has left the stage, after a delay.
func (w *window) passed(cost int, delay time.Duration, now time.Time) {
	w.delay.Observe(delay)
	if now.Sub(w.resumed).Abs() < openWait {
		return
	}
	w.foresee(cost, delay, now)
	w.backlog = int(w.rate * (w.before + delay).Seconds())
	s, late := &w.sample, w.base+w.allowance+w.lateBy
	if w.queued { // that much is meant
		late += queueTarget
	}
	// What left before work was late shows the demand, and only what leaves after it shows the capacity.
	if s.since.IsZero() || now.Before(s.since) || (!w.queued && delay > late && s.least <= late) {
		*s = sample{since: now, least: delay}
	}
	s.cost, s.least = s.cost+cost, min(s.least, delay)
	span := now.Sub(s.since)
	if span < sampleSpan {
		return
	}
	switch rate := float64(s.cost) / span.Seconds(); {
	case s.least > late:
		w.narrow(rate, s.least, now)
	case w.queued && !now.Add(-delay).After(w.cut): // its delay is of a longer queue than is held now
	case w.queued:
		// Work leaves in clumps, which would give each gateway another rate by chance. The delay is the same for all.
		w.rate += (float64(w.held+cost)/(w.before+w.delay.Mean()).Seconds() - w.rate) / 2
	default:
		w.rate += max((rate-w.rate)/2, (rate-w.rate)/4) // a window that follows every dip causes the next one
	}
	w.queued = w.narrowed > 0 && !w.prompt(s.least-w.allowance) && w.crowded(now)
	w.floor, *s = s.least, sample{since: now, least: delay}
}

// resume notes the end of an outage. What piled up in it is late without any overload, and gets openWait to drain.
func (w *window) resume(now time.Time) {
	w.resumed, w.sample, w.busy, w.foreseen = now, sample{}, sample{}, 0
}

// foresee bounds an open window by what the stage can do. By the time that work leaves late, a flood has queued several
// times as much. While the delay grows the stage works at its capacity, so that gives the wait of new work.
//
// It narrows nothing: the work of a gateway that has failed comes in one lump too, and should lose only its excess.
func (w *window) foresee(cost int, delay time.Duration, now time.Time) {
	own := delay - w.allowance
	b, queues := &w.busy, own > max(w.base, w.floor-w.allowance)+leastQueue || (w.heldBack && !w.prompt(own))
	if w.narrowed > 0 || !queues || now.Sub(w.starved).Abs() < delay {
		*b, w.foreseen = sample{}, 0
		return
	}
	if b.since.IsZero() || now.Before(b.since) {
		*b = sample{since: now}
	}
	b.cost += cost
	if span := now.Sub(b.since); span >= sampleSpan/2 {
		rate := max(float64(b.cost)/span.Seconds(), w.rate) // a stage that has only paused can do what it did before
		w.foreseen = max(int(rate*w.longestWait().Seconds()), w.least)
	}
}

// narrow takes a sample in which all work was late.
func (w *window) narrow(rate float64, delay time.Duration, now time.Time) {
	switch {
	case w.narrowed == 0:
		w.rate = rate
		if float64(w.held) <= w.narrowLimit() { // a few late submissions of a quiet chain are no queue
			return
		}
	case now.Add(-delay).After(w.cut):
		// This work was let in under the present limit, which turns over once in a delay. A sample can show more, since
		// the work of several gateways leaves in clumps.
		w.rate = min(rate, w.narrowed/delay.Seconds())
	default:
		return
	}
	w.narrowed = w.narrowLimit()
	w.cut, w.full = now, now
}

// adjust is called for each slot.
func (w *window) adjust(now time.Time, linesFull bool) {
	elapsed := min(max(now.Sub(w.adjusted), 0), doublesIn)
	w.adjusted = now
	if linesFull {
		w.lines.lower(w.held, now)
	} else if w.lines.cost > 0 {
		w.lines.raise(elapsed, w.openLimit(), now)
	}
	if w.held == 0 { // whatever queue there was has gone
		w.busy, w.foreseen = sample{}, 0
	}
	w.queued = w.queued && w.crowded(now)
	switch {
	case w.narrowed == 0:
	case w.queued: // it falls more slowly than work leaves, so there is always room for those who have little
		w.narrowed = max(w.narrowLimit(), w.narrowed-w.rate*elapsed.Seconds()/memberFactor)
	case w.narrowed < float64(w.openLimit()):
		w.narrowed *= math.Exp2(float64(elapsed) / float64(doublesIn))
	default:
		w.narrowed = 0
		clear(w.refused)
	}
}
