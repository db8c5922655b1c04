package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A vote from each to each costs messages by the square of the committee's size. So in a large one the votes for a block go only to its
// leader, who sends everyone the decision. That changes who carries a vote, and not what counts: every member checks the quorum's
// signatures. A vote whose decision has not come within a timeout goes to all, so a leader that dies or lies here costs no more than
// one that proposes nothing. Under load it costs less, since the next block's decisions cover its own.
//
// Members then know of each other only what leaders have heard. One whose votes keep coming after both decisions seems silent, and is
// passed over (leaders.go). So the prompt ones lead.

// gathers reports whether votes go to the leader. Far apart, two more hops would cost more than the messages. Programs that lack
// version 6 of the rules would not pass them on.
func (e *Engine) gathers() bool {
	return e.committee.Large() && e.pace.mode != far && e.Final().Registry().Rules().Since6()
}

// gatherer returns the leader that has proposed a ballot's block, if the votes for that go to it.
func (e *Engine) gatherer(b wire.Ballot) (leader wire.NodeID, ok bool) {
	r := e.rounds[b.View]
	if !e.gathers() || r == nil || r.proposed == nil || r.proposed.hash != b.Block {
		return leader, false
	}
	return e.committee.Nodes[r.leader], true
}

// sendVote sends this key's vote of a poll, which is on disk.
func (e *Engine) sendVote(p *poll) {
	if leader, ok := e.gatherer(p.own.Ballot); ok && !e.round(p.own.Ballot.View).ungathered {
		e.cfg.Send(p.own, leader)
		if !slices.Contains(e.entrusted, p) {
			e.entrusted = append(e.entrusted, p)
		}
	} else {
		e.cfg.Send(p.own, e.Audience()...)
	}
}

// spreadOverdue sends to all the votes that a leader has made nothing of, unless the log has gone on without them.
func (e *Engine) spreadOverdue(now time.Time) {
	e.entrusted = slices.DeleteFunc(e.entrusted, func(p *poll) bool {
		b := p.own.Ballot
		if p.decision != nil || b.View <= e.floor || (b.Kind == wire.Notarize && b.View < e.view) {
			return true
		}
		r := e.round(b.View)
		if r.polls[wire.Nullify].own == nil && !e.reached(now, p.released.Add(e.Timeout())) {
			return false
		}
		r.ungathered = true
		e.metrics.spread.Inc()
		e.cfg.Send(p.own, e.Audience()...)
		return true
	})
}

// announce passes on a new decision, if this node gathers its votes.
func (e *Engine) announce(d *wire.Decision) {
	if leader, ok := e.gatherer(d.Ballot); !ok || leader != e.cfg.Self {
		return
	}
	m, r := &wire.Gathered{Decision: *d}, e.round(d.Ballot.View)
	for _, kind := range []wire.VoteKind{wire.Notarize, wire.Finalize} {
		for _, v := range r.polls[kind].votes {
			m.Heard.Add(v.Endorsement.Index)
		}
	}
	e.cfg.Send(m, e.Audience()...)
}

// onGathered gives each member one try in a poll, since the check is dear. A liar that names an absent member as heard costs that
// member's view, until it is penalized.
func (e *Engine) onGathered(from wire.NodeID, m *wire.Gathered) {
	b := m.Ballot
	if e.tooFar(from, b.View) || !e.isNews(&m.Decision) || b.View.Epoch() != e.epoch() || !e.inEra() {
		return
	}
	if !e.round(b.View).polls[b.Kind].gatherers.Add(from.Index) || e.committee.Verify(b.Digest(e.cfg.Network), m.Votes) != nil {
		return
	}
	for member := range m.Heard.All() {
		if int(member) < e.committee.Size() {
			e.pace.heard(member, b)
		}
	}
	e.decide(&m.Decision)
}
