package consensus

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/protocol/wire"
)

const recordVersion = 1

// Record is one entry of the journal. It holds a vote together with the blocks and decisions that justify it.
type Record struct {
	// Trusted is false from when the disk is found empty or old until the node signs again. Joined marks that moment.
	Trusted, Joined bool
	Floor           wire.View
	// View is at or past every view that the record speaks of. Once that is final and stored, the record may go.
	View      wire.View
	Blocks    []wire.Block
	Decisions []wire.Decision
	Votes     []wire.Vote
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	c.Version(recordVersion)
	c.Bool(&r.Trusted)
	c.Bool(&r.Joined)
	codec.Uint(c, &r.Floor)
	codec.Uint(c, &r.View)
	codec.List(c, &r.Blocks, wire.MaxList)
	codec.List(c, &r.Decisions, wire.MaxList)
	codec.List(c, &r.Votes, wire.MaxList)
}

// round is what is known of one view.
type round struct {
	leader     uint8            // as far as the likely parent tells
	*offer                      // the leader's
	offers     map[uint8]*offer // by member
	due        time.Time        // when the proposal was expected
	keepsPace  time.Time        // until when its proposal counts as no slower than a lasting leader's should be
	pause      time.Duration    // that its block was to leave after its parent
	backed     sig.Hash         // the block that this node has voted for, or means to; zero until then
	proof      proofState       // of that block's batches
	proofBy    time.Time        // when that is overdue
	batched    time.Time        // since when its block could have had a batch, or zero
	verdicts   bool             // this node, as its leader, is to leave batches out
	reckless   bool             // its leader has taken the hint of a gateway that all doubt
	heldBack   bool             // a vote had to wait for the block's time
	prompted   wire.MemberSet   // those who have left the view, and were asked how it ended
	ungathered bool             // this node has waited in vain for its leader to gather the votes
	abandoned  bool             // by this key, with a run of views
	polls      [wire.Abandon + 1]poll
}

// offer is a member's first proposal in a view. It is empty until that comes.
type offer struct {
	proposal   *wire.Proposal
	proposed   *candidate // its block
	proposedAt time.Time
	bytes      int // that a peer's proposal holds on to
	check      checkState
}

func (r *round) offerOf(member uint8) *offer {
	if r.offers[member] == nil {
		r.offers[member] = new(offer)
	}
	return r.offers[member]
}

func (r *round) expect(leader uint8) { r.leader, r.offer = leader, r.offerOf(leader) }

// poll is the votes of one kind in one view.
type poll struct {
	own       *wire.Vote
	released  time.Time // when own was on disk; zero until then
	votes     []heardVote
	grew      time.Time // when the last of them came
	decision  *wire.Decision
	gatherers wire.MemberSet // those who have sent one
}

// heardVote is a member's first vote in a poll. Its signature is checked only if it would complete a quorum.
type heardVote struct {
	*wire.Vote
	checked, forged bool
}

func (e *Engine) round(view wire.View) *round {
	r := e.rounds[view]
	if r == nil {
		r = &round{offers: map[uint8]*offer{}}
		r.expect(e.pace.leaders.of(view))
		e.rounds[view] = r
	}
	return r
}

func (e *Engine) decided(view wire.View, kind wire.VoteKind) *wire.Decision {
	if r := e.rounds[view]; r != nil {
		return r.polls[kind].decision
	}
	return nil
}

// backs reports whether this node has settled on a block.
func (r *round) backs() bool { return r.backed != sig.Hash{} }

// concluded reports whether this key has voted to nullify or to finalize the view.
func (r *round) concluded() bool {
	return r.polls[wire.Nullify].own != nil || r.polls[wire.Finalize].own != nil
}

func (p *poll) has(member uint8) bool {
	return slices.ContainsFunc(p.votes, func(v heardVote) bool { return v.Endorsement.Index == member })
}

// split reports whether the votes heard here differ so much that no ballot can get a quorum of them.
func (p *poll) split(c *wire.Committee) bool {
	counts, most := map[sig.Hash]int{}, 0
	for _, v := range p.votes {
		counts[v.Ballot.Block]++
		most = max(most, counts[v.Ballot.Block])
	}
	return most+c.Size()-len(p.votes) < c.Quorum
}

// isOpen reports whether a vote of this key is of use in a view.
func (e *Engine) isOpen(view wire.View) bool {
	return e.votesIn(view) && view > e.floor && !e.farBehind() && !e.Halted()
}

