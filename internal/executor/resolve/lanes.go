package resolve

import (
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// A client numbers a signer's calls in a lane, in the order in which it sends them. A call that takes its place after a higher
// number of its lane never runs. So a gateway that reorders calls can make the earlier one abort, but never make it run late.
// Numbers may be skipped, so a call that is refused or lost holds up no other. A number that must keep out a long-lived
// call has wire.LastingBit, since only the client knows of that call.
//
// This rule only decides which calls may run. sender_order.go keeps those in the order of the log.

var overtaken = wire.Reason{Cause: wire.Overtaken, Detail: "a call that its signer sent later reached the log first"}

// advanceLane follows an entry's place, whatever becomes of its call. It returns the reason why the call may not run, or zero.
func (c *Chain) advanceLane(e *Entry, lane idset.Lane) wire.Reason {
	if e.Leg.Lane == 0 { // it leaves no mark, and its lane is wire.OwnLane
		if !c.quirks().NoOwnLanes && c.ids.HasLane(lane) {
			return overtaken
		}
		return wire.Reason{}
	}
	until, cramped := e.Header.Expiry, false
	if e.Leg.Number&wire.LastingBit != 0 {
		// An entry with a far expiry has had its room checked already.
		if cramped = !c.isFar(until) && c.lacksFarRoom(); !cramped {
			until = c.time.Add(c.cfg.Params.Lifetime() + wire.ShortLife)
		}
	}
	if advanced := c.ids.Advance(lane, e.Leg.Number&^wire.LastingBit, c.time, until); !advanced {
		return overtaken
	}
	if cramped { // if it ran, an earlier call could run after it
		return c.busy(IDBytes)
	}
	return wire.Reason{}
}
