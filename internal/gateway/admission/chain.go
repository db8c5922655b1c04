package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// chain is one chain's window, and its progress as the log shows it. Lag counts slots, so a pause of the sequencers is
// no lag.
type chain struct {
	window       window
	unsavedBytes int
	unrun        []unrun
	ramps        map[uint64]*ramp // by sender
	bursts       map[Caller]*burst
	trial        trial

	work  []wire.Slot // that gave it sections which no admitted report covers, ascending
	ran   wire.Slot   // reports cover all up to here
	moved wire.Slot   // when a report last covered work, an outcome came, or work appeared
	lag   wire.Slot
	// answered says that work has left since the last slot. A slow chain's reports are far apart, and it is not stuck.
	answered bool

	flagged, suspended bool
	stuck              bool // it is flagged, or has stood still for too long
	lagged             bool // since its window narrowed

	admitted, refused int // legs since counted
	counted           time.Time
	shed              float64 // the fraction refused before that

	errFull, errLagging, errStuck, errSuspended, errQuota *refusal.Error
}

// unrun is a leg that counts until a report covers its slot.
type unrun struct {
	claim Claim
	slot  wire.Slot
	saved time.Time
}

func newChain(name string) *chain {
	full := refusal.New(refusal.Overloaded, "the chain has all the work that it can take")
	lagging := refusal.New(refusal.ChainLagging, "the chain is behind, so its traffic is being shed").On(name)
	return &chain{
		window: newWindow(chainWindow), ramps: map[uint64]*ramp{}, bursts: map[Caller]*burst{},
		trial:   trial{first: firstBurst},
		errFull: full.On(name).After(retryAfter), errQuota: errQuota.On(name),
		errLagging: lagging.After(retryAfter), errStuck: lagging.After(2 * retryAfter),
		errSuspended: refusal.New(refusal.ChainSuspended, "the admins of the network have suspended the chain").On(name),
	}
}

// lagBounds are in slots.
type lagBounds struct {
	healthy wire.Slot // the most lag of a chain without a queue
	still   wire.Slot // the longest that a chain with work may go without progress
}

func lagBoundsOf(params wire.Params, roundTrip time.Duration) lagBounds {
	transit := min(wire.Slot(2*roundTrip/params.SlotInterval()), params.ReportAge/4)
	healthy := params.Heartbeat + reportSlots + transit
	// Whatever is let in before the stop waits for the chain's return, so the stop comes well before the flag.
	still := min(healthy+wire.Slot(harmlessPause/params.SlotInterval()), params.ReportAge*9/20)
	return lagBounds{healthy, max(still, 2*params.Heartbeat+transit)}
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
func (c *chain) reported(slot, covered wire.Slot, now time.Time) {
	c.ran = max(c.ran, covered)
	c.trial.reported(covered)
	if done, _ := slices.BinarySearch(c.work, covered+1); done > 0 {
		c.work, c.moved = slices.Delete(c.work, 0, done), slot
	}
	waiting := c.unrun[:0]
	for _, leg := range c.unrun {
		if leg.slot <= covered {
			c.finish(leg.claim, leg.saved, now)
		} else {
			waiting = append(waiting, leg)
		}
	}
	c.unrun = waiting
}

func (c *chain) finish(claim Claim, saved, now time.Time) {
	charge := claim.atChain()
	c.answered = true
	c.window.remove(charge)
	c.window.passed(charge.cost, now.Sub(saved), now)
	c.trial.finished(&c.window, now.Sub(saved))
	if r := c.ramps[claim.sender]; r != nil {
		r.finished(now.Sub(saved), now)
	}
}

// refuseCaller counts and returns the refusal of a caller who has its share.
func (c *chain) refuseCaller() *refusal.Error {
	if c.refused++; c.lagged {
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
		c.moved = slot
	}
	c.flagged, c.answered, c.window.heldBack = flagged, false, len(c.bursts) > 0
	c.stuck = flagged || (len(c.work) > 0 && slot-c.moved > bounds.still)
	c.lagged = c.lag > bounds.healthy || (c.lagged && c.window.narrowed > 0)
	if c.stuck { // its window empties only because it gets nothing
		c.window.full = now
	} else {
		c.window.adjust(now, false)
	}
	if now.Sub(c.counted).Abs() >= sampleSpan {
		c.shed = float64(c.refused) / float64(c.admitted+c.refused+1)
		c.admitted, c.refused = 0, 0
		c.counted = now
	}
}
