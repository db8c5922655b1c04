package admission

import (
	"sync/atomic"
	"time"
)

// gate is the one part of a Control that other goroutines touch. It refuses what the gateway's window surely would.
//
// That has to be quick: a refusal that waited for a turn would come late just when turns are long, and its client would
// flood on meanwhile. Each turn sets the room afresh, so a submission that passes and is then dropped leaks nothing.
type gate struct {
	intake atomic.Int64                             // the cost that may still come in before the next turn
	rooms  atomic.Pointer[map[Caller]*atomic.Int64] // likewise, for callers with much in a window that is filling
}

// MayEnter reports whether a caller's submission is worth decoding. It is safe for concurrent use.
func (c *Control) MayEnter(caller Caller, bytes int) bool {
	cost := int64(costOf(bytes))
	if rooms := c.gate.rooms.Load(); rooms != nil {
		if room := (*rooms)[caller]; room != nil && room.Add(-cost)+cost <= 0 {
			return false
		}
	}
	return c.gate.intake.Add(-cost) >= 0
}

// TurnedAway gives back the shared room of a submission that MayEnter let in, and that will wait for no turn.
func (c *Control) TurnedAway(bytes int) { c.gate.intake.Add(int64(costOf(bytes))) }

// EndTurn gives MayEnter the room for the next turn.
func (c *Control) EndTurn(now time.Time) {
	c.gate.intake.Store(MaxUnsaved)
	if rooms := c.gate.rooms.Load(); rooms != nil {
		for caller, room := range *rooms {
			if room.Load() < 0 {
				c.window.refuse(caller, now)
			}
		}
	}
	limit := c.window.limit()
	if c.window.held <= limit/2 {
		c.gate.rooms.Store(nil)
		return
	}
	rooms := map[Caller]*atomic.Int64{}
	for caller, held := range c.window.callers {
		if held >= limit/gatedDivisor {
			rooms[caller] = new(atomic.Int64)
			// The gate knows no chains. So it lets in what a flood for one chain leaves, also when the limit has fallen below that flood.
			rooms[caller].Store(int64(max(c.window.room(caller, limit), limit/len(c.window.callers)/(memberFactor+1))))
		}
	}
	c.gate.rooms.Store(&rooms)
}
