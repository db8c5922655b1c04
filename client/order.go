package client

import (
	"maps"
	"slices"
	"sync"

	"harborline.example/harborline/internal/wire"
)

// A call leaves a client only at a position that overtakes all of its signer's open calls from that client. This file gives
// out those positions. A submission that is signed before it is sent gets the position that is then next, and Send checks
// that this still holds.

// series is a signer's open calls in one lane. Once none is open, the next call may be in any lane. Its signer's shelf guards it.
type series struct {
	lane   *lane
	sender *sender // nil until a client sends one of them
	sent   []sentTo
	open   openCalls
}

// sentTo is the highest position and the last expiry that a series has sent to a chain.
type sentTo struct {
	chain  ChainID
	at     Position
	expiry wire.Time
}

func (r *series) on(chain ChainID) *sentTo {
	at := slices.IndexFunc(r.sent, func(s sentTo) bool { return s.chain == chain })
	if at < 0 {
		at, r.sent = len(r.sent), append(r.sent, sentTo{chain: chain})
	}
	return &r.sent[at]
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
}

// standing is a submission's place in the order of one of its signers. The submission's mutex guards it.
type standing struct {
	of     *Submission
	signer PublicKey
	at     Position
	*stake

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
func (p *standing) publish(c *sender) {
	s := p.shelf()
	s.sweep()
	s.series[seriesKey{p.of.network.ID, p.signer, c}] = p.series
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

func (p *standing) countIn(r *series) {
	expiry := p.of.body.Header.Expiry
	if p.series != nil {
		p.series.open.add(expiry, -1)
	}
	if p.series = r; r != nil {
		r.open.add(expiry, 1)
	}
}

// moveTo takes the next position of a series.
func (p *standing) moveTo(r *series) {
	if p.at = r.lane.next(); r.open.mayOutlast(&p.of.body.Header) {
		p.at = p.at.Lasting()
	}
	p.countIn(r)
}

// reserve takes a position before any client has the submission. If it is firm, the signer's later calls follow it even if it is
// the first of its series. Otherwise they do so only once it is sent.
func (p *standing) reserve(firm bool) {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	r := p.find(nil)
	if p.of.checkLife() != nil { // no client sends it, so later numbers need not outlast it
		r, firm = nil, false
	}
	if r == nil {
		r = &series{lane: &lane{first: NewLane()}}
	}
	if p.moveTo(r); firm {
		p.publish(nil)
	}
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
		p.at = at
		p.countIn(nil)
	}
}

// sharesLane reports whether other calls may have earlier positions in its lane.
func (p *standing) sharesLane() bool { return p.at.rank() > 1 }

// lastingIfNeeded completes a position that the program has chosen.
func (p *standing) lastingIfNeeded(at Position) Position {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	if r := p.find(nil); r != nil && r.lane.has(at) && r.open.mayOutlast(&p.of.body.Header) {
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
	if p.follows(r) {
		r.lane.skipTo(p.at)
		p.countIn(r)
	} else if p.moveTo(r); !movable {
		return false
	}
	p.noteSent(c)
	return true
}

// adopt is settle for parsed bytes whose position this process may have given out. They are sent whatever comes of it, since they
// may have been sent before.
func (p *standing) adopt(c *sender) {
	p.shelf().Lock()
	defer p.shelf().Unlock()
	if k := p.shelf().early[p.earlyKey()]; k != nil && k.series != nil {
		if p.stake = k; p.of.checkLife() == nil && p.seriesFor(c, false) == k.series && p.follows(k.series) {
			p.noteSent(c)
		}
	}
}

func (p *standing) noteSent(c *sender) {
	p.series.sender = c
	for chain := range p.chains {
		sent := p.series.on(chain)
		sent.at, sent.expiry = p.at, max(sent.expiry, p.of.body.Header.Expiry)
	}
	p.publish(c)
	p.publish(nil)
}

// seriesFor returns the client's open series, or else one that it may begin or take over.
func (p *standing) seriesFor(c *sender, movable bool) *series {
	if r := p.find(c); r != nil {
		return r
	}
	switch last := p.find(nil); {
	case p.series != nil && (!movable || p.series.isFreeFor(c)):
		return p.series
	case p.series == nil && c.lane.has(p.at):
	case p.series == nil && p.at.Lane != 0: // the program keeps this lane
		return &series{lane: &lane{first: p.at}}
	case last != nil && last.isFreeFor(c):
		return last
	}
	return &series{lane: &c.lane}
}

// follows reports whether the position keeps out all that has been sent in a series, for as long as that may be ordered.
func (p *standing) follows(r *series) bool {
	if !r.lane.has(p.at) {
		return false
	}
	header := &p.of.body.Header
	for chain := range p.chains {
		switch sent := r.on(chain); {
		case sent.at == p.at && p.series == r: // it is sent again
		case sent.at.Lane == p.at.Lane && sent.at.rank() >= p.at.rank():
			return false
		case p.at != p.at.Lasting() && sent.expiry > keptUntil(header) && r.open.mayOutlast(header):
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

// leaveOrder is for a submission that cannot run late: it has ended, or has never left this process.
func (s *Submission) leaveOrder() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range slices.Concat(s.standings, s.adopted) {
		p.shelf().Lock()
		p.countIn(nil)
		p.shelf().Unlock()
		if s.hasKeyOf(p.signer) {
			p.at = Position{}
		}
	}
}
