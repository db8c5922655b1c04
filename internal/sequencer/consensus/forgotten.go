package consensus

import (
	"strings"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A node that has lost its disk may have cast votes that no peer has seen, and that a liar holds or the network still carries. If it cannot
// wait for its nonce, it therefore signs freely only past the last view in which an earlier life can have voted.
//
// Such a life was at most one view past a decision. Some voter of that decision is honest and has its disk, and was at most maxDepth views
// before it. All peers have answered, so this node has come as far as that voter. No vote is cast more than maxDepth views ahead.
//
// Up to there the node casts just one kind of vote, since the others may need it to get on: to nullify, once every peer has done so or has
// forgotten the view too. That contradicts a forgotten vote to finalize, but such a vote can never count, since no honest member with a
// disk will join it. Both steps hold while liars and lost disks together are fewer than a quorum.

// forgottenPast is how far past the view of its peers an earlier life of a key can have voted.
const forgottenPast = 2*maxDepth + 1

// forgotten returns the last view in which this key may have votes that the node does not know of, or zero. Until the node falls back,
// that is only as far as it has heard.
func (e *Engine) forgotten() wire.View {
	switch {
	case e.knowsItsVotes():
		return 0
	case e.join.forgot == 0:
		return e.view + forgottenPast
	}
	return e.join.forgot
}

// knowsItsVotes reports whether the journal has every vote of this key that can still count.
func (e *Engine) knowsItsVotes() bool { return e.join.trusted && e.Final().View >= e.join.forgot }

// passesForgotten is called once all peers have answered a node that has lost its disk. It reports whether the forgotten views are over.
func (e *Engine) passesForgotten() bool {
	if e.join.forgot == 0 {
		e.join.forgot = e.view + forgottenPast
	}
	return e.view > e.join.forgot
}

// nullifyForgotten follows the others through the forgotten views.
func (e *Engine) nullifyForgotten(r *round, now time.Time) {
	if r.concluded() {
		return
	}
	if b := (wire.Ballot{Kind: wire.Nullify, View: e.view}); e.signs(b) {
		e.metrics.nullified.WithLabelValues("forgotten").Inc()
		e.cast(b)
	} else if names := e.mayFinalize(e.view); len(names) > 0 && e.reached(now, e.pace.entered.Add(maxTimeout)) {
		e.explainWait(now, "this node has lost its disk, so the log waits for a vote of "+strings.Join(names, ", ")+": mend those"+orRecover)
	}
}

// mayFinalize names the peers that have neither voted to nullify a view, nor forgotten it.
func (e *Engine) mayFinalize(view wire.View) (names []string) {
	nullify := &e.round(view).polls[wire.Nullify]
	for _, id := range e.committee.Nodes {
		if id != e.cfg.Self && e.pace.leaders.members[id.Index].forgot < view && !nullify.has(id.Index) {
			names = append(names, e.cfg.Network.Name(id))
		}
	}
	return names
}

// forgottenByTooMany reports whether those who may vote for a block in the current view are short of a quorum.
func (p *pacemaker) forgottenByTooMany() bool {
	count := 0
	for i := range p.leaders.members {
		if p.leaders.members[i].forgot >= p.view {
			count++
		}
	}
	return count > p.committee.Absent
}
