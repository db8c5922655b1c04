package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A view takes a round trip. Where that is more than a slot interval, whatever waits for the next block would wait
// for up to a round trip, and a bundle does so three times. Terms, and votes cast ahead, keep slots an interval apart.
//
// A sequencer votes for a block as soon as it has voted for its parent in the view before, without waiting for that
// to be notarized. If the block is notarized, each honest member of its quorum either saw the parent notarized or
// voted for it. Any other quorum shares such a member, so no rival of the parent is notarized, and by the same
// step no rival of any ancestor that was reached this way. That is all that Simplex needs of a notarized parent.
//
// A vote cast ahead is lost if its parent is never notarized. A liar who shows its block to just too few can so spoil
// a depth of the honest leaders' views, up to its own next one. It is then no longer given the lead (terms.go). But
// progress must not hang on blaming the right member. So nobody votes ahead for a while after a spoilt view, and if
// that goes on happening, for long enough that every term comes round under plain Simplex.

const (
	// maxDepth covers a round trip of 150 ms at the default interval. It must stay below viewsAhead.
	maxDepth = 10
	// A report ages by about twice the depth on its way into a block, and then may meet three terms of liars.
	depthsPerReportAge = 8
	measureEvery       = 250 * time.Millisecond
)

// Wide reports whether the sequencers are further apart than their slots.
func (e *Engine) Wide() bool { return e.leaders.reach > e.cfg.Network.Params.SlotInterval() }

func (e *Engine) measure() {
	if now := e.cfg.Now(); now.Sub(e.measuredAt).Abs() >= measureEvery {
		if reach := e.cfg.Reach(e.committee); reach > 0 {
			e.measuredAt, e.leaders.reach = now, reach
			e.metrics.reach.Set(reach.Seconds())
		}
	}
}

// depth is how many views past the current one this node votes in.
func (e *Engine) depth() wire.View {
	if !e.Wide() {
		return 0
	}
	return e.term()
}

// noteNullified blames a view's leader, unless votes may have been lost before it began.
func (e *Engine) noteNullified(view wire.View) {
	r, now := e.round(view), e.cfg.Now()
	if !e.Wide() || view <= e.spentUntil {
		return
	}
	// Votes are lost only if a block had a voter besides its leader, or if the leader was itself misled.
	lost := slices.ContainsFunc(r.polls[wire.Notarize].votes, func(v heardVote) bool {
		return v.Endorsement.Index != r.leader
	})
	if r.leader != e.terms.leader && e.misbuilt(view) { // the leader before may have shown it that parent
		e.terms.incident(now, e.terms.leader)
		e.terms.blame[r.leader] += fullBlame / 3 // enough to rank it behind the blameless, in case it is the liar
		lost = true
	} else {
		e.terms.incident(now, r.leader)
	}
	if lost && !e.wary() {
		e.spoilt(view)
	}
}

// misbuilt reports whether a view's proposal has another parent than the block notarized just before.
func (e *Engine) misbuilt(view wire.View) bool {
	parent, notarized := e.notarized(view - 1)
	p := e.round(view).proposal
	return notarized && p != nil && p.Block.Header.Parent != parent
}

// spoilt stops votes ahead. The pause doubles once more views have been spoilt than there can be liars, until all terms
// have come round without one.
func (e *Engine) spoilt(view wire.View) {
	cycle := wire.View(e.committee.Size()) * e.term()
	if view > e.waryUntil+cycle {
		e.spoils = 0
	}
	pause := e.depth()
	if e.spoils++; e.spoils > e.committee.Faults()+1 {
		pause = min(2*e.waryFor, cycle)
	}
	e.spentUntil, e.waryUntil, e.waryFor = view+e.depth(), view+pause, pause
}

// wary reports whether this node casts no votes ahead.
func (e *Engine) wary() bool { return e.view <= e.waryUntil }

// runAhead attends to each view that follows a block which this node has voted for, and still believes in.
func (e *Engine) runAhead(now time.Time) {
	for view := e.view; view < e.view+e.depth() && !e.wary(); view++ {
		r := e.round(view)
		vote := r.polls[wire.Notarize].own
		if vote == nil || r.polls[wire.Nullify].own != nil {
			return
		}
		parent := e.resolve(vote.Ballot.Block)
		if parent == nil {
			return
		}
		e.attend(view+1, parent, now)
	}
}

// orphaned reports whether this node voted ahead in the current view, on a parent that has since been nullified.
func (e *Engine) orphaned(r *round) bool {
	vote := r.polls[wire.Notarize].own
	if vote == nil || e.decided(e.view-1, wire.Nullify) == nil {
		return false
	}
	c := e.blocks[vote.Ballot.Block] // nil if the vote came back from a peer
	return c == nil || !e.extendsLog(c.block.Header.Parent)
}
