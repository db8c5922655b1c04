package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// chain is one chain's window, and its progress as the log shows it. Lag counts slots, so a pause of the sequencers is
// no lag.
type chain struct {
	id       wire.ChainID
	window   window
	legs     int // in the window
	quota    quota
	flows    map[Caller]*flow
	lastFlow *flow // the one that was last asked for
	backlog  backlog
	bundles  []*Waiter // in its queue, oldest first

	unrun      []unrun   // oldest first
	began      time.Time // when the chain could begin with the oldest
	unfollowed wire.Slot // the newest slot with work whose outcome may not come

	work   []wire.Slot // that gave it sections which no admitted report covers, ascending
	ran    wire.Slot   // reports cover all up to here
	moved  wire.Slot   // when a report last covered work, an outcome came, or work appeared
	worked wire.Slot   // the same, but not when work appeared
	lag    wire.Slot
	stood  time.Time // when it was last stuck
	// answered says that work has left since the last slot. A slow chain's reports are far apart, and it is not stuck.
	answered bool

	awake              bool // it is in Control.awake
	news               bool // the registry has changed since the last slot
	flagged, suspended bool
	stuck              bool    // it is flagged, or has stood still for too long
	drains             bool    // it is flagged, but is working its backlog off. Only bundles abort for a flag, so it takes transactions
	lagged             bool    // since it became saturated
	slowed             bool    // its pace and its limit fell by a third, and it still holds too much
	usual              float64 // its rate when it was last not shed
	staked             int     // the legs that it held when it began to shed, and those that have gone ahead since
	untilFlagged       int     // what it would do before the log flags it, at its rate when it was last not shed

	admitted, refused int // legs since counted
	counted           time.Time
	shed              float64 // the fraction refused before that

	errFull, errLagging, errStuck, errSuspended, errQuota *refusal.Error
}

// unrun is some of a flow's legs in one slot, which count until the chain has run that.
type unrun struct {
	flow       *flow
	cost, legs int
	mark       mark
	slot       wire.Slot
	saved      time.Time
}

func newChain(id wire.ChainID, name string) *chain {
	full := refusal.New(refusal.Overloaded, "the chain has all the work that it can take")
	lagging := refusal.New(refusal.ChainLagging, "the chain is behind, so its traffic is being shed").On(name)
	return &chain{
		id: id, window: newWindow(chainWindow), flows: map[Caller]*flow{},
		errFull: full.On(name).After(retryAfter), errQuota: errQuota.On(name),
		errLagging: lagging.After(retryAfter), errStuck: lagging.After(2 * retryAfter),
		errSuspended: refusal.New(refusal.ChainSuspended, "the admins of the network have suspended the chain").On(name),
	}
}

// lagBounds say when a chain is late.
type lagBounds struct {
	healthy wire.Slot     // the most lag of a chain without a queue
	still   wire.Slot     // the longest that a chain with work may go without progress
	queue   wire.Slot     // how much longer a flooded one may, since one slot can have all that its window holds
	flag    time.Duration // after which the log flags a chain that stands still
}

func lagBoundsOf(params wire.Params, roundTrip time.Duration) lagBounds {
	transit := min(wire.Slot(2*roundTrip/params.SlotInterval()), params.ReportAge/4)
	healthy := params.Heartbeat + reportSlots + transit
	// Whatever is let in before the stop waits for the chain's return, so the stop comes well before the flag.
	still := min(healthy+wire.Slot(harmlessPause/params.SlotInterval()), params.ReportAge*9/20)
	flag := time.Duration(params.ReportAge) * params.SlotInterval()
	return lagBounds{healthy, max(still, 2*params.Heartbeat+transit), wire.Slot(mostInStage / params.SlotInterval()), flag}
}

// idle reports whether further slots would change nothing in it.
func (c *chain) idle() bool {
	return len(c.flows)+len(c.work)+len(c.unrun)+c.admitted+c.refused == 0 && c.shed == 0 && c.lag == 0 &&
		!c.news && !c.stuck && !c.lagged && !c.window.saturated && c.window.spans == [len(c.window.spans)]span{}
}

// ordered notes that a slot gave the chain a section.
func (c *chain) ordered(slot wire.Slot, params wire.Params) {
	switch n := len(c.work); {
	case n == 0:
		c.moved = slot
	case c.work[n-1] == slot || n > int(params.ReportAge): // a flagged chain's exact lag no longer matters
		c.work = c.work[:n-1]
	}
	c.work = append(c.work, slot)
}

