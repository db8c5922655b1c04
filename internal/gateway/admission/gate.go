package admission

import (
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/wire"
)

// gate is the one part of a Control that other goroutines touch. It refuses what the gateway's window surely would.
//
// That has to be quick: a refusal that waited for a turn would come late just when turns are long, and its client would
// flood on meanwhile. Each turn sets the room afresh, so a submission that passes and is then dropped leaks nothing.
type gate struct {
	intake atomic.Int64                         // the cost that may still come in before the next turn
	rooms  atomic.Pointer[map[Caller]*gateRoom] // for callers with much in a window that is filling
}

// gateRoom is the cost that one caller may still hand in before the next turn.
type gateRoom struct {
	shared   atomic.Int64   // by all chains
	reserves []atomic.Int64 // by wire.ChainID, for when that is used up
}

// take asks for the legs only if the shared room is used up.
func (r *gateRoom) take(cost int64, legs func() []wire.LegRef) bool {
	if r.shared.Add(-cost)+cost > 0 {
		return true
	}
	named := legs()
	for _, leg := range named {
		if int(leg.Chain) >= len(r.reserves) || r.reserves[leg.Chain].Load() < cost {
			return false
		}
	}
	for _, leg := range named {
		r.reserves[leg.Chain].Add(-cost)
	}
	return len(named) > 0
}

// MayEnter reports whether a caller's submission is worth decoding. It calls legs, which should read only the header, if
// the answer depends on the chains. It is safe for concurrent use.
func (c *Control) MayEnter(caller Caller, bytes int, legs func() []wire.LegRef) bool {
	cost := int64(costOf(bytes))
	if rooms := c.gate.rooms.Load(); rooms != nil {
		if room := (*rooms)[caller]; room != nil && !room.take(cost, legs) {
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
			if room.shared.Load() < 0 {
				c.window.refuse(caller, now)
			}
		}
	}
	limit := c.window.limit()
	if c.window.held <= limit/2 {
		c.gate.rooms.Store(nil)
		return
	}
	rooms := map[Caller]*gateRoom{}
	for caller, held := range c.window.callers {
		if held >= limit/gatedDivisor {
			rooms[caller] = c.gateRoomOf(caller, limit)
		}
	}
	c.gate.rooms.Store(&rooms)
}

func (c *Control) gateRoomOf(caller Caller, limit int) *gateRoom {
	room := &gateRoom{reserves: make([]atomic.Int64, len(c.chains))}
	// It has what a flood for one chain leaves, also when the limit has fallen below that flood.
	room.shared.Store(int64(max(c.window.room(caller, limit), limit/len(c.window.callers)/(memberFactor+1))))
	for chain := 1; chain < len(c.chains); chain++ {
		room.reserves[chain].Store(int64(c.reserve(caller, wire.ChainID(chain))))
	}
	return room
}