// signsIn reports whether this key may sign any kind of vote in a view.
func (e *Engine) signsIn(view wire.View) bool {
	return e.join.signing && view > e.join.forgot && e.isOpen(view)
}

// signs is signsIn for one ballot, which may be the one kind that a forgotten view allows.
func (e *Engine) signs(b wire.Ballot) bool {
	if b.View <= e.join.forgot {
		return b.Kind == wire.Nullify && e.isOpen(b.View) && len(e.mayFinalize(b.View)) == 0
	}
	return e.signsIn(b.View)
}

// cast is the only place that signs.
func (e *Engine) cast(b wire.Ballot) {
	if !e.signs(b) || !e.mayCast(b) {
		return
	}
	signature := e.cfg.Key.Sign(b.Digest(e.cfg.Network))
	e.gate(&wire.Vote{Ballot: b, Endorsement: wire.Endorsement{Index: e.cfg.Self.Index, Signature: signature}})
}

// mayCast refuses a second vote of a kind, a vote to notarize any block but the one that this node backs, and a vote to finalize
// together with one that gives the view up.
func (e *Engine) mayCast(b wire.Ballot) bool {
	switch r := e.round(b.View); {
	case r.polls[b.Kind].own != nil:
		return false
	case b.Kind == wire.Notarize:
		return b.Block == r.backed
	case b.Kind == wire.Abandon:
		return e.floor < b.From && b.From <= e.view && e.tip < b.From
	default:
		return !r.concluded() && (b.Kind == wire.Nullify || !r.abandoned)
	}
}

// gate writes a vote of this key to disk. Only then is it sent, or counted towards a decision that might be sent.
func (e *Engine) gate(v *wire.Vote) {
	p := e.own(v)
	e.record.Votes = append(e.record.Votes, *v)
	var sendMACs func()
	c := e.blocks[v.Ballot.Block]
	e.persist(func() {
		if sendMACs != nil {
			sendMACs()
		} else {
			e.timeStep(e.metrics.steps.voted, c)
			noteStep(steps.Voted, c)
		}
		e.sendVote(p)
		e.release(p)
	})
	if v.Ballot.Kind == wire.Finalize {
		sendMACs = e.host.Finalizing(v.Ballot, e.concerned(c))
	}
}

// concerned lists the chains that have to run a block, or an ancestor that becomes final with it.
func (e *Engine) concerned(c *candidate) (chains []wire.ChainID) {
	for c != nil && c.entry != nil {
		chains = append(chains, c.state.Concerned()...)
		if c = e.blocks[c.block.Header.Parent]; c != nil && e.round(c.block.Header.View).polls[wire.Finalize].own != nil {
			break
		}
	}
	slices.Sort(chains)
	return slices.Compact(chains)
}

func (e *Engine) own(v *wire.Vote) *poll {
	r, view := e.round(v.Ballot.View), v.Ballot.View
	switch v.Ballot.Kind {
	case wire.Notarize:
		if r.backed = v.Ballot.Block; view > e.voted {
			e.voted, e.votedAt = view, e.cfg.Now()
		}
	case wire.Finalize:
		e.tip = max(e.tip, view)
	case wire.Abandon:
		for r := range e.run(v.Ballot) {
			r.abandoned = true
		}
	case wire.Nullify:
	}
	p := &r.polls[v.Ballot.Kind]
	p.own = v
	return p
}

func (e *Engine) release(p *poll) {
	p.released = e.cfg.Now()
	if p.own.Ballot.View > e.Final().View {
		e.count(p, heardVote{Vote: p.own, checked: true})
	}
}

func (e *Engine) persist(durable func()) {
	r := e.record
	e.record = Record{}
	r.Trusted, r.Floor, r.View = e.knowsItsVotes(), e.floor, e.view
	if len(e.adopted) > 0 && e.finalized != nil { // a restart waits for the floor that they have raised, whose proof no peer may keep
		r.Decisions = append(r.Decisions, *e.finalized)
	}
	for i := range r.Votes {
		r.View = max(r.View, r.Votes[i].Ballot.View)
	}
	for i := range r.Blocks {
		r.View = max(r.View, r.Blocks[i].Header.View)
	}
	e.host.Persist(&r, durable)
}

