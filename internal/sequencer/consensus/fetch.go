package consensus

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// An answer stops after this many views, or once its blocks pass this size.
	viewsPerAnswer = wire.MaxViewsAtOnce/3 - 1
	bytesPerAnswer = 4 << 20
	// maxResendPause keeps recovery from an outage quick, however long the timeout has grown.
	maxResendPause = 500 * time.Millisecond
	// standstill is how long catching up may bring no slot. It is less than a recovery's survey watches a log stand.
	standstill = time.Second
)

// fetching makes up for lost messages.
type fetching struct {
	lacking   bool      // the last step missed a block or a decision
	since     time.Time // when that began, or zero
	askedAt   time.Time
	resentAt  time.Time
	adoptedAt time.Time // when the last slot was
	peer      uint8     // asked last
	heard     wire.View // the highest in which a peer has voted
	// promptedAt is when each peer was last asked because it seemed ahead. A liar can use up only its own turn.
	promptedAt [wire.MaxMembers]time.Time
}

// tooFar reports whether a view is too far ahead to keep anything of, and then turns to the peer who spoke of it.
func (e *Engine) tooFar(from wire.NodeID, view wire.View) bool {
	if view <= e.view+viewsAhead && view.Epoch() <= e.epoch() {
		return false
	}
	e.askSoon(from)
	return true
}

func (e *Engine) askSoon(peer wire.NodeID) {
	if now := e.cfg.Now(); now.Sub(e.fetch.promptedAt[peer.Index]) >= e.Timeout() {
		e.fetch.promptedAt[peer.Index] = now
		e.askViews(0, peer)
	}
}

// Peer names a sequencer to fetch from: each in turn, apart from the silent.
func (e *Engine) Peer() wire.NodeID {
	size, now := e.committee.Size(), e.cfg.Now()
	for try := range 2 * size {
		e.fetch.peer = uint8((int(e.fetch.peer) + 1) % size)
		if e.fetch.peer != e.cfg.Self.Index && (try >= size || !e.pace.leaders.silent(e.fetch.peer, e.view, now)) {
			break
		}
	}
	return e.committee.Nodes[e.fetch.peer]
}

func (e *Engine) fetchMissing(now time.Time) {
	f, pause := &e.fetch, min(e.Timeout(), maxResendPause)
	if !f.lacking {
		f.since = time.Time{}
	} else if f.since.IsZero() {
		f.since = now // it is most likely on its way
	}
	if f.lacking && e.reached(now, latest(f.since.Add(pause/8), f.askedAt.Add(pause/2))) {
		peer := e.Peer()
		f.askedAt, e.again = now, true
		e.askViews(0, peer)
		e.host.Fetch(peer)
	}
	r := e.round(e.view)
	e.askThoseAhead(now, min(pause/4, minTimeout/4+e.pace.leaders.reach))
	if stuck := !e.join.signing || e.view <= e.join.forgot || !e.votesIn(e.view) || r.concluded() || e.Halted(); stuck && e.reached(now, f.resentAt.Add(pause)) {
		f.resentAt, e.again = now, true
		for i := range r.polls {
			if p := &r.polls[i]; !p.released.IsZero() {
				e.cfg.Send(p.own, e.committee.Nodes...)
			}
		}
		e.resendAbandon()
		e.askViews(0, e.committee.Nodes...)
		e.askHeads()
	} else if !stuck {
		e.resendNotarizing(now)
	}
}

// resendNotarizing repeats this key's votes for blocks while no decision comes. If an outage has taken them, the view would
// otherwise last several timeouts, and those are longest after slow views.
func (e *Engine) resendNotarizing(now time.Time) {
	if e.voted < e.view {
		return
	}
	newest := &e.round(e.voted).polls[wire.Notarize]
	if newest.released.IsZero() || !e.reached(now, latest(newest.released, e.fetch.resentAt).Add(maxResendPause)) {
		return
	}
	e.fetch.resentAt, e.again = now, true
	for view := e.view; view <= e.voted; view++ {
		if p := &e.round(view).polls[wire.Notarize]; !p.released.IsZero() {
			e.sendVote(p)
		}
	}
	e.askViews(0, e.Peer())
}

// askThoseAhead turns to the peers whose votes show that they have left the current view. They hold a decision, which may never
// form here if liars have kept their votes from us. Those votes have been sent, so they are given the time of the way and no more.
// The timeout would not do: this wait lengthens views, and so the timeout itself.
func (e *Engine) askThoseAhead(now time.Time, way time.Duration) {
	current := e.round(e.view)
	gaveUp := current.polls[wire.Nullify].own != nil
	for view := e.view; view <= min(e.fetch.heard, e.view+viewsAhead); view++ {
		r := e.round(view)
		p := &r.polls[wire.Finalize]
		if len(p.votes) == 0 && gaveUp && view > e.view {
			if p = &r.polls[wire.Notarize]; len(p.votes) == 0 || !e.passesOver(p.votes[0].Ballot.Block, e.view) {
				p = &r.polls[wire.Nullify]
			}
		}
		if len(p.votes) == 0 {
			continue
		}
		if r.polls[wire.Notarize].split(e.committee) || e.reached(now, p.grew.Add(way)) {
			for _, v := range p.votes {
				if current.prompted.Add(v.Endorsement.Index) {
					e.askViews(e.view, e.committee.Nodes[v.Endorsement.Index])
				}
			}
		}
		return
	}
}

