package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/wire"
)

// This file gives out positions. A signer's open calls from one client share a lane, so that each overtakes those before it.
//
// A submission that is signed before it is sent may be sent at any time, by anyone, or never. So it borrows the lane, and later
// calls go to another, where they cannot overtake it. They leave once the calls that were sent in the first are saved. But if one of
// those is given up, only positions keep it from running late. All later calls then stay in its lane, until one of them has committed on each of its chains.

// series is a signer's open calls in one lane. Once none is open, the next call may be in any lane. Its signer's shelf guards it.
type series struct {
	lane   *lane
	sender *sender // nil until a client sends one of them
	sent   []sentTo
	open   openCalls

	givenUp openCalls // those of them that no client pursues any more
	loose   []sentTo  // what those have sent to each chain, until a commit there keeps it out
	lent    int       // how many of them have not been sent
	awaited int       // how many have a caller who waits. Calls that are signed meanwhile are not later ones
	// after has the series that its calls would have joined, had their lanes been free.
	after []*series
	// exclusive is set once calls rely on keeping this lane, so that it cannot be lent.
	exclusive bool
}

// binds reports whether all later calls must be in this lane.
func (r *series) binds() bool { return len(r.loose) > 0 && r.givenUp.remain() }

// hasSent reports whether any of its open calls has been sent.
func (r *series) hasSent() bool {
	open := 0
	for _, e := range r.open {
		open += e.count
	}
	return open > r.lent
}

// comeAfter has the series wait for the calls of another.
func (r *series) comeAfter(other *series) {
	if other == nil || other.lane == r.lane {
		return
	}
	r.after = slices.DeleteFunc(r.after, func(o *series) bool { return !o.hasSent() })
	for _, o := range append([]*series{other}, other.after...) {
		if o != r && o.hasSent() && !slices.Contains(r.after, o) {
			r.after = append(r.after, o)
		}
	}
}

// takesMore reports whether a call that is signed as it is sent belongs in this lane.
func (r *series) takesMore() bool { return r.exclusive || r.lent == 0 || r.binds() }

// sentTo is the highest position and the last expiry that a series has sent to a chain.
type sentTo struct {
	chain  ChainID
	at     Position
	expiry wire.Time
}

func sentOn(list *[]sentTo, chain ChainID) *sentTo {
	at := slices.IndexFunc(*list, func(s sentTo) bool { return s.chain == chain })
	if at < 0 {
		at, *list = len(*list), append(*list, sentTo{chain: chain})
	}
	return &(*list)[at]
}

func (p *standing) addTo(list *[]sentTo) {
	for chain := range p.chains {
		sent := sentOn(list, chain)
		if sent.at.Lane != p.at.Lane || sent.at.rank() < p.at.rank() {
			sent.at = p.at
		}
		sent.expiry = max(sent.expiry, p.of.body.Header.Expiry)
	}
}

// isFreeFor keeps two clients out of one lane, where their calls would overtake each other.
func (r *series) isFreeFor(c *sender) bool {
	return r.sender == nil || r.sender == c || r.sender.closed.Load()
}

// shelves belongs to no Client, since Bytes and Challenge take none.
var shelves [signerGroups]shelf

type shelf struct {
	sync.Mutex
	series  map[seriesKey]*series
	early   map[earlyKey]*stake // of the calls that got a position before they were sent
	sweepAt int
}

// seriesKey without a sender names the series that the signer has used last.
type seriesKey struct {
	network Hash
	signer  PublicKey
	sender  *sender
}

type earlyKey struct {
	id     ID
	signer PublicKey
	at     Position
	expiry wire.Time
}

// stake is shared by a submission and the copies that are parsed from its bytes. Its signer's shelf guards it.
type stake struct {
	series *series // in which the call counts as open, if any
	phase  phase
	ended  atomic.Bool // its id has an outcome or has expired, through whatever client. This needs no lock
}

type phase int

const (
	phaseUnsent phase = iota
	phaseSent
	phaseAwaited
	phaseGivenUp
)

// standing is a submission's place in the order of one of its signers. The submission's mutex guards it.
type standing struct {
	of     *Submission
	signer PublicKey
	at     Position
	*stake
	sole       bool    // the id has had no other position, so its outcome is of this one
	signedBare bool    // its key's last signature has no position
	chosen     *series // counts it too, if the program has chosen its position

	// An agent or a device can sign again, if the position has to change.
	sign      func(digest Hash) (Signature, error)
	signedAt  Position
	signature Signature
}

func (p *standing) shelf() *shelf { return &shelves[groupOf(p.signer)] }

// find returns a series of the signer that has open calls, or nil.
func (p *standing) find(c *sender) *series {
	if r := p.shelf().series[seriesKey{p.of.network.ID, p.signer, c}]; r != nil && r.open.remain() {
		return r
	}
	return nil
}

// publish lets the signer's later calls find the series.
func (p *standing) publish(c *sender, r *series) {
	s := p.shelf()
	s.sweep()
	s.series[seriesKey{p.of.network.ID, p.signer, c}] = r
}

