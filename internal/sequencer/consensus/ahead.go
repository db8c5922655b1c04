package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A view takes two rounds of votes, and a bundle needs three blocks. So neither leaders nor voters wait for a view to end.
//
// A sequencer votes for a block as soon as it has voted for its parent in the view before, without waiting for that
// to be notarized. If the block is notarized, each honest member of its quorum either saw the parent notarized or
// voted for it. Any other quorum shares such a member, so no rival of the parent is notarized, and by the same
// step no rival of any ancestor that was reached this way. That is all that Simplex needs of a notarized parent.

// runAhead attends to each view that follows a block which this node backs, and still believes in.
func (e *Engine) runAhead(now time.Time) {
	for view := e.view; view < e.pace.lastAhead(); view++ {
		r := e.round(view)
		if !r.backs() || r.polls[wire.Nullify].own != nil {
			return
		}
		parent := e.resolve(r.backed)
		if parent == nil || (view == e.view && !e.extendsLog(parent.block.Header.Parent)) {
			return
		}
		e.attend(view+1, parent, now)
	}
}

// orphaned reports whether this node voted ahead in the current view, on a parent that has since been nullified. If the
// parent has lost to a rival, the others may still notarize a block, unless it falls to this node to propose that, or they wait for a
// vote that this node has kept back and can no longer cast.
func (e *Engine) orphaned(r *round) bool {
	if !r.backs() {
		return false
	}
	c := e.blocks[r.backed] // nil if the vote came back from a peer
	if e.decided(e.view-1, wire.Nullify) == nil {
		parent := e.parent()
		return c != nil && parent != nil && !e.extendsLog(c.block.Header.Parent) &&
			(r.polls[wire.Notarize].own == nil || e.pace.leaderAfter(parent, e.view) == e.cfg.Self.Index)
	}
	return c == nil || !e.extendsLog(c.block.Header.Parent)
}

// misbuilt reports whether a view's proposal has another parent than the block notarized just before.
func (e *Engine) misbuilt(view wire.View) bool {
	parent, notarized := e.notarized(view - 1)
	p := e.round(view).proposal
	return notarized && p != nil && p.Block.Header.Parent != parent
}