func (e *Engine) onVote(from wire.NodeID, v *wire.Vote) {
	view := v.Ballot.View
	if v.Endorsement.Index != from.Index || e.tooFar(from, view) {
		return
	}
	e.pace.heard(from.Index, v.Ballot)
	if view > e.Final().View {
		e.noteLag(from.Index, view)
		e.fetch.heard = max(e.fetch.heard, view)
		p := &e.round(view).polls[v.Ballot.Kind]
		if e.count(p, heardVote{Vote: v}); v.Ballot.Kind == wire.Abandon {
			e.followAbandon(v.Ballot)
		}
	}
}

func (e *Engine) count(p *poll, v heardVote) {
	if p.has(v.Endorsement.Index) {
		return
	}
	if p.votes == nil {
		p.votes = make([]heardVote, 0, e.committee.Size())
	}
	p.votes, p.grew = append(p.votes, v), e.cfg.Now()
	if p.decision != nil || len(p.votes) < e.committee.Quorum || v.Ballot.View.Epoch() != e.epoch() || !e.inEra() {
		return
	}
	var matching []*heardVote
	for i := range p.votes {
		if other := &p.votes[i]; other.Ballot == v.Ballot && !other.forged {
			matching = append(matching, other)
		}
	}
	if len(matching) < e.committee.Quorum {
		return
	}
	if quorum := e.verify(v.Ballot, matching).Quorum(e.committee); quorum != nil {
		e.decide(&wire.Decision{Ballot: v.Ballot, Votes: quorum})
	}
}

// verify checks the votes that have not been checked, and returns all that hold.
func (e *Engine) verify(b wire.Ballot, votes []*heardVote) (valid wire.Tally) {
	var batch sig.Batch
	var fresh []*heardVote
	digest := b.Digest(e.cfg.Network)
	for _, v := range votes {
		if !v.checked {
			batch.AddKnown(e.committee.Key(v.Endorsement.Index), digest, v.Endorsement.Signature)
			fresh = append(fresh, v)
		}
	}
	if len(fresh) > 0 {
		for i, holds := range batch.Verify() {
			fresh[i].checked, fresh[i].forged = true, !holds
		}
	}
	for _, v := range votes {
		if !v.forged {
			valid.Add(v.Endorsement)
		}
	}
	return valid
}

// decide acts on a new decision whose signatures hold.
func (e *Engine) decide(d *wire.Decision) {
	b := d.Ballot
	e.announce(d)
	e.record.Decisions = append(e.record.Decisions, *d)
	if at := slices.IndexFunc(d.Votes, func(v wire.Endorsement) bool { return v.Index == e.cfg.Self.Index }); at >= 0 {
		e.recall(&wire.Vote{Ballot: b, Endorsement: d.Votes[at]})
	}
	if b.Kind == wire.Notarize {
		e.timeStep(e.metrics.steps.notarized, e.blocks[b.Block])
		e.noteTrain(b)
		e.pace.notarized(e.round(b.View), e.cfg.Now())
		e.expose(d)
	}
	spent := e.pace.spentUntil
	if e.note(d); b.Kind == wire.Notarize {
		e.cast(wire.Ballot{Kind: wire.Finalize, View: b.View, Block: b.Block})
	} else if e.pace.spentUntil > spent {
		e.abandonSpent(b.View)
	}
	if b.Kind == wire.Nullify { // their votes may have come before this node could join them
		e.followAbandon(e.runAfter(b.View))
	}
}

// note stores a decision, and ends its view.
func (e *Engine) note(d *wire.Decision) {
	b := d.Ballot
	e.round(b.View).polls[b.Kind].decision = d
	if b.Kind == wire.Nullify {
		e.pace.nullified(b.View, e.round(b.View), e.misbuilt(b.View))
	}
	if b.Kind == wire.Abandon {
		for r := range e.run(b) {
			r.polls[wire.Nullify].decision = cmp.Or(r.polls[wire.Nullify].decision, d)
		}
		e.pace.lastNullified = max(e.pace.lastNullified, b.View)
	}
	if b.Kind == wire.Finalize {
		at, _ := slices.BinarySearchFunc(e.waiting, b.View, func(d *wire.Decision, view wire.View) int {
			return cmp.Compare(d.Ballot.View, view)
		})
		e.waiting = slices.Insert(e.waiting, at, d)
		e.raiseFloor(b.View)
	}
	e.enter(b.View + 1)
}
