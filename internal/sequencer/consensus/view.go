package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// checkState is how far the check of a proposal's signatures has come.
type checkState uint8

const (
	unchecked checkState = iota
	checking
	accepted
	rejected
	refused // the block is valid, but this node objects to the leader that it names
)

func (e *Engine) onProposal(from wire.NodeID, p *wire.Proposal) {
	view := p.Block.Header.View
	if view <= e.Final().View || e.tooFar(from, view) {
		return
	}
	o := e.round(view).offerOf(from.Index)
	if bytes := codec.Weigh(p); o.proposal == nil && e.offeredBytes(from.Index, view)+bytes <= maxOfferedBytes {
		o.proposal, o.proposed, o.proposedAt, o.bytes = p, e.hold(&p.Block), e.cfg.Now(), bytes
	}
}

// maxOfferedBytes bounds the memory of one peer's proposals. It is twice what the fullest block takes with its signatures. A block that
// is refused for it is fetched if the others decide on it.
const maxOfferedBytes = 64 << 20

// offeredBytes is what counts against a member's proposal for a view. Ended views do not count against open ones: they are forgotten
// only once a later block is final, which may take just this proposal.
func (e *Engine) offeredBytes(member uint8, view wire.View) (bytes int) {
	for other, r := range e.rounds {
		if o := r.offers[member]; o != nil && (other >= e.view || view < e.view) {
			bytes += o.bytes
		}
	}
	return bytes
}

func (e *Engine) runView(now time.Time) {
	parent := e.parent()
	if parent == nil {
		e.fetch.lacking = true
	}
	if e.Halted() {
		return
	}
	r := e.attend(e.view, parent, now)
	e.vote(now)
	if e.view <= e.join.forgot {
		e.nullifyForgotten(r, now)
	} else if e.join.signing && e.votesIn(e.view) && !r.concluded() && !e.farBehind() {
		e.watch(r, now)
	}
	e.runAhead(now)
}

// attend proposes or votes in a view, if the time has come. parent is what its block is likely to build on, or nil.
func (e *Engine) attend(view wire.View, parent *candidate, now time.Time) *round {
	r := e.round(view)
	if parent != nil && !r.backs() {
		r.expect(e.pace.leaderAfter(parent, view))
	}
	if r.proposal == nil || r.due.IsZero() {
		r.due = e.pace.entered
		if parent != nil {
			e.schedule(view, r, parent, now)
		}
	}
	if r.proposal != nil && e.join.signing && e.votesIn(view) && !r.backs() {
		e.consider(view, r, now)
	}
	return r
}

// schedule notes when a view's block is due, and proposes it then if that falls to this node.
func (e *Engine) schedule(view wire.View, r *round, parent *candidate, now time.Time) {
	if view == e.view { // a later view's parent may have no vote but this node's, whose clock may be the wrong one
		e.pace.clock.accepted(parent.state.Time)
	}
	owed := handedOver(parent.state, e.view) || slices.Max(e.nonces) != 0
	leads := r.leader == e.cfg.Self.Index && r.proposal == nil && !r.backs() && e.votesIn(view) &&
		e.lostLogIsStale(now) // or its block would be stale when it is final
	at, proposes := e.pace.schedule(r, parent, owed, leads, now)
	if r.keepsPace = e.pace.keepsPace(view, r, parent); proposes {
		e.propose(view, r, parent, at)
	}
}

func (e *Engine) propose(view wire.View, r *round, parent *candidate, at wire.Time) {
	began := e.cfg.Now()
	proposal, entry, state := e.build(view, parent, at)
	c := &candidate{block: &proposal.Block, hash: state.Hash, entry: entry, state: state}
	if entry != nil {
		e.pace.plan(c, parent, proposal)
	}
	e.pace.tellClock(&proposal.Block) // first, since the reading would age behind a large proposal
	e.cfg.Send(proposal, e.Audience()...)
	c.seen = e.cfg.Now()
	e.metrics.steps.built.Observe(c.seen.Sub(began).Seconds())
	if noteProposed(c); entry == nil {
		c.hash = c.block.Header.Hash()
	}
	e.blocks[c.hash] = c
	r.proposal, r.proposed, r.proposedAt, r.check = proposal, c, c.seen, accepted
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
	e.pool.HoldBatches(e.round(view).verdicts)
	defer e.pool.HoldBatches(false)
	next := e.succession(view, parent)
	proposal, entry, state := e.pool.Build(parent.state, view, at, nonces, next)
	if next != wire.InTurn && e.pool.Omits(parent.state, entry, state, e.OmissionLimit()/2) {
		return e.pool.Build(parent.state, view, at, nonces, wire.InTurn)
	}
	return proposal, entry, state
}

// consider takes a view's proposal as far towards a vote as it can go.
func (e *Engine) consider(view wire.View, r *round, now time.Time) {
	o, c := r.offer, r.proposed
	switch {
	case c == nil || c.invalid:
		r.check = rejected
	case view > e.view && c.block.Header.Parent != e.round(view-1).backed:
		// Its turn comes with its view.
	case (view == e.view && !e.extendsLog(c.block.Header.Parent)) || e.resolve(c.hash) == nil:
		e.fetch.lacking, e.again = true, e.again || c.invalid
	case c.entry != nil && c.state.Outdated(): // a filler has no entry, and may have to finalize an old hand-over
		r.check = rejected
	case r.check == unchecked && e.refuses(c):
		r.check, e.again = refused, true
	case r.check == unchecked:
		r.check = checking
		e.host.Check(r.proposal, c.state, func(valid bool) {
			o.check, e.again = rejected, true
			if valid {
				o.check = accepted
			}
		})
	case r.check != accepted:
	case c.state.Time > e.pace.clock.time(now.Add(ClockMargin+maxTimeout)):
		r.check, e.witnesses.disagree = rejected, true
	case !e.pace.timely(view, r, now):
		e.witnesses.disagree = true
	case !e.gapConfirmed(c):
		e.askAboutGap(c, now)
	default:
		e.back(view, r)
	}
}

// watch votes to nullify the current view once it is not worth waiting for.
func (e *Engine) watch(r *round, now time.Time) {
	reason, blamed := e.pace.givesUp(r, e.orphaned(r), now)
	if reason == "" {
		return
	}
	if blamed {
		e.stopAbstaining()
	}
	e.metrics.nullified.WithLabelValues(reason).Inc()
	e.fetch.resentAt = now
	e.cast(wire.Ballot{Kind: wire.Nullify, View: e.view})
	if e.pace.passOver(r, now) {
		e.host.SteppingIn()
	}
}

func (e *Engine) onHeldBack(m *wire.HeldBack) {
	if r := e.rounds[m.View]; r != nil && r.leader == e.cfg.Self.Index {
		r.heldBack, e.witnesses.disagree = true, true
	}
}