// sweep comes before an entry is added.
func (s *shelf) sweep() {
	if s.series == nil {
		s.series, s.early = map[seriesKey]*series{}, map[earlyKey]*stake{}
	}
	if len(s.series)+len(s.early) >= s.sweepAt {
		maps.DeleteFunc(s.series, func(_ seriesKey, r *series) bool { return !r.open.remain() })
		maps.DeleteFunc(s.early, func(key earlyKey, k *stake) bool { return k.series == nil || key.expiry < longPast() })
		s.sweepAt = 2 * (len(s.series) + len(s.early) + 1)
	}
}

func (p *standing) earlyKey() earlyKey {
	return earlyKey{p.of.id, p.signer, p.at, p.of.body.Header.Expiry}
}

func (p *standing) countIn(r *series, next phase) {
	p.count(-1)
	p.series, p.phase = r, next
	p.count(1)
}

func (p *standing) count(n int) {
	r, expiry := p.series, p.of.body.Header.Expiry
	if r == nil {
		return
	}
	switch r.open.add(expiry, n); p.phase {
	case phaseUnsent:
		r.lent += n
	case phaseSent:
	case phaseAwaited:
		r.awaited += n
	case phaseGivenUp:
		r.givenUp.add(expiry, n)
	}
}

// moveTo takes the next position of a series.
func (p *standing) moveTo(r *series) {
	p.sole = p.at.Lane == 0 && !p.of.abroad.Load() && !p.of.issued
	p.of.sentHere.Store(false)
	header, chosen := &p.of.body.Header, p.find(program)
	if p.at = r.lane.next(); r.open.mayOutlast(header) || (chosen != nil && chosen.open.mayOutlast(header)) {
		p.at = p.at.Lasting()
	}
	p.countIn(r, phaseUnsent)
}

// reserve takes a position before any client has the submission. An offer, which lacks another's signature, stays out of a lane
// in which later calls would overtake it.
func (p *standing) reserve(offer bool) {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	r := p.find(nil)
	joins := r != nil && p.of.checkLife() == nil // or else no client sends it, so later numbers need not outlast it
	if joins && r.binds() {
		joins = !offer
	} else if joins {
		joins = r.lent+r.awaited == 0 && !r.exclusive
	}
	if last := r; !joins {
		r = &series{lane: &lane{first: NewLane()}}
		r.comeAfter(last)
	}
	first := p.at.Lane == 0 && !p.of.issued
	p.moveTo(r)
	p.sole = first // though Bytes is about to give it out
	p.noteEarly()
}

func (p *standing) noteEarly() {
	p.shelf().sweep()
	p.shelf().early[p.earlyKey()] = p.stake
}

// setPosition takes one that the program has chosen, or none.
func (p *standing) setPosition(at Position) {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	if at != p.at {
		p.at, p.sole = at, false
		p.countIn(nil, phaseUnsent)
	}
}

// isBound reports whether a client has given up a call of the signer that may yet run.
func (p *standing) isBound(c *sender) bool {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	return p.seriesFor(c, true).binds()
}

// sharesLane reports whether other calls may have earlier positions in its lane.
func (p *standing) sharesLane() bool { return p.at.rank() > 1 }

// program stands for the sender of all calls whose positions the program has chosen.
var program = new(sender)

// lastingIfNeeded completes a position that the program has chosen. Those that it chose before may not have been sent yet.
func (p *standing) lastingIfNeeded(at Position) Position {
	if at.Lane == 0 || p.of.checkLife() != nil {
		return at
	}
	p.shelf().Lock()
	defer p.shelf().Unlock()
	header := &p.of.body.Header
	if p.chosen == nil {
		if p.chosen = p.find(program); p.chosen == nil {
			p.chosen = new(series)
			p.publish(program, p.chosen)
		}
		p.chosen.open.add(header.Expiry, 1)
	}
	if r := p.find(nil); p.chosen.open.mayOutlast(header) || (r != nil && r.lane.has(at) && r.open.mayOutlast(header)) {
		return at.Lasting()
	}
	return at
}

// renew takes the next position of its series.
func (p *standing) renew() {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	if p.series != nil {
		p.moveTo(p.series)
		p.noteEarly()
	}
}

// settle fixes the position at which a client sends the submission. It reports false if that has changed though it is not movable,
// so that its signer must be asked again.
func (p *standing) settle(c *sender, movable bool) bool {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	r := p.seriesFor(c, movable)
	if p.follows(r) || (!movable && !r.binds()) {
		r.lane.skipTo(p.at)
	} else if p.moveTo(r); movable {
		r.exclusive = true
	} else {
		return false
	}
	if movable {
		r.comeAfter(p.find(c))
		r.comeAfter(p.find(nil))
	}
	p.noteSent(c, r)
	return true
}

