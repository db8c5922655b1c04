package admission

import (
	"container/heap"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
)

// A chain's queue has a part for each caller, and the callers take turns. Within a caller's part, submissions go in the
// order of their arrival, but a sender that has had a long turn goes to the back. No submission passes an earlier one of
// its sender on any of its chains. So a bundle that waits for one chain holds up its senders' calls on its other chains. It is
// then urgent, as is all that it follows, and urgent ones get every second turn of their caller.

// queue is a flow's part of its chain's queue.
type queue struct {
	waiting int              // the cost of its legs
	lines   map[uint64]*line // by sender
	heads   heads            // those that are first in all their lines, and wait for their turn on this chain
	urgent  []*Waiter        // some of the heads. Each stays in both lists until it comes first there
	hurried bool             // the last turn went to one of those
	refused time.Time        // when it last had no room, and one sender was not the cause
	listed  bool             // in Control.turns
	// credit is the cost that has lately left. Half as much may join however long the wait is, or else a long burst would
	// shut out its caller's other work until its end.
	credit int
}

func (q *queue) floods(now time.Time) bool { return now.Sub(q.refused).Abs() < calmAfter }

// turn is the cost for which one of its senders keeps its turn.
func (f *flow) turn() int { return f.chain.window.limit / turnDivisor }

// earn adds to the credit, which keeps no more than leaves at once.
func (f *flow) earn(cost int) {
	most := max(f.turn(), 2*cost)
	if w := &f.chain.window; w.saturated {
		most = max(most, w.perSlot)
	}
	f.credit = max(f.credit, min(f.credit+cost, most))
}

// line is a sender's legs in a queue.
type line struct {
	waiting int // their cost
	last    *Waiter
	served  int    // the cost that has left in its present turn
	rank    uint64 // the least that its further submissions have
}

// place is where one leg waits.
type place struct {
	flow         *flow
	line         *line
	before, next *Waiter
}

// Waiter is a submission in the queues of its chains. All lines are in the order of arrival, so the oldest submission is
// first in each of its own.
type Waiter struct {
	submission any // nil once it has been dropped
	claims     []Claim
	places     []place // by claim
	rank       uint64
	behind     int // the lines in which it is not first, and one more while it is blocked
	turns      int // that it has had, on its chains in order
	state      waiterState
	urgent     bool
}

type waiterState uint8

const (
	blocked waiterState = iota
	inLine
	gone // it may still be among a flow's heads, and its chains' bundles
)

func (w *Waiter) placeIn(l *line) *place {
	return &w.places[slices.IndexFunc(w.places, func(p place) bool { return p.line == l })]
}

// awaits reports whether its next turn is on a flow's chain.
func (w *Waiter) awaits(f *flow) bool { return w.state != gone && w.places[w.turns].flow == f }

// hurry makes a waiter urgent, and all that it follows.
func hurry(w *Waiter) {
	for left := []*Waiter{w}; len(left) > 0; {
		if w, left = left[len(left)-1], left[:len(left)-1]; w == nil || w.urgent {
			continue
		}
		if w.urgent = true; w.behind == 0 {
			f := w.places[w.turns].flow
			f.urgent = append(f.urgent, w)
		}
		for _, p := range w.places {
			left = append(left, p.before)
		}
	}
}

// next returns the waiter whose turn it is, or nil.
func (f *flow) next() *Waiter {
	for len(f.heads) > 0 && !f.heads[0].awaits(f) {
		heap.Pop(&f.heads)
	}
	for len(f.urgent) > 0 && !f.urgent[0].awaits(f) {
		f.urgent[0], f.urgent = nil, f.urgent[1:]
	}
	switch {
	case len(f.heads) == 0:
		return nil
	case len(f.urgent) > 0 && (!f.hurried || f.chain.hastens()):
		return f.urgent[0]
	}
	return f.heads[0]
}

// legOn returns the index of its leg on a chain, or -1.
func (w *Waiter) legOn(c *chain) int {
	return slices.IndexFunc(w.places, func(p place) bool { return p.flow.chain == c })
}

// heads is a heap by rank.
type heads []*Waiter

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return h[i].rank < h[j].rank }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(w any)        { *h = append(*h, w.(*Waiter)) }

func (h *heads) Pop() any {
	last := &(*h)[len(*h)-1]
	w := *last
	*last, *h = nil, (*h)[:len(*h)-1]
	return w
}

// Wait returns neither a waiter nor a refusal if a submission may be admitted at once. A waiter is kept until Release.
func (c *Control) Wait(submission any, claims []Claim, now time.Time) (*Waiter, *refusal.Error) {
	if waits, no := c.judgeArrival(claims, now); no != nil || !waits {
		return nil, no
	}
	w := c.join(submission, claims)
	c.Unblock(w)
	return w, nil
}

// Block is Wait for a submission that also waits for something else, until Unblock or Drop. Its senders' later ones wait
// behind it.
func (c *Control) Block(submission any, claims []Claim, now time.Time) (*Waiter, *refusal.Error) {
	if _, no := c.judgeArrival(claims, now); no != nil {
		return nil, no
	}
	return c.join(submission, claims), nil
}

