// Package admission decides how much traffic a gateway takes on. It has no clock and sends nothing.
//
// Both controllers hold work in progress to what drains within a target time. That signal answers to a refusal
// at once, whereas a measured wait does so only after the wait, which makes a controller swing. Neither acts
// before trouble has lasted longer than a leader change does, unless a window is full.
package admission

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// leastDrain, in bytes a slot, lets a chain that has been idle or dead show what it can do.
	leastDrain = 256
	// The share let in grows by at most this factor and step in a slot interval, from none to all in about 30,
	// since what was just let in is not in the log yet.
	reopenFactor, reopenStep = 1.1, 0.005
	// A chain may stand still for harmlessPause with nothing being shed. Its report then takes reportSlots.
	harmlessPause = 200 * time.Millisecond
	reportSlots   = 4
)

// Chain sets the share of one chain's traffic to shed. It sees only the log, so all gateways shed alike, and it
// counts lag in slots, so a pause of the sequencers is no lag.
type Chain struct {
	params wire.Params
	// Transit is how many slots distance adds to a report's way into the log. They are no sign of a slow chain.
	Transit wire.Slot

	work    []ordered // that no admitted report covers, oldest first
	backlog float64   // its bytes
	drain   float64   // the bytes a slot that reports cover while there is work
	moved   wire.Slot // when a report last covered work, or work appeared

	slot    wire.Slot
	flagged bool
	behind  bool
	stuck   bool
	time    wire.Time
	calm    wire.Slot // slot intervals since it last lagged more than a healthy chain does
	shed    float64
}

type ordered struct {
	slot  wire.Slot
	bytes float64
}

// NewChain returns the controller of a chain that is up to date.
func NewChain(params wire.Params) *Chain { return &Chain{params: params} }

// Ordered notes that a slot gave the chain a section.
func (c *Chain) Ordered(slot wire.Slot, bytes uint32) {
	n := len(c.work)
	if n == 0 {
		c.moved = slot
	}
	c.backlog += float64(bytes)
	// A list longer than ReportAge belongs to a flagged chain, whose exact lag no longer matters.
	if n > 0 && (c.work[n-1].slot == slot || n > int(c.params.ReportAge)) {
		c.work[n-1] = ordered{slot, c.work[n-1].bytes + float64(bytes)}
		return
	}
	c.work = append(c.work, ordered{slot, float64(bytes)})
}

// Reported notes that a slot admitted the chain's report on all its work up to covered.
func (c *Chain) Reported(slot, covered wire.Slot) {
	done, bytes := 0, 0.0
	for ; done < len(c.work) && c.work[done].slot <= covered; done++ {
		bytes += c.work[done].bytes
	}
	if done == 0 {
		return
	}
	c.work, c.backlog = slices.Delete(c.work, 0, done), c.backlog-bytes
	took, memory := float64(max(slot-c.moved, 1)), float64(c.params.ReportAge)/2
	if slot-covered <= reportSlots+c.Transit && bytes/took > c.drain {
		memory /= 8 // a chain that is up to date is limited by what we let in, so the estimate must not hold it back
	}
	c.drain += (bytes/took - c.drain) * min(took/memory, 1)
	c.moved = slot
}

// Advance ends a slot, after its calls of Ordered and Reported. Flagged is the header's lag flag.
func (c *Chain) Advance(slot wire.Slot, now wire.Time, flagged bool) {
	// Recovery goes by time, since slots are rare while all traffic is being refused.
	intervals := min(max(wire.Slot(now-c.time)/wire.Slot(c.params.SlotMicros), 1), c.params.ReportAge)
	c.slot, c.time, c.flagged = slot, now, flagged
	healthy := 2*c.params.Heartbeat + c.Transit
	// What comes before the onset has to drain at the chain's reduced speed, so the onset is as early as it can be.
	pause := wire.Slot(harmlessPause / c.params.SlotInterval())
	onset := max(min(c.params.Heartbeat+reportSlots+c.Transit+pause, c.params.ReportAge*9/20), healthy)
	if c.calm += intervals; flagged || c.Lag() > healthy {
		c.calm = 0
	}
	c.behind = flagged || c.Lag() > onset || (c.behind && c.calm < c.params.ReportAge)
	c.stuck = flagged || (len(c.work) > 0 && slot-c.moved > onset)
	switch {
	case c.stuck:
		c.shed = 1
	case c.behind:
		// The share let in falls by a factor of e for each further unit of wait. A straight line would make the
		// loop's gain grow with the overload, until it swings.
		unit := max(float64(c.params.ReportAge)*3/20, float64(c.params.Heartbeat))
		most := 1 - c.shed
		for range intervals {
			most = most*reopenFactor + reopenStep
		}
		c.shed = 1 - min(math.Exp(1-c.wait()/unit), most, 1)
	default:
		c.shed = 0
	}
}

// wait estimates how many slots the backlog will take. A chain works on between its reports, and leaving that out
// would put their rhythm into the share.
func (c *Chain) wait() float64 {
	return c.backlog/max(c.drain, leastDrain) - float64(min(c.slot-c.moved, c.params.Heartbeat)+c.Transit)
}

// Lag is the age of the oldest work that no admitted report covers.
func (c *Chain) Lag() wire.Slot {
	if len(c.work) == 0 {
		return 0
	}
	return c.slot - c.work[0].slot
}

// Spare is 1 with no lag, 0 at the most that a chain with no queue shows, and negative past that.
func (c *Chain) Spare() float64 {
	return 1 - float64(c.Lag())/float64(c.params.Heartbeat+reportSlots+c.Transit)
}

// Flagged repeats the newest header's flag.
func (c *Chain) Flagged() bool { return c.flagged }

// Behind reports whether the chain has fallen behind, and has not kept up for long since.
func (c *Chain) Behind() bool { return c.behind }

// Stuck reports whether the chain is so far behind, or has stood still for so long, that it gets nothing new.
func (c *Chain) Stuck() bool { return c.stuck }

// Shed is the share of the chain's submissions to refuse.
func (c *Chain) Shed() float64 { return c.shed }
