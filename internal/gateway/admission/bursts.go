package admission

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// Keys are free, so a burst need not come from one sender. An open window takes it all, but what the chain has not been
// tried with waits here, where it is in front of no other caller. The window refuses about what it would if all had gone on.
const (
	// firstBurst is how many legs any chain is tried with. One sender's first flight leaves room in it.
	firstBurst = 2 * firstFlight
	// That counts once more for each burstTrip of the network's round trip, since so much more is merely on its way.
	burstTrip = 25 * time.Millisecond
	// mostGrowth is how many legs a prompt one shows room for, while a burst waits.
	mostGrowth = 16
)

// trial is how much a chain has shown that it can run. That is what it has lately run in the longest wait that a window
// foresees, so steady traffic and its hiccups never reach the limit, and a prompt burst raises it in a few round trips.
type trial struct {
	first int
	shown float64 // legs
	faded time.Time

	// The legs that no report covers yet. Others in the window have been run, and wait for a key, in front of nobody.
	unrun int
	saved []savedLegs // those of them that are in the log, oldest first

	flown   int           // legs of the present flight that have finished
	slowest time.Duration // of those
}

type savedLegs struct {
	slot wire.Slot
	legs int
}

// ordered takes a leg of the newest slot.
func (t *trial) ordered(slot wire.Slot) {
	if n := len(t.saved); n == 0 || t.saved[n-1].slot != slot {
		t.saved = append(t.saved, savedLegs{slot: slot})
	}
	t.saved[len(t.saved)-1].legs++
}

func (t *trial) reported(covered wire.Slot) {
	for ; len(t.saved) > 0 && t.saved[0].slot <= covered; t.saved = t.saved[1:] {
		t.unrun -= t.saved[0].legs
	}
}

func (t *trial) limit() int { return max(t.first, int(t.shown)) }

// finished takes a leg that has left the window. A late one shows less than itself. Prompt ones show more only if they
// went in with all that the limit allowed, since steady work is prompt however near the chain is to its capacity. And
// that takes a whole flight, since the first of any flight are prompt.
func (t *trial) finished(w *window, delay time.Duration) {
	worth := func(delay time.Duration) float64 { return float64(w.base+w.lateBy) / float64(max(delay, 1)) }
	t.shown += min(worth(delay-w.allowance), 1)
	t.flown, t.slowest = t.flown+1, max(t.slowest, delay)
	if w.heldBack && t.flown < firstBurst {
		return
	}
	if w.heldBack {
		t.shown += firstBurst * (min(max(worth(t.slowest), 1), mostGrowth) - 1)
	}
	t.flown, t.slowest = 0, 0
}

// advance is called for each slot. Nothing fades while work is held up, since that may be the log's doing.
func (t *trial) advance(w *window, answered bool, roundTrip time.Duration, now time.Time) {
	if answered || w.held == 0 {
		t.shown *= math.Exp(-float64(min(now.Sub(t.faded).Abs(), openWait)) / float64(w.longestWait()+w.allowance))
	}
	t.first, t.faded = firstBurst+int(firstBurst*roundTrip/burstTrip), now
}

// untried reports whether the caller has its share of all that the chain has been tried with, and the window would take more.
func (c *chain) untried(caller Caller) bool {
	w := &c.window
	legs := c.trial.limit() + max(w.legs-c.trial.unrun, 0)
	if w.legs < legs {
		return false
	}
	cost := legs * w.held / w.legs
	return cost < w.limit() && w.room(caller, cost) <= 0
}

// burst is a caller's submissions that wait for a chain. They stand in their senders' lines, and the senders take turns.
type burst struct {
	chain   *chain
	caller  Caller
	heads   []*ramped // those that head all their senders' lines, oldest first
	waiting int       // the cost of all
	// credit is the cost that has lately left. Half as much may join whatever the window says, or else a long burst
	// would shut out its caller's other work until its end.
	credit int
}

// backlog is what waits in all of a caller's bursts.
type backlog struct {
	cost    int
	longest *burst // as of the last that joined any
	member  uint64 // that burst's, in the gateway's window
}

// gatewayHasRoom reports whether the gateway's window could take a leg, and all that waits in its caller's bursts. As in the
// window itself, the caller's other chains may together have as much as its heaviest.
func (c *Control) gatewayHasRoom(claim Claim) bool {
	w, all, leg := &c.window, c.inBursts[claim.caller], claim.atGateway()
	forChain := leg.cost
	if b := c.chains[claim.chain].bursts[claim.caller]; b != nil {
		forChain += b.waiting
	}
	if forChain <= c.reserve(claim.caller, claim.chain) {
		return true
	}
	if leg.cost += all.cost; leg.cost <= w.room(claim.caller, w.limit()) || w.outweighed(leg) {
		return true
	}
	if w.members[leg.member].cost > 0 {
		w.noteHeavy(leg)
	}
	return all.longest != nil && all.member != leg.member &&
		w.callers[claim.caller]+leg.cost <= 2*(all.longest.waiting+w.members[all.member].cost)
}