func (e *Engine) askViews(from wire.View, peers ...wire.NodeID) {
	var have []sig.Hash
	for hash, c := range e.blocks {
		if c.block.Header.View+viewsAhead >= e.floor { // a peer that keeps up offers no older one
			have = append(have, hash)
		}
	}
	slices.SortFunc(have, func(a, b sig.Hash) int { return bytes.Compare(a[:], b[:]) })
	e.metrics.fetches.Inc()
	e.cfg.Send(&wire.AskViews{
		Nonce: e.join.nonce, Joining: !e.join.signing, View: e.view, From: max(from, e.Final().View+1),
		Have: have[:min(len(have), wire.MaxViewsAtOnce)], Forgot: e.forgotten(),
	}, peers...)
}

func (e *Engine) onAskViews(from wire.NodeID, ask *wire.AskViews) {
	e.pace.leaders.members[from.Index].forgot = ask.Forgot
	if ask.Joining {
		e.nonces[from.Index], e.pace.leaders.members[from.Index].joining = ask.Nonce, e.cfg.Now()
	}
	if ask.View > e.view {
		e.askSoon(from)
	}
	reply := &wire.Views{
		Nonce: ask.Nonce, Signing: e.join.signing, Blank: e.blank(), Epoch: e.epoch(), Slot: e.Final().Slot,
	}
	if e.finalized != nil && e.finalized.Ballot.View >= ask.From {
		reply.Decisions = append(reply.Decisions, *e.finalized)
	}
	offered := e.certified()
	if e.noteLag(from.Index, ask.From) {
		clear(offered)
	}
	for _, hash := range ask.Have {
		if c := e.blocks[hash]; c != nil && offered[c.block.Header.View] == c {
			delete(offered, c.block.Header.View)
		}
	}
	views := slices.Sorted(maps.Keys(e.rounds))
	first, _ := slices.BinarySearch(views, ask.From)
	size := 0
	for i, view := range views[first:] {
		if i == viewsPerAnswer || size > bytesPerAnswer {
			reply.Next = view
			break
		}
		e.rounds[view].describe(reply, from.Index, ask.Joining)
		if c := offered[view]; c != nil {
			reply.Blocks, size = append(reply.Blocks, *c.block), size+len(codec.Encode(c.block))
		}
	}
	e.cfg.Send(reply, from)
}

func (r *round) describe(reply *wire.Views, asker uint8, joining bool) {
	for i := range r.polls {
		p := &r.polls[i]
		if p.decision != nil && !slices.ContainsFunc(reply.Decisions, func(d wire.Decision) bool { return d.Ballot == p.decision.Ballot }) {
			reply.Decisions = append(reply.Decisions, *p.decision)
		}
		for _, v := range p.votes {
			if joining && v.Endorsement.Index == asker {
				reply.Votes = append(reply.Votes, *v.Vote)
			}
		}
	}
}

// certified returns, by view, the blocks held that are notarized, or ancestors of one that is.
func (e *Engine) certified() map[wire.View]*candidate {
	found := map[wire.View]*candidate{}
	for _, view := range slices.Sorted(maps.Keys(e.rounds)) {
		hash, _ := e.notarized(view)
		for c := e.blocks[hash]; c != nil && found[c.block.Header.View] == nil; c = e.blocks[c.block.Header.Parent] {
			found[c.block.Header.View] = c
			e.round(c.block.Header.View)
		}
	}
	return found
}

func (e *Engine) isNews(d *wire.Decision) bool {
	return d.Ballot.View > e.Final().View && e.decided(d.Ballot.View, d.Ballot.Kind) == nil
}

func (e *Engine) onViews(from wire.NodeID, m *wire.Views) {
	if m.Nonce != e.join.nonce || !e.merge(m) {
		return
	}
	e.commitFinalized()
	if m.Slot > e.Final().Slot {
		e.host.Fetch(from)
	}
	switch {
	case m.Epoch > e.epoch(): // what it knows of this key's votes cannot be checked yet
	case m.Next != 0:
		e.askViews(m.Next, from)
	case m.Signing:
		e.join.answers[from.Index] = answeredSigning
	case m.Blank:
		e.join.answers[from.Index] = answeredBlank
	default:
		e.join.answers[from.Index] = answeredJoining
	}
}

// merge takes what is new in an answer, and stops at the first forgery.
func (e *Engine) merge(m *wire.Views) bool {
	n, self := e.cfg.Network, e.cfg.Self.Index
	for i := range m.Votes {
		if v := &m.Votes[i]; !e.join.signing && e.forgot(v.Ballot) {
			key := e.committee.Key(self)
			if v.Endorsement.Index != self || !key.Verify(v.Ballot.Digest(n), v.Endorsement.Signature) {
				return false
			}
			e.recall(v)
		}
	}
	for _, d := range m.Decisions {
		if e.isNews(&d) && d.Ballot.View.Epoch() == e.epoch() && e.inEra() {
			if e.committee.Verify(d.Ballot.Digest(n), d.Votes) != nil {
				return false
			}
			e.decide(&d)
		}
	}
	if len(m.Blocks) == 0 {
		return true
	}
	// A block is taken only if a decision vouches for it, or for a descendant.
	parents := map[sig.Hash]bool{}
	for _, c := range e.certified() {
		parents[c.block.Header.Parent] = true
	}
	for _, block := range slices.Backward(m.Blocks) {
		hash := block.Header.Hash()
		notarized, _ := e.notarized(block.Header.View)
		if block.Header.View > e.Final().View && (hash == notarized || parents[hash]) && e.hold(&block) != nil {
			parents[block.Header.Parent] = true
		}
	}
	return true
}