// reported notes that a slot admitted the chain's report on all its work up to covered.
func (c *chain) reported(slot, covered wire.Slot) {
	c.ran = max(c.ran, covered)
	if done, _ := slices.BinarySearch(c.work, covered+1); done > 0 {
		c.work, c.moved, c.worked = slices.Delete(c.work, 0, done), slot, slot
	}
}

// admits counts the first limit in legs, or large submissions would start one at a time.
func (c *chain) admits(f *flow, claim Claim) bool {
	if c.drains { // a window that has yet to learn its limit would add to the backlog
		return c.legs < c.window.least || (c.window.saturated && c.window.admits(f.flying+claim.cost(), len(c.flows)))
	}
	return !c.stuck && (c.window.admits(f.flying+claim.cost(), len(c.flows)) || (!c.window.saturated && c.legs < c.window.first))
}

// saved takes a leg of the newest slot.
func (c *chain) saved(f *flow, cost int, slot wire.Slot, now time.Time) {
	if len(c.unrun) == 0 {
		c.began = now
	}
	if n := len(c.unrun); n == 0 || c.unrun[n-1].slot != slot || c.unrun[n-1].flow != f {
		from := mark{left: c.window.left, age: max(now.Sub(c.began), 0)}
		if n > 0 {
			from.fed = now.Sub(c.unrun[0].saved)
		}
		c.unrun = append(c.unrun, unrun{flow: f, mark: from, slot: slot, saved: now})
	}
	last := &c.unrun[len(c.unrun)-1]
	last.cost, last.legs = last.cost+cost, last.legs+1
}

// sheds reports whether a wait for the chain may be long: it stands still, has slowed, or is flooded.
func (c *chain) sheds(now time.Time) bool {
	return c.stuck || c.slowed || (c.lagged && c.window.refusing(now))
}

// hastens reports whether what holds up work for other chains goes into the log, past the window of a chain that has slowed or lately stood still. It would
// otherwise be refused, and could not be sent again, since its senders' later calls pass it. So a short stop costs only time.
// All that is staked waits for the deadline if the chain stays away, so that is no more than a short stop's work.
func (c *chain) hastens() bool {
	now := c.window.adjusted
	return (c.slowed || now.Sub(c.stood) < calmAfter) && !c.flagged && !c.window.refusing(now) && c.staked < c.shortStopWork()
}

// slotHasRoom spreads what goes ahead over several slots. All that one slot has is answered at once, so with seconds of work in it
// the chain would seem to stand still again.
func (c *chain) slotHasRoom() bool {
	w := &c.window
	return w.entered < max(worth(c.usual, w.own+w.gap), w.first)
}

// shortStopWork is what the chain has lately done in the time after which the log flags it, or what an unknown chain gets.
func (c *chain) shortStopWork() int { return max(c.untilFlagged, c.window.first) }

// refusal is that of a caller whose wait would be too long.
func (c *chain) refusal() *refusal.Error {
	if c.lagged {
		return c.errLagging
	}
	return c.errFull
}

// advance ends a slot, after its calls of ordered and reported.
func (c *chain) advance(slot wire.Slot, now time.Time, flagged bool, bounds lagBounds) {
	c.lag = 0
	if len(c.work) > 0 {
		c.lag = slot - c.work[0]
	}
	if c.answered {
		c.moved, c.worked = slot, slot
	}
	c.flagged, c.answered, c.news = flagged, false, false
	if c.window.saturated && c.window.refusing(now) {
		bounds.still += bounds.queue
	}
	if c.stuck = flagged || (len(c.work) > 0 && slot-c.moved > bounds.still); c.stuck {
		c.stood = now
	}
	c.drains = flagged && c.worked != 0 && slot-c.worked <= bounds.still
	c.lagged = c.lag > bounds.healthy || (c.lagged && c.window.saturated)
	c.window.passed = 0
	for i := 0; i < len(c.unrun) && c.unrun[i].slot <= c.ran; i++ { // transactions that wait for a key
		c.window.passed += c.unrun[i].cost
	}
	w := &c.window
	w.adjust(now, false)
	// What goes ahead past the window keeps it overfull, so only the pace can show that a hiccup is over.
	c.slowed = c.lagged && 3*w.pace < 2*c.usual && (2*w.held > 3*w.limit || (c.slowed && w.held > w.limit))
	if !c.sheds(now) {
		c.usual, _ = w.best(keptSpans)
		c.staked, c.untilFlagged = c.legs, worth(c.usual, bounds.flag+w.before+w.own)
	}
	if now.Sub(c.counted).Abs() >= 2*spanLasts {
		c.shed = float64(c.refused) / float64(c.admitted+c.refused+1)
		c.admitted, c.refused = 0, 0
		c.counted = now
	}
}
