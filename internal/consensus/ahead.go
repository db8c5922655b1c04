package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A view takes a round trip. Where that is more than a slot interval, whatever waits for the next block would wait
// for up to a round trip, and a bundle does so three times. Two things then keep slots an interval apart.
//
// A sequencer votes for a block as soon as it has voted for its parent in the view before, without waiting for that
// to be notarized. If the block is notarized, each honest member of its quorum either saw the parent notarized or
// voted for it. Any other quorum shares such a member, so no rival of the parent is notarized, and by the same
// step no rival of any ancestor that was reached this way. That is all that Simplex needs of a notarized parent.
//
// And a block may pass the lead to the holder of the next view's term, so that for a run of views no proposal has to
// travel before the next is made. Only speed depends on who leads. A nullified view returns to leaders in turn, so a
// dead holder costs one view; and terms go round, so liars cannot keep the lead.
//
// A vote cast ahead is lost if its parent is never notarized. A liar who shows its block to just too few can so spend
// the honest leaders' views, up to its own next one. Hence nobody votes ahead while more views have lately been
// nullified than crashes explain, and for long enough that every term comes round under plain Simplex.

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
			e.leaders.terms = time.Duration(e.committee.Size()) * time.Duration(e.depth()) * reach
			e.metrics.reach.Set(reach.Seconds())
		}
	}
}

// term is how many views a term has.
func (e *Engine) term() wire.View {
	return min(max(wire.View(e.cfg.Network.Params.ReportAge/depthsPerReportAge), 1), maxDepth)
}

// depth is how many views past the current one this node votes in.
func (e *Engine) depth() wire.View {
	if !e.Wide() {
		return 0
	}
	return e.term()
}

func (e *Engine) successor(view wire.View, by wire.Succession) uint8 {
	switch by {
	case wire.ToHolder:
		return e.leaders.of(view / e.term())
	case wire.ToDeputy: // across the committee, since neighbours tend to fail together
		return e.leaders.of(view/e.term() + wire.View(e.committee.Size()/2))
	default:
		return e.leaders.of(view)
	}
}

func (e *Engine) mayLead(member uint8, view wire.View) bool {
	return member == e.leaders.of(view) ||
		member == e.successor(view, wire.ToHolder) || member == e.successor(view, wire.ToDeputy)
}

func (e *Engine) leaderAfter(parent *candidate, view wire.View) uint8 {
	if parent.block == nil || parent.block.Header.View+1 != view {
		return e.leaders.of(view)
	}
	return e.successor(view, parent.block.Body.Next)
}

// succession chooses who leads a view that follows this node's block.
func (e *Engine) succession(view wire.View) wire.Succession {
	if e.Wide() {
		for _, by := range []wire.Succession{wire.ToHolder, wire.ToDeputy} {
			if !e.skips(e.successor(view, by), e.cfg.Now()) {
				return by
			}
		}
	}
	return wire.InTurn
}

// noteNullified keeps the newest f+2 nullified views. A dead holder and the dead leaders after it cost f+1.
func (e *Engine) noteNullified(view wire.View) {
	if !e.wary() {
		e.spentUntil = max(e.spentUntil, view+e.depth())
	}
	at, _ := slices.BinarySearch(e.nullified, view)
	e.nullified = slices.Insert(e.nullified, at, view)
	e.nullified = e.nullified[max(len(e.nullified)-e.committee.Faults()-2, 0):]
}

func (e *Engine) wary() bool {
	return len(e.nullified) > e.committee.Faults()+1 && e.view <= e.nullified[0]+wire.View(e.committee.Size())*e.term()
}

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