// Unblock undoes Block.
func (c *Control) Unblock(w *Waiter) {
	w.state = inLine
	c.advance(w)
}

// advance ends one of the reasons for which a waiter takes no turn.
func (c *Control) advance(w *Waiter) {
	if w.behind--; w.behind == 0 {
		c.awaitTurn(w)
	}
}

// Drop is Unblock for a submission that is not to be handed back.
func (c *Control) Drop(w *Waiter) {
	w.submission = nil
	c.Unblock(w)
}

func (c *Control) judgeArrival(claims []Claim, now time.Time) (waits bool, _ *refusal.Error) {
	for _, claim := range claims {
		f := c.flowOf(claim)
		fits, no := c.judge(f, claim, now)
		fits = fits && f.chain.admits(f, claim)
		if f.parked > 0 && f.parked >= MaxUnsaved-c.parked {
			no = f.chain.errFull
		}
		if no == nil && (!fits || len(f.heads) > 0 || (f.waiting > 0 && f.lines[claim.sender] != nil)) {
			waits, no = true, c.findRoom(f, claim, now)
		}
		if no != nil {
			return false, no
		}
	}
	return waits, nil
}

// judge reports whether the gateway's window and the quotas have room for a leg. If not it has to wait, or else is refused.
func (c *Control) judge(f *flow, claim Claim, now time.Time) (fits bool, _ *refusal.Error) {
	if f.account.owesForForgeries(claim, now) {
		return false, errForged
	} else if claim.unpaid > 0 && f.account.failures.TooMany(now) {
		return false, ErrFailures
	}
	allowed, no := c.judgeQuotas(f, claim)
	return allowed && c.gatewayAdmits(f, claim), no
}

// gatewayAdmits shares the gateway's window among callers, and a caller's share among its chains.
func (c *Control) gatewayAdmits(f *flow, claim Claim) bool {
	return c.window.held < MaxUnsaved && c.window.admits(f.unsaved+claim.cost(), len(c.accounts)*f.account.flows)
}

// backlog is what waits in some flows' queues.
type backlog struct{ cost, flows int }

// ahead is about how much of it goes before a leg whose own flow has so much to let go first, itself included.
func (b backlog) ahead(own int) int { return min(b.cost, own*b.flows) }

// ahead is the same among a flow's senders. It includes a new leg with this cost.
func (q *queue) ahead(sender, cost int) int { return cost + min(q.waiting, (sender+cost)*len(q.lines)) }

// findRoom returns the refusal of a leg that would wait too long, or nil. A flood makes only its own wait long, since those
// who want less pass it.
func (c *Control) findRoom(f *flow, claim Claim, now time.Time) *refusal.Error {
	chain, cost, sender := f.chain, claim.cost(), 0
	if l := f.lines[claim.sender]; l != nil {
		sender = l.waiting
	}
	own, heavySender := f.ahead(sender, cost), sender > cost && sender*senderDivisor > f.waiting
	floods := heavySender || f.floods(now)
	atChain, atGateway := chain.window.hasRoom(chain.backlog.ahead(own), floods), c.window.hasRoom(c.backlog.ahead(own), floods)
	if f.spans <= 1 && f.flying+f.waiting < chainWindow.lump { // others' calls say little of how long a newcomer's will take
		atChain = true
	}
	if chain.backlog.cost < c.leastRoom(chain, now) {
		atChain = true
	}
	if chain.window.saturated != c.window.saturated { // the other stage gets only what that one lets through, and its rate says nothing
		atChain, atGateway = atChain || c.window.saturated, atGateway || chain.window.saturated
	}
	switch {
	case c.backlog.cost >= maxQueued:
		return ErrOverloaded
	case f.waiting >= maxQueued-c.backlog.cost:
		return chain.errFull
	case (atChain && atGateway) || f.credit >= 2*cost:
		f.credit = max(f.credit-2*cost, 0)
		return nil
	case !heavySender:
		f.refused = now
	}
	if atChain {
		c.window.refused = now
		c.gate.watch(f, now)
		return chain.errFull
	}
	chain.window.refused = now
	if chain.refused++; heavySender {
		return errSender
	}
	return chain.refusal()
}

// leastRoom is what may wait for a chain however slow it seems. A chain with little work shows only how much it was given, so
// a hiccup's backlog would seem to be a flood. That is largest if the chain or the log has just stood still.
func (c *Control) leastRoom(chain *chain, now time.Time) int {
	switch {
	case chain.window.refusing(now):
		return 0
	case min(now.Sub(chain.stood).Abs(), now.Sub(c.stood).Abs()) < mostPatience:
		return chain.shortStopWork()
	}
	return chain.window.first / 4
}

