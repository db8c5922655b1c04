package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// longestGap is how far a block may be dated past its parent on the word of the sequencers' clocks alone.
const longestGap = time.Hour

// gap guards the log against sequencers whose machines have all booted with clocks that are far ahead. A slot's time never
// falls, so one such slot would leave the log's time wrong for eight times the error.
//
// A block that is dated over longestGap past its parent therefore gets a vote only if it is at most that far past the clocks
// of a quorum of some storage group, or past a time that this node's operator has confirmed. After a real outage storage
// agrees at once, and nothing could be saved without it anyway.
type gap struct {
	after   wire.Time                  // the parent's time, or zero for the first slot. What was heard for another parent does not count
	clocks  [wire.MaxMembers]wire.Time // by storage seat, from its last answer
	askedAt time.Time
	warnAt  time.Time
}

// warnOfGapEvery is the time between two warnings about one gap.
const warnOfGapEvery = time.Minute

// gapOf returns the times of a resolved block's parent, and of the block.
func (e *Engine) gapOf(c *candidate) (parent, at wire.Time) {
	before := e.blocks[c.block.Header.Parent]
	if before == nil || before.state == nil {
		before = e.final
	}
	return before.state.Time, c.state.Time
}

// gapConfirmed reports whether a block's time may follow its parent's.
func (e *Engine) gapConfirmed(c *candidate) bool {
	parent, at := e.gapOf(c)
	if at <= max(parent, e.cfg.ConfirmedTime).Add(longestGap) {
		return true
	}
	if e.gap.after != parent {
		return false
	}
	return slices.ContainsFunc(e.cfg.Network.GroupsInUse(), func(number uint8) bool {
		group := e.cfg.Network.Group(number)
		return countSeats(group, func(seat uint8) bool { return e.gap.clocks[seat] >= at.Add(-longestGap) }) >= group.Quorum
	})
}

// askAboutGap asks storage for its clocks, again and again while a vote waits for them.
func (e *Engine) askAboutGap(c *candidate, now time.Time) {
	parent, at := e.gapOf(c)
	g := &e.gap
	if g.after != parent || g.warnAt.IsZero() {
		*g = gap{after: parent, warnAt: now.Add(maxTimeout)}
	}
	if e.reached(now, g.askedAt.Add(askClocksEvery)) {
		g.askedAt = now
		e.cfg.Send(&wire.AskHead{}, e.cfg.Network.Storage().Nodes...)
	}
	if !now.Before(g.warnAt) {
		g.warnAt = now.Add(warnOfGapEvery)
		e.cfg.Log.Warn("the next slot would be dated over an hour after the last, and too few storage nodes' clocks agree; "+
			"put the clocks right, start the storage nodes, or set confirmed_time in node.toml",
			"last", parent.Std(), "next", at.Std())
	}
}

func (g *gap) hear(from wire.NodeID, m *wire.Head) {
	if from.Role == wire.RoleStorage {
		g.clocks[from.Index] = m.Clock
	}
}
