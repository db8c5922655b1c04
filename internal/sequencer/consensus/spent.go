package consensus

import (
	"iter"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// When a view fails, the votes that were cast ahead on its block are lost, and each of their views must be nullified too. One by
// one, that would take a round of votes for each. So one vote abandons them all, and a quorum of it nullifies each.
//
// Its signer votes to finalize none of those views, which is all that Simplex asks of a vote to nullify. The run begins no later than the
// signer's current view. So if the vote is of an earlier life, and reaches past the view that finalized this life's nonce (join.go), it
// has that view in its run, and no quorum signs it. Separate votes for the views ahead would lack that property.

// abandonSpent follows a spoilt view, if any member has spent a later one on its block. A liar can make it seem so. But no view counts
// as spoilt during the pause that follows one, and the pauses grow (depth.go).
func (e *Engine) abandonSpent(failed wire.View) {
	if _, notarized := e.notarized(failed); notarized || e.view != failed+1 {
		return
	}
	b := e.runAfter(failed)
	lost := func(hash sig.Hash) bool { return !e.passesOver(hash, failed) }
	for r := range e.run(b) {
		if (r.backs() && lost(r.backed)) || slices.ContainsFunc(r.polls[wire.Notarize].votes, func(v heardVote) bool { return lost(v.Ballot.Block) }) {
			e.abandon(b)
			return
		}
	}
}

// followAbandon joins those who have abandoned a run, once too few are left to finalize its views. The silent are not among those, so in
// a bare quorum one member is followed. Otherwise the whole run would be notarized, view by view, before any slot became final.
func (e *Engine) followAbandon(b wire.Ballot) {
	r := e.rounds[b.View]
	if r == nil || r.polls[wire.Abandon].decision != nil {
		return
	}
	var out wire.MemberSet
	for _, v := range r.polls[wire.Abandon].votes {
		if v.Ballot == b {
			out.Add(v.Endorsement.Index)
		}
	}
	if out.Count() == 0 {
		return
	}
	for member := range uint8(e.committee.Size()) {
		if e.pace.leaders.silent(member, e.view, e.cfg.Now()) {
			out.Add(member)
		}
	}
	if out.Count() > e.committee.Absent {
		e.abandon(b)
	}
}

// runAfter is the ballot that abandons the views which may be spent on a failed one's block.
func (e *Engine) runAfter(failed wire.View) wire.Ballot {
	return wire.Ballot{Kind: wire.Abandon, From: failed + 1, View: failed + e.pace.depth()}
}

// resendAbandon repeats this key's vote for a run that has the current view. It is kept with the run's last.
func (e *Engine) resendAbandon() {
	for view := e.view + 1; view < e.view+e.pace.depth(); view++ {
		if r := e.rounds[view]; r != nil && !r.polls[wire.Abandon].released.IsZero() {
			e.cfg.Send(r.polls[wire.Abandon].own, e.committee.Nodes...)
		}
	}
}

func (e *Engine) abandon(b wire.Ballot) {
	if e.Final().Registry().Rules().Since6() && e.signsIn(b.View) && e.mayCast(b) {
		e.metrics.nullified.WithLabelValues("spent").Inc()
		e.cast(b)
	}
}

// run yields the rounds that a ballot abandons, as far as they are past the last slot.
func (e *Engine) run(b wire.Ballot) iter.Seq[*round] {
	return func(yield func(*round) bool) {
		for view := max(b.From, e.Final().View+1); view <= b.View && yield(e.round(view)); {
			view++
		}
	}
}

// passesOver reports whether a block is known to have no ancestor in a view.
func (e *Engine) passesOver(hash sig.Hash, view wire.View) bool {
	for hash != e.Final().Hash {
		c := e.blocks[hash]
		if c == nil || c.block.Header.View <= view {
			return c != nil && c.block.Header.View < view
		}
		hash = c.block.Header.Parent
	}
	return true
}