// join returns a blocked waiter.
func (c *Control) join(submission any, claims []Claim) *Waiter {
	c.arrivals++
	w := &Waiter{submission: submission, claims: claims, places: make([]place, len(claims)), rank: c.arrivals, behind: 1}
	for i, claim := range claims {
		f := c.flowOf(claim)
		l := f.lines[claim.sender]
		if l != nil {
			l.last.placeIn(l).next, w.behind = w, w.behind+1
		} else {
			if f.lines == nil {
				f.lines = map[uint64]*line{}
			}
			l = new(line)
			f.lines[claim.sender] = l
		}
		w.places[i], l.last = place{flow: f, line: l, before: l.last}, w
		if c.count(w.places[i], claim.cost()); len(claims) > 1 {
			f.chain.bundles = append(f.chain.bundles, w)
		}
	}
	for _, p := range w.places {
		if p.before != nil && slices.ContainsFunc(p.before.places, func(other place) bool { return w.legOn(other.flow.chain) < 0 }) {
			hurry(p.before)
			c.changed = true
		}
	}
	return w
}

// count adds a cost, which may be negative, to all sums of what waits.
func (c *Control) count(p place, cost int) {
	flows := min(p.flow.waiting+cost, 1) - min(p.flow.waiting, 1)
	p.line.waiting, p.flow.waiting = p.line.waiting+cost, p.flow.waiting+cost
	for _, b := range []*backlog{&c.backlog, &p.flow.chain.backlog} {
		b.cost, b.flows = b.cost+cost, b.flows+flows
	}
}

func (c *Control) awaitTurn(w *Waiter) {
	for _, p := range w.places {
		w.rank = max(w.rank, p.line.rank)
	}
	f := w.places[w.turns].flow
	if w.urgent {
		f.urgent = append(f.urgent, w)
	}
	if heap.Push(&f.heads, w); !f.listed {
		f.listed, c.turns, c.changed = true, append(c.turns, f), true
	}
}

// Release hands back the submissions whose wait is over. The function must Admit each that comes without a refusal, or end it.
func (c *Control) Release(now time.Time, release func(submission any, no *refusal.Error)) {
	if !c.changed || len(c.turns) == 0 {
		return
	}
	for _, chain := range c.shedding {
		if !chain.hastens() {
			c.giveWay(chain, release)
		}
	}
	c.shedding = c.shedding[:0]
	var blocked []*flow // those that had no turn come first
	for len(c.turns) > 0 {
		f := c.turns[0]
		c.turns = c.turns[1:]
		switch {
		case !c.serve(f, now, release):
			blocked = append(blocked, f)
		case f.next() != nil:
			c.turns = append(c.turns, f)
		default:
			f.listed = false
		}
	}
	c.turns, c.changed = blocked, false
}

// serve gives a flow's first submission its turn, unless that has to wait on.
func (c *Control) serve(f *flow, now time.Time, release func(any, *refusal.Error)) bool {
	w := f.next()
	if w == nil {
		return true
	}
	pointless := w.submission == nil || f.chain.suspended || (f.chain.flagged && (len(w.claims) > 1 || !f.chain.drains))
	var no *refusal.Error
	if !pointless {
		var fits bool
		switch fits, no = c.judge(f, w.claims[w.turns], now); {
		case no != nil:
		case fits && w.urgent && f.chain.hastens() && f.chain.slotHasRoom():
			f.chain.staked++
		case !fits || !f.chain.admits(f, w.claims[w.turns]):
			return false
		}
	}
	if f.hurried = w != f.heads[0]; !f.hurried {
		heap.Pop(&f.heads)
	}
	if w.turns++; !pointless && no == nil {
		if w.turns < len(w.claims) {
			c.awaitTurn(w)
			return true
		}
		if c.OverQuota(w.claims) { // since its first turn
			no = errQuota
		}
	}
	if c.leave(w); w.submission != nil {
		release(w.submission, no)
	}
	return true
}

// giveWay refuses the bundles that wait for a chain which is being shed, if they hold up their senders' work for other chains.
func (c *Control) giveWay(slow *chain, release func(any, *refusal.Error)) {
	holdsUp := func(p place) bool { return p.next != nil && p.next.legOn(slow) < 0 }
	for _, w := range slices.Backward(slow.bundles) {
		if w.state == inLine && w.legOn(slow) >= w.turns && slices.ContainsFunc(w.places, holdsUp) {
			if c.leave(w); w.submission != nil {
				slow.refused++
				release(w.submission, slow.errLagging)
			}
		}
	}
}

func (c *Control) leave(w *Waiter) {
	for i, p := range w.places {
		f, l, cost := p.flow, p.line, w.claims[i].cost()
		c.count(p, -cost)
		if p.next != nil {
			p.next.placeIn(l).before = p.before
		} else if l.last = p.before; l.last == nil {
			delete(f.lines, w.claims[i].sender)
		}
		if p.before != nil {
			p.before.placeIn(l).next = p.next
			continue
		}
		f.earn(cost)
		if l.served += cost; l.served >= f.turn() {
			c.arrivals++
			l.served, l.rank = 0, c.arrivals
		}
		if p.next != nil {
			c.advance(p.next)
		}
	}
	w.state, w.places = gone, nil
}