// adopt is settle for parsed bytes whose position this process may have given out. They are sent whatever comes of it, since they
// may have been sent before.
func (p *standing) adopt(c *sender) {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	if k := p.shelf().early[p.earlyKey()]; k != nil && k.series != nil {
		if p.stake = k; p.of.checkLife() == nil && k.phase == phaseUnsent && p.follows(k.series) {
			k.series.exclusive = true // the next copy may go through another client
			p.noteSent(c, k.series)
		}
	}
}

func (p *standing) noteSent(c *sender, r *series) {
	p.countIn(r, p.of.sentAs)
	r.sender = c
	p.addTo(&r.sent)
	p.lead(r)
}

// lead has the signer's later calls follow a series, unless those of its client must stay in another.
func (p *standing) lead(r *series) {
	if own := p.find(r.sender); own == nil || (!own.binds() && (!own.exclusive || r.binds())) {
		p.publish(r.sender, r)
	}
	p.publish(nil, r)
}

// seriesFor returns the client's open series, or else one that it may begin or take over.
func (p *standing) seriesFor(c *sender, movable bool) *series {
	r, last := p.find(c), p.find(nil)
	if r == nil && last != nil && last.sender == c {
		r = last
	}
	switch {
	case r != nil && (r.binds() || r.lane.has(p.at) || (movable && r.takesMore())):
		return r
	case p.series != nil && (!movable || p.series.isFreeFor(c)):
		return p.series
	case p.series == nil && c.lane.has(p.at):
	case p.series == nil && p.at.Lane != 0: // the program keeps this lane
		return &series{lane: &lane{first: p.at}, exclusive: true}
	case last != nil && last.isFreeFor(c) && last.takesMore():
		return last
	}
	return &series{lane: &c.lane, exclusive: true}
}

// follows reports whether the position keeps out all that has been sent in a series, for as long as that may be ordered.
func (p *standing) follows(r *series) bool {
	if !r.lane.has(p.at) {
		return false
	}
	header := &p.of.body.Header
	for chain := range p.chains {
		switch sent := sentOn(&r.sent, chain); {
		case sent.at == p.at && p.series == r: // it is sent again
		case sent.at.Lane == p.at.Lane && sent.at.rank() >= p.at.rank():
			return false
		case p.at != p.at.Lasting() && sent.expiry > wire.KeptUntil(header) && r.open.mayOutlast(header):
			return false
		}
	}
	return true
}

// chains yields those of the signer's legs.
func (p *standing) chains(yield func(ChainID) bool) {
	for _, key := range p.of.lineKeys {
		if key.signer == p.signer && !yield(key.chain) {
			return
		}
	}
}

// outOfOrder follows a move to a position that has no signature yet.
func (p *standing) outOfOrder() *Error {
	if p.sign != nil || p.of.hasKeyOf(p.signer) {
		e := newError(CodeOutOfOrder, "its position does not follow a call of %s that was given up: send it again", p.signer)
		e.passed = true
		return e
	}
	p.of.passed.Or(p.of.legsOf(p.signer))
	return newError(CodeOutOfOrder, "its position does not follow a call of %s that was given up: have it signed again", p.signer)
}

// noteGivenUp is for a submission whose call has ended though it may yet run.
func (s *Submission) noteGivenUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range slices.Concat(s.standings, s.adopted) {
		p.shelf().Lock()
		if r := p.series; r != nil && p.phase != phaseUnsent {
			p.countIn(r, phaseGivenUp)
			p.addTo(&r.loose)
			p.lead(r)
		}
		p.shelf().Unlock()
	}
}

// noteCommit frees its signers of the given-up calls that it keeps out, in their series and among a client's strays.
func (s *Submission) noteCommit(t *strays) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.standings {
		if !p.sole {
			continue
		}
		keptOut := func(at Position, expiry wire.Time) bool { return p.at.keepsOutUntil(at, expiry, &s.body.Header) }
		p.shelf().Lock()
		for chain := range p.chains {
			t.drop(lineKey{p.signer, chain}, keptOut)
			if r := p.series; r != nil {
				r.loose = slices.DeleteFunc(r.loose, func(l sentTo) bool { return l.chain == chain && keptOut(l.at, l.expiry) })
			}
		}
		p.shelf().Unlock()
	}
}

// stakes returns what the submission shares with its copies.
func (s *Submission) stakes() (all []*stake) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range slices.Concat(s.standings, s.adopted) {
		all = append(all, p.stake)
	}
	return all
}

// leaveOrder is for a submission that cannot run late: it has ended, or has never left this process.
func (s *Submission) leaveOrder() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range slices.Concat(s.standings, s.adopted) {
		p.shelf().Lock()
		if p.countIn(nil, phaseUnsent); s.ended.Load() {
			p.ended.Store(true)
		}
		if p.chosen != nil {
			p.chosen.open.add(s.body.Header.Expiry, -1)
			p.chosen = nil
		}
		p.shelf().Unlock()
		if s.hasKeyOf(p.signer) {
			p.at = Position{}
		}
	}
}
