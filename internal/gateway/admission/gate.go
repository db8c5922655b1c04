package admission

import (
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// gate is the one part of a Control that other goroutines touch. It refuses what surely would find no room to wait for the
// gateway's window.
//
// That has to be quick: a refusal that waited for a turn would come late just when turns are long, and its client would
// flood on meanwhile. Each turn sets the room afresh, so a submission that passes and is then dropped leaks nothing.
type gate struct {
	intake atomic.Int64 // the cost that may still come in before the next turn
	rooms  atomic.Pointer[map[Caller]map[wire.ChainID]*gateRoom]
	floods map[*flow]*gateRoom // the same rooms, for the turns
}

// gateRoom is the cost that a flow which has lately been refused may still hand in before the next turn.
type gateRoom struct {
	left atomic.Int64
	no   *refusal.Error
}

// watch takes a flow that the gateway's window had no room for.
func (g *gate) watch(f *flow, now time.Time) {
	if g.floods[f] == nil && f.floods(now) {
		g.floods[f] = &gateRoom{no: f.chain.errFull}
		g.publish()
	}
}

func (g *gate) publish() {
	rooms := map[Caller]map[wire.ChainID]*gateRoom{}
	for f, room := range g.floods {
		if rooms[f.caller] == nil {
			rooms[f.caller] = map[wire.ChainID]*gateRoom{}
		}
		rooms[f.caller][f.chain.id] = room
	}
	g.rooms.Store(&rooms)
}

// MayEnter returns the refusal of a submission that is not worth decoding, or nil. It calls legs, which should read only the
// header, if the answer depends on the chains. It is safe for concurrent use.
func (c *Control) MayEnter(caller Caller, bytes int, legs func() []wire.LegRef) *refusal.Error {
	cost := leastCost(bytes)
	if rooms := (*c.gate.rooms.Load())[caller]; rooms != nil {
		for _, leg := range legs() {
			if room := rooms[leg.Chain]; room != nil && room.left.Add(-cost)+cost <= 0 {
				return room.no
			}
		}
	}
	if c.gate.intake.Add(-cost) < 0 {
		return ErrOverloaded
	}
	return nil
}

func leastCost(bytes int) int64 { return int64(1 + bytes/costBytes) }

// TurnedAway gives back the shared room of a submission that MayEnter let in, and that will wait for no turn.
func (c *Control) TurnedAway(bytes int) { c.gate.intake.Add(leastCost(bytes)) }

// EndTurn gives MayEnter the room for the next turn.
func (c *Control) EndTurn(now time.Time) {
	g := &c.gate
	g.intake.Store(MaxUnsaved)
	watched := len(g.floods)
	for f, room := range g.floods {
		if room.left.Load() < 0 {
			f.refused, c.window.refused = now, now
		}
		if f.waiting == 0 || !f.floods(now) {
			delete(g.floods, f)
		}
		room.left.Store(int64(max(c.window.room-c.backlog.ahead(f.ahead(0, 1)), f.credit/2)))
	}
	if len(g.floods) < watched {
		g.publish()
	}
}
