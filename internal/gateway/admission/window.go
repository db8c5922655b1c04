package admission

import (
	"math"
	"time"
)

// window limits the work in one stage to what the stage has lately shown that it gets done within a short queue.
//
// Each piece of work that leaves is a measurement: the stage did all that has left since this one's mark, in the time
// since then. That is the least that the stage can do, and its capacity once it is saturated. The limit follows from the best
// recent measurement, so it grows tenfold in a round trip while work is prompt, and does not swing when work is late.
type window struct {
	windowParams
	// own is the stage's delay without a queue. Work also counts for the time before, until it reaches the stage.
	own, before time.Duration
	// excused is a further delay that is the network's doing, and so shows no queue.
	excused      time.Duration
	lastGap, gap time.Duration // between two slots: the last, and the longest of late

	held int
	// passed is the part of held that the stage has gone past without an answer, so it is in front of nobody.
	passed  int
	entered int // since the last slot
	left    int // so far
	// pace is the cost a second that has left in about the last span. A span's rate shows a hiccup for as long as any work that met it is there.
	pace      float64
	leftSince int // the last slot

	spans     [keptSpans + 1]span // newest first, beginning with the open one
	opened    time.Time           // when the open one had its first work, or else when it began
	adjusted  time.Time           // when adjust last ran
	refused   time.Time           // when work last found no room to wait
	saturated bool
	patience  time.Duration
	lines     ceiling // only the gateway's window has one

	limit int // of held
	// perSlot limits entered. A slot's work leaves all at once, so with too much of it a chain seems to stand still, and is
	// then idle. It does not grow with the time before the stage.
	perSlot int
	room    int // the cost that may wait in front of new work
}

// span sums up the work that has left a stage in some time.
type span struct {
	rate  float64       // the best measurement, in cost a second
	least time.Duration // of the delays of work that had enough in front of it to be in a queue; zero if none had
}

// mark is how far a stage had come when some work reached it.
type mark struct {
	left int
	age  time.Duration // for which the stage had been working since then. Work leaves in clumps
	// fed is the time over which the work in front had come. Late answers come close together, so a stage counts as no quicker
	// than it was fed.
	fed time.Duration
}

func newWindow(params windowParams) window {
	w := window{windowParams: params, patience: firstPatience}
	w.setLimits()
	return w
}

// admits reports whether a party that would then hold so much may enter. It may fill what the others leave free, and may
// always have an equal share, also when the limit has fallen below what the others hold.
func (w *window) admits(holds, parties int) bool {
	return (w.held < w.limit && w.entered < w.perSlot) || (parties > 1 && holds <= w.limit/parties)
}

// hasRoom reports whether work may wait behind so much. While a flood is refused, others have half a window more than it has.
func (w *window) hasRoom(ahead int, floods bool) bool {
	switch {
	case !w.saturated && w.lines.cost == 0:
		return ahead <= w.room || ahead < w.lump-w.held
	case !floods && w.patience == leastPatience:
		return ahead <= w.room+w.limit/2
	}
	return ahead <= w.room
}

func (w *window) enter(cost int) { w.held, w.entered = w.held+cost, w.entered+cost }

// pass takes work that the stage has done. Work leaves once a slot, so a shorter delay than that says nothing.
func (w *window) pass(cost int, from mark, delay, interval time.Duration, now time.Time) {
	w.held, w.left, w.leftSince = w.held-cost, w.left+cost, w.leftSince+cost
	s, done := &w.spans[0], w.left-from.left
	if delay = max(delay, interval, time.Millisecond); done >= w.telling && (s.least == 0 || delay < s.least) {
		s.least = delay
	}
	if s.rate == 0 {
		w.opened = now
	}
	s.rate = max(s.rate, float64(done)/max(from.age+delay, from.fed).Seconds())
}

func (w *window) refusing(now time.Time) bool { return now.Sub(w.refused).Abs() < calmAfter }

