package resolve

import (
	"harborline.example/harborline/internal/resolve/idset"
	"harborline.example/harborline/internal/wire"
)

// A client numbers a signer's calls in a lane, in the order in which it sends them. A call that takes its place after a higher
// number of its lane never runs. So a gateway that reorders calls can make the earlier one abort, but never make it run late.
// Numbers may be skipped, so a call that is refused or lost holds up no other.
//
// This rule only decides which calls may run. sender_order.go keeps those in the order of the log.

var overtaken = wire.Reason{Cause: wire.Overtaken, Detail: "a call that its signer sent later reached the log first"}

// advanceLane follows an entry's place, whatever becomes of its call. It returns the reason why the call may not run, or zero.
func (c *Chain) advanceLane(e *Entry, lane idset.Lane) wire.Reason {
	if e.Leg.Lane == 0 {
		return wire.Reason{}
	}
	if advanced := c.ids.Advance(lane, e.Leg.Number, c.time, e.Header.Expiry); !advanced {
		return overtaken
	}
	return wire.Reason{}
}