// overdue reports whether its wait is long, and is the chain's doing. A window that sees few outcomes is slow to tell.
func (b *burst) overdue(now time.Time) bool {
	w := &b.chain.window
	return len(b.heads) > 0 && now.Sub(b.heads[0].since) > w.before+w.base+openWait && !w.prompt(w.delay.Mean()-w.allowance)
}

// queues reports whether a leg has to join its caller's burst. None begins while the window goes by a queue that it has measured.
func (c *chain) queues(caller Caller) bool {
	if len(c.bursts) > 0 {
		if b := c.bursts[caller]; b != nil && len(b.heads) > 0 {
			return true
		}
	}
	return c.window.foreseen == 0 && !c.window.queued && c.untried(caller)
}

// joinBurst returns the refusal of a leg for which its caller's burst has no room, or nil.
func (c *Control) joinBurst(w *ramped, claim Claim, now time.Time) *refusal.Error {
	chain, all := c.chains[claim.chain], claim.atChain()
	window, b, cost := &chain.window, chain.bursts[claim.caller], all.cost
	if b != nil {
		all.cost += b.waiting
	}
	switch {
	case !c.gatewayHasRoom(claim):
		c.window.refuse(claim.caller, now)
		return chain.errFull
	case !c.mayWait(w):
	case (b == nil || !b.overdue(now)) && (all.cost <= window.room(claim.caller, window.limit()) || window.outweighed(all)):
		return nil
	case b != nil && b.credit >= 2*cost:
		b.credit -= 2 * cost
		return nil
	}
	window.refuse(claim.caller, now)
	return chain.refuseCaller()
}

// burstOf gives a caller one, unless it has one.
func (c *Control) burstOf(claim Claim) *burst {
	chain := c.chains[claim.chain]
	b := chain.bursts[claim.caller]
	if b == nil {
		b = &burst{chain: chain, caller: claim.caller}
		chain.bursts[claim.caller], c.bursts = b, append(c.bursts, b)
	}
	return b
}

// passBursts takes a submission that heads all its senders' lines. It reports whether that has had its turn on each
// chain, and otherwise has it wait for the next.
func (c *Control) passBursts(w *ramped) bool {
	for ; w.inBurst && w.turns < len(w.claims); w.turns++ {
		if claim := w.claims[w.turns]; c.chains[claim.chain].queues(claim.caller) {
			b := c.burstOf(claim)
			b.heads, w.awaitsTurn = append(b.heads, w), true
			return false
		}
	}
	return true
}

// next returns the submission whose turn has come, or nil. All do if waiting has no use, since the chain is down.
func (b *burst) next(now time.Time) *ramped {
	if len(b.heads) == 0 {
		return nil
	}
	w, chain, window := b.heads[0], b.chain, &b.chain.window
	switch {
	case chain.flagged || chain.suspended:
	case chain.stuck || chain.untried(b.caller):
		return nil
	case window.judge(w.claims[w.turns].atChain(), now) == callerFull:
		return nil
	}
	b.heads[0], b.heads = nil, b.heads[1:]
	w.turns, w.awaitsTurn = w.turns+1, false
	return w
}

// enterBursts takes a submission that begins to wait.
func (c *Control) enterBursts(w *ramped) {
	all := c.inBursts[w.claims[0].caller]
	for _, claim := range w.claims {
		b := c.burstOf(claim)
		if b.waiting += claim.atChain().cost; all.longest == nil || b.waiting > all.longest.waiting {
			all.longest, all.member = b, claim.atGateway().member
		}
	}
	all.cost += costOfAll(w.claims)
	if c.inBursts[w.claims[0].caller] = all; w.heads() {
		c.passBursts(w)
	}
}

// leaveBursts takes a submission whose wait is over.
func (c *Control) leaveBursts(w *ramped) {
	for _, claim := range w.claims {
		b, cost := c.burstOf(claim), claim.atChain().cost
		b.waiting, b.credit = b.waiting-cost, min(b.credit+cost, max(firstBurst, 2*cost))
	}
	caller := w.claims[0].caller
	all := c.inBursts[caller]
	all.cost -= costOfAll(w.claims)
	if c.inBursts[caller] = all; all.cost == 0 {
		delete(c.inBursts, caller)
	}
}

// reviewBursts forgets those that have ended, and tells the windows of the others.
func (c *Control) reviewBursts(now time.Time) {
	needless := 0 // what waits for chains without a queue
	c.bursts = slices.DeleteFunc(c.bursts, func(b *burst) bool {
		if w := &b.chain.window; b.waiting == 0 {
			delete(b.chain.bursts, b.caller)
		} else if !b.chain.stuck && w.prompt(w.delay.Mean()) {
			if needless += b.waiting; b.waiting > w.held {
				w.starved = now
			}
		}
		return b.waiting == 0
	})
	if needless > c.window.held {
		c.window.starved = now
	}
}
