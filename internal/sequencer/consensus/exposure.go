package consensus

import "harborline.example/harborline/internal/protocol/wire"

// A leader that shows a few members another block still gets its own notarized. The few fall behind and fail when they lead, so
// the rest would blame them. But they hold the leader's vote for the one block, and the notarization has its vote for the other.
// They pass both on, and whoever has checked the pair passes that member over (tenure.go). No liar can make such a pair of an
// honest member's votes.

// expose passes on the votes of those who have signed a notarization, and have sent this node a vote for another block.
func (e *Engine) expose(d *wire.Decision) {
	for _, heard := range e.round(d.Ballot.View).polls[wire.Notarize].votes {
		if heard.Ballot == d.Ballot {
			continue
		}
		for _, endorsement := range d.Votes {
			if proof := (&wire.DoubleVote{First: *heard.Vote, Second: wire.Vote{Ballot: d.Ballot, Endorsement: endorsement}}); e.convict(proof) {
				e.cfg.Send(proof, e.committee.Nodes...)
			}
		}
	}
}

// convict takes a proof, and reports whether it holds and is news.
func (e *Engine) convict(proof *wire.DoubleVote) bool {
	a, b := proof.First, proof.Second
	member, view := a.Endorsement.Index, a.Ballot.View
	if a.Ballot.Block == b.Ballot.Block || member != b.Endorsement.Index || int(member) >= e.committee.Size() ||
		!e.votesIn(view) || e.pace.tenure.exposed(member, e.cfg.Now()) {
		return false
	}
	for _, v := range []wire.Vote{a, b} {
		if v.Ballot.Kind != wire.Notarize || v.Ballot.View != view ||
			!e.committee.Key(member).Verify(v.Ballot.Digest(e.cfg.Network), v.Endorsement.Signature) {
			return false
		}
	}
	e.cfg.Log.Warn("a sequencer has voted for two blocks in one view: it lies, runs twice or had an old disk", "seat", member, "view", view)
	e.pace.tenure.depose(e.cfg.Now(), member)
	e.pace.tenure.members[member].exposedUntil = e.cfg.Now().Add(forgiveAfter)
	return true
}
