package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A leader that lasts must not keep a certified batch or a proven report out of the log. So a voter that has held one for half of
// the OmissionLimit sends it to the leader, and after the whole it backs only blocks that order it, or that pass the lead on in turn. After
// at most f views in turn an honest member leads. An honest leader that has no room for something passes the lead on by itself.
//
// So what all honest sequencers hold is ordered within the OmissionLimit and f + 1 views, unless its chain's quota is used up.

// Nobody times the rest that a block may hold: nonces, changes, packs and lists of signers. For those the lead passes in turn for
// f + 1 blocks in every roundSlots. That costs as many hops about once a minute, which under one bundle in a hundred meets.
const roundSlots = 4096

func (e *Engine) goesRound(slot wire.Slot) bool {
	return slot%roundSlots >= roundSlots-wire.Slot(e.committee.Absent+1)
}

// omissionTimeouts leave half of the limit for the way to the leader, its check and the way back.
const omissionTimeouts = 4

// OmissionLimit is how long this node lets a named leader leave out what it could order. It does not grow while views fail.
func (e *Engine) OmissionLimit() time.Duration {
	return omissionTimeouts * e.pace.leaders.leastTimeout()
}

// refuses reports whether a block's choice of the next leader keeps this node from backing it.
func (e *Engine) refuses(c *candidate) bool {
	seat, named := c.block.Body.Next.Named()
	if !named || c.entry == nil {
		return false
	}
	return e.goesRound(c.state.Slot) || !e.pace.accepts(c.block.Header.View, seat) || e.pool.Omits(e.resolve(c.block.Header.Parent).state, c.entry, c.state, e.OmissionLimit())
}

// succession is for this node's block in a view.
func (e *Engine) succession(view wire.View, parent *candidate) wire.Succession {
	if next := e.pace.successor(view); next != e.pace.leaders.of(view+1) && parent.state.Registry().Rules().Since6() &&
		!e.goesRound(parent.state.Slot+1) {
		return wire.To(next)
	}
	return wire.InTurn
}
