package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/protocol/wire"
)

// A sequencer backs a block as soon as it finds it fit, and tells nobody. It votes once for a train of such blocks: for the
// last, and only when it holds a certificate for each batch of them all, and a quorum for each report. The finalization of that block covers the others.
//
// Both rules leave the argument of ahead.go as it is. A vote spends its own view and every earlier one, since the key backs
// nothing new at or below the highest view that it has voted in. So whoever has voted for a block votes for no rival of the
// ancestors that it backed, just as if it had voted for each. That follows from the one vote alone, and so also holds after
// a restart, and when a peer brings the vote back to a node that has lost its disk. What is only backed may be forgotten.
//
// Each honest member of a notarization's quorum holds the proofs of the blocks that it backed, and saw the parent of
// the first of them notarized. So every batch and report is proven before its order is final.

// proofState is how far this node is from the proofs of a block that it backs.
type proofState uint8

const (
	awaited proofState = iota
	overdue            // and the other sequencers have been told
	proven
)

// back settles on a view's block, if this key is free to vote there.
func (e *Engine) back(view wire.View, r *round) {
	c := r.proposed
	if e.backed != c.hash {
		e.timeStep(e.metrics.steps.checked, c)
		noteStep(steps.Backed, c)
		if parent := e.resolve(c.block.Header.Parent); c.entry != nil && r.leader != e.cfg.Self.Index {
			e.pace.follow(c, parent, r.proposal)
		}
		e.backed = c.hash
		e.host.Backing()
		e.host.Turned()
	}
	if e.signsIn(view) && view > max(e.voted, e.join.abstains) {
		r.backed, e.again = c.hash, true
	}
}

// vote casts the votes to notarize that are due.
func (e *Engine) vote(now time.Time) {
	var last wire.View // that is proven
	for view := e.view; e.rounds[view] != nil && e.rounds[view].backs(); view++ {
		r := e.rounds[view]
		if view <= e.voted {
			// A train whose last block gets no quorum must not take the others with it.
			if r.polls[wire.Notarize].own == nil && (r.hasVoters() || (view == e.view && e.reached(now, e.votedAt.Add(e.Timeout())))) {
				e.notarize(view)
			}
			continue
		}
		c := e.blocks[r.backed]
		if c == nil || c != r.proposed || (view == e.view && !e.extendsLog(c.block.Header.Parent)) || !e.proves(r, c, now) {
			break
		}
		if last = view; !c.train.More || r.hasVoters() || e.pace.leavesTrain(c, now) {
			e.notarize(view)
		}
	}
	if last > e.voted && e.reached(now, e.pace.endsTrain(e.blocks[e.rounds[last].backed])) {
		e.notarize(last)
	}
}

func (e *Engine) notarize(view wire.View) {
	r := e.round(view)
	e.cast(wire.Ballot{Kind: wire.Notarize, View: view, Block: r.backed})
	e.again = e.again || r.polls[wire.Notarize].own != nil
}

// hasVoters reports whether a peer has voted for the block that this node backs, and so has given up waiting for the next.
func (r *round) hasVoters() bool {
	return slices.ContainsFunc(r.polls[wire.Notarize].votes, func(v heardVote) bool { return v.Ballot.Block == r.backed })
}

// proves reports whether this node has had a certificate for each batch and a quorum for each report of a block that it backs.
func (e *Engine) proves(r *round, c *candidate, now time.Time) bool {
	if r.proof == proven {
		return true
	}
	lacking, patience := e.pool.Unproven(r.proposal, c.state), e.pace.proofTime()
	if r.proofBy.IsZero() {
		r.proofBy = r.proposedAt.Add(patience)
	} else if now.Sub(r.proofBy) > patience/4 { // this node has stood still, and the certificate may lie unread
		r.proofBy = now.Add(patience / 4)
	}
	if len(lacking) == 0 {
		r.proof = proven
	} else if r.proof == awaited && e.reached(now, r.proofBy) {
		r.proof = overdue
		for _, from := range lacking {
			e.metrics.unproven.Inc()
			r.reckless = r.reckless || e.pace.doubts.knownAt(from, r.proposedAt.Add(-patience))
			e.pace.doubts.miss(from, now)
			e.cfg.Send(&wire.Unproven{Hinter: from}, e.committee.Nodes...)
		}
	}
	return r.proof == proven
}

// noteTrain credits the leaders of the blocks that a notarization covers without votes of their own.
func (e *Engine) noteTrain(b wire.Ballot) {
	for c := e.blocks[b.Block]; c != nil; {
		if c = e.blocks[c.block.Header.Parent]; c == nil || c.block.Header.View < e.view {
			return
		}
		if r := e.round(c.block.Header.View); r.proposed == c && r.polls[wire.Notarize].own == nil {
			e.pace.led(r, e.cfg.Now())
		}
	}
}