// adjust is called for each slot. Nothing is forgotten while work is held up, since that may be the log's doing.
func (w *window) adjust(now time.Time, linesFull bool) {
	elapsed := min(max(now.Sub(w.adjusted), 0), calmAfter)
	w.adjusted, w.entered = now, 0
	w.pace, w.leftSince = (w.pace*spanLasts.Seconds()+float64(w.leftSince))/(spanLasts+elapsed).Seconds(), 0
	w.lastGap, w.gap = elapsed, max(elapsed, w.gap-elapsed)
	if now.Sub(w.opened).Abs() >= spanLasts && (w.spans[0].rate > 0 || w.held == 0) {
		copy(w.spans[1:], w.spans[:])
		w.spans[0], w.opened = span{}, now
		queues := w.spans[1].least > w.own+w.excused+leastQueue && w.held >= w.least/2
		w.saturated = queues || (w.saturated && w.refusing(now) && w.spans[1].rate > 0)
	}
	switch {
	case !w.saturated:
		w.patience = firstPatience
	case w.refusing(now):
		w.patience = leastPatience
	default:
		w.patience = min(max(w.patience+elapsed/patienceDivisor, firstPatience+w.spans[1].least/patienceDivisor), mostPatience)
	}
	if linesFull {
		w.lines.lower(w.held, now)
	} else if w.lines.cost > 0 {
		w.lines.raise(elapsed, w.first, now)
	}
	w.setLimits()
}

// best returns the highest rate of the open span and so many before it, and the least delay of the latter.
func (w *window) best(spans int) (rate float64, quickest time.Duration) {
	rate, quickest = w.spans[0].rate, math.MaxInt64
	for _, s := range w.spans[1 : 1+spans] {
		rate, quickest = max(rate, s.rate), min(quickest, s.least)
	}
	return rate, quickest
}

// worth is the limit at which work takes so long.
func worth(rate float64, takes time.Duration) int {
	cost := rate * takes.Seconds()
	return min(int(cost+slackRoots*math.Sqrt(cost)), mostLimit)
}

func (w *window) setLimits() {
	way := w.before + w.own + w.excused
	// All that is held queues in the stage once the network is quick again. So only a part of the network's delay earns room.
	network := min(w.before+w.excused, w.own+mostInNetwork+2*w.lastGap)
	aim := network + w.own + min(w.patience-leastWaiting, mostInStage)
	rate, quickest := w.best(keptSpans)
	if w.saturated {
		// The limit falls with the capacity at once. The room does not, since a hiccup must get nothing refused.
		capacity, _ := w.best(1)
		if earlier := max(w.spans[2].rate, w.spans[3].rate); w.paced && w.patience == leastPatience && earlier > 0 {
			capacity = min(capacity, 2*earlier) // a flood would fill at once what one lucky span opens
		}
		w.limit = max(worth(capacity, aim), w.least)
		if w.perSlot = w.limit; w.paced {
			w.perSlot = max(worth(capacity, w.own+w.gap), 1)
		}
		rate = min(rate, float64(w.limit)/(w.before+quickest).Seconds()) // the limit turns over once in a delay
		if w.paced && w.patience > firstPatience {                       // a hiccup lowers that rate long after it is over
			rate = max(rate, w.pace)
		}
		w.room = max(int(rate*(way+w.patience).Seconds())-w.limit, int(rate*leastWaiting.Seconds()))
	} else {
		w.limit = max(worth(rate, aim), w.first) + w.passed
		if w.perSlot = max(w.limit/2, w.first); w.paced {
			w.perSlot = max(worth(rate, (w.own+mostInStage)/2+w.gap), w.first)
		}
		w.room = max(int(rate*(way+stalledAfter).Seconds())-w.limit, w.least)
	}
	if bound := w.lines.bound(w.limit); bound < w.limit {
		w.limit, w.room = bound, bound
	}
}
