package consensus

import (
	"time"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

// verdict is how far the check of a proposal's signatures has come.
type verdict uint8

const (
	unchecked verdict = iota
	checking
	accepted
	rejected
)

func (e *Engine) onProposal(from wire.NodeID, p *wire.Proposal) {
	view := p.Block.Header.View
	if !e.mayLead(from.Index, view) || view <= e.Final().View || e.tooFar(from, view) {
		return
	}
	if o := e.round(view).offerOf(from.Index); o.proposal == nil {
		o.proposal, o.proposed, o.proposedAt = p, e.hold(&p.Block), e.cfg.Now()
	}
}

func (e *Engine) runView(now time.Time) {
	parent := e.parent()
	if parent == nil {
		e.fetch.lacking = true
	}
	if r := e.attend(e.view, parent, now); e.join.signing && e.votesIn(e.view) && !r.concluded() {
		e.watch(r, now)
	}
	e.runAhead(now)
}

// attend proposes or votes in a view, if the time has come. parent is what its block is likely to build on, or nil.
func (e *Engine) attend(view wire.View, parent *candidate, now time.Time) *round {
	r := e.round(view)
	if parent != nil && r.polls[wire.Notarize].own == nil {
		r.expect(e.leaderAfter(parent, view))
	}
	if r.proposal == nil || r.due.IsZero() {
		r.due = e.entered
		if parent != nil {
			e.pace(view, r, parent, now)
		}
	}
	if r.proposal != nil && e.join.signing && e.votesIn(view) && r.polls[wire.Notarize].own == nil {
		e.consider(view, r, now)
	}
	return r
}

func (e *Engine) propose(view wire.View, r *round, parent *candidate, at wire.Time) {
	proposal, entry, state := e.build(view, parent, at)
	e.cfg.Send(proposal, e.committee.Nodes...)
	e.tellClock(&proposal.Block)
	c := &candidate{block: &proposal.Block, hash: state.Hash, seen: e.cfg.Now(), entry: entry, state: state}
	if entry == nil {
		c.hash = c.block.Header.Hash()
	}
	e.blocks[c.hash] = c
	r.proposal, r.proposed, r.proposedAt, r.verdict = proposal, c, c.seen, accepted
	e.host.Turned()
}

func (e *Engine) build(view wire.View, parent *candidate, at wire.Time) (*wire.Proposal, *ledger.Entry, *ledger.State) {
	if handedOver(parent.state, view) {
		return &wire.Proposal{Block: *filler(parent, view)}, nil, parent.state
	}
	var nonces []wire.Nonce
	for i, value := range e.nonces {
		if value != 0 {
			nonces = append(nonces, wire.Nonce{Sequencer: uint8(i), Value: value})
		}
	}
	return e.pool.Build(parent.state, view, at, nonces, e.succession(view+1))
}

// consider takes a view's proposal as far towards a vote as it can go.
func (e *Engine) consider(view wire.View, r *round, now time.Time) {
	o, c := r.offer, r.proposed
	switch {
	case c == nil || c.invalid:
		r.verdict = rejected
	case view > e.view && c.block.Header.Parent != e.round(view - 1).polls[wire.Notarize].own.Ballot.Block:
		// Its turn comes with its view.
	case (view == e.view && !e.extendsLog(c.block.Header.Parent)) || e.resolve(c.hash) == nil:
		e.fetch.lacking, e.again = true, e.again || c.invalid
	case c.entry != nil && c.state.Outdated(): // a filler has no entry, and may have to finalize an old hand-over
		r.verdict = rejected
	case r.verdict == unchecked:
		r.verdict = checking
		e.host.Check(r.proposal, c.state, func(valid bool) {
			o.verdict, e.again = rejected, true
			if valid {
				o.verdict = accepted
			}
		})
	case r.verdict != accepted:
	case c.state.Time > wire.TimeOf(now.Add(ClockMargin+maxTimeout)):
		r.verdict = rejected
	case e.timely(view, r, now):
		e.cast(wire.Ballot{Kind: wire.Notarize, View: view, Block: c.hash})
	}
}

// watch votes to nullify the current view once it is not worth waiting for.
func (e *Engine) watch(r *round, now time.Time) {
	timeout, notarize := e.Timeout(), &r.polls[wire.Notarize]
	reason := ""
	switch {
	case r.verdict == rejected:
		reason, r.blamed = "invalid", true
	case r.proposal == nil && e.skips(r.leader, now):
		reason = "skipped"
	case e.orphaned(r):
		reason = "orphaned"
	case len(r.polls[wire.Nullify].votes) > e.committee.Faults():
		// Too few are left to finalize the view.
		reason, r.blamed = "followed", now.Sub(r.due) > timeout/2
	case r.proposal == nil:
		if e.reached(now, r.due.Add(timeout)) {
			reason, r.blamed = "timeout", true
		}
	case r.verdict == checking || (notarize.own != nil && notarize.released.IsZero()):
		// A busy processor or disk is no fault of the leader's, and would hold up the vote to nullify just as long.
	case e.reached(now, latest(r.proposedAt, notarize.grew, e.entered).Add(2*timeout+min(e.leaders.voting, 2*timeout))):
		// While votes trickle in, or if they were slow last time, the voters are slow and the leader is not.
		reason, r.blamed = "timeout", true
	}
	if reason == "" {
		return
	}
	if r.blamed {
		// A view in which votes may be spent fails under any leader and any timeout.
		if e.view > e.spentUntil {
			e.leaders.timedOut(r.leader, now)
		}
		e.stopAbstaining()
	}
	e.metrics.nullified.WithLabelValues(reason).Inc()
	e.fetch.resentAt = now
	e.cast(wire.Ballot{Kind: wire.Nullify, View: e.view})
}

// judgeNotarized learns from a view that was notarized how long views take, and how its leader did.
func (e *Engine) judgeNotarized(view wire.View) {
	r, now := e.round(view), e.cfg.Now()
	if r.proposal == nil || r.due.IsZero() {
		return
	}
	late := max(r.proposedAt.Sub(r.due), 0)
	e.leaders.voting = now.Sub(latest(r.proposedAt, e.entered))
	e.leaders.measured(e.leaders.voting + late)
	e.adaptInterval()
	if r.polls[wire.Nullify].decision == nil {
		e.leaders.led(r.leader, late, now)
	}
	if e.judgeClock(r, now); e.Wide() {
		late = now.Sub(latest(e.entered, e.urgentSince)) - r.pause
		if e.wary() {
			late -= e.leaders.reach
		}
		e.terms.led(r.leader, late, e.leaders.reach, now)
	}
}
