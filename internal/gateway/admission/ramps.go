package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// What is in the log runs in order, so all that one sender has put there is in front of its chain's other senders. A
// window learns what is too much only when work leaves it, and by then a flood can have filled it for many seconds.
// So a sender starts small, as TCP does, and the rest of its burst waits here, in front of nobody.
const (
	// firstFlight is how many legs a sender may have in a chain's window until the chain has shown that it can run more.
	firstFlight = 128
	// maxRamped is the cost that may wait, for all senders together.
	maxRamped = MaxUnsaved
)

// ramp limits a sender that has reached firstFlight. The limit doubles in a round trip while its work is prompt, and
// settles where that waits for queueTarget. That is not late, so no window narrows because of one sender.
type ramp struct {
	chain   *chain
	sender  uint64
	limit   float64   // of legs
	most    int       // that the sender has held. A limit far above that would be untried
	needed  time.Time // when it last held firstFlight
	slowed  time.Time // when its work last waited longer than that
	waiters []*ramped // oldest first
	waiting int       // their cost
	watched bool

	atKey    int          // the sender's bundles that have left this line, and wait in Holds
	keyChain wire.ChainID // their HeldChain
}

// behindHolds reports whether a submission with this HeldChain would pass a bundle of the sender that waits in Holds.
// One for the same chain does not, since it joins that queue.
func (r *ramp) behindHolds(held wire.ChainID) bool { return r.atKey > 0 && r.keyChain != held }

// Detain has a sender's later submissions wait while a bundle waits in Holds, until Discharge.
func (c *Control) Detain(claims []Claim, held wire.ChainID) {
	for _, claim := range claims {
		r := c.startRamp(claim)
		r.atKey, r.keyChain = r.atKey+1, held
	}
}

// Discharge undoes Detain.
func (c *Control) Discharge(claims []Claim) {
	for _, claim := range claims {
		c.chains[claim.chain].ramps[claim.sender].atKey--
	}
}

// ramped is a submission that waits. It stands in the line of each of its legs' senders, so that none of their later calls
// passes it on any chain. All lines are in the order of arrival, so the oldest submission heads each of its own.
type ramped struct {
	submission any
	claims     []Claim
	held       wire.ChainID
	ramps      []*ramp // by claim
	since      time.Time

	inBurst    bool // its senders have little in flight, and it takes a turn in its caller's burst on each chain
	turns      int  // that it has had
	awaitsTurn bool // it is among a burst's heads
}

func (w *ramped) whole() charge {
	return charge{w.claims[0].caller, w.claims[0].sender, costOfAll(w.claims)}
}

// heads reports whether it is first in all its lines.
func (w *ramped) heads() bool {
	return !slices.ContainsFunc(w.ramps, func(r *ramp) bool { return r.waiters[0] != w })
}

// due reports whether all its lines are open.
func (w *ramped) due() bool {
	for i, r := range w.ramps {
		if r.behindHolds(w.held) || !r.opensFor(w.claims[i].atChain()) {
			return false
		}
	}
	return true
}

func (r *ramp) held() int { return r.chain.window.members[r.sender].legs }

// full never holds for a caller that has less than the others. The queue is then theirs, and the window shares it out.
func (r *ramp) full(caller Caller) bool {
	w := &r.chain.window
	return r.held() >= int(r.limit) && w.callers[caller]*len(w.callers) >= w.held
}

// finished takes a leg that has left the chain's window.
func (r *ramp) finished(delay time.Duration, now time.Time) {
	switch queue := delay - r.chain.window.base; {
	case queue <= queueTarget/2:
		r.limit++
	case queue <= queueTarget: // twice as much would be far too much
		r.limit += 0.25
	default:
		r.limit, r.slowed = r.limit-0.25, now
	}
	r.limit = max(min(r.limit, float64(2*r.most)), firstFlight)
}

// holdsBack reports whether a submission with this HeldChain has to wait because of its sender's own earlier ones.
func (r *ramp) holdsBack(caller Caller, held wire.ChainID) bool {
	n := len(r.waiters)
	return r.behindHolds(held) || r.full(caller) || n > 0 && (!r.waiters[n-1].inBurst || r.held()+n >= int(r.limit))
}

// Wait reports whether a submission has to wait, for its sender's earlier ones or in its caller's burst. If so it is either
// refused, or kept until Release. held is its HeldChain.
func (c *Control) Wait(submission any, claims []Claim, held wire.ChainID, now time.Time) (waits bool, _ *refusal.Error) {
	var w *ramped
	for _, claim := range claims {
		if r := c.rampOf(claim, now); r != nil && r.holdsBack(claim.caller, held) {
			if w = (&ramped{submission: submission, claims: claims, held: held, since: now}); !c.hasRoom(r, w, claim.atChain(), now) {
				r.chain.window.refuse(claim.caller, now)
				r.chain.refused++
				return true, errSender
			}
		}
	}
	for i := 0; i < len(claims) && (w == nil || w.inBurst); i++ {
		chain := c.chains[claims[i].chain]
		if r := chain.ramps[claims[i].sender]; (r != nil && len(r.waiters) > 0) || chain.queues(claims[i].caller) {
			w = &ramped{submission: submission, claims: claims, held: held, since: now, inBurst: true}
			if no := c.joinBurst(w, claims[i], now); no != nil {
				return true, no
			}
		}
	}
	if w == nil {
		return false, nil
	}
	for _, claim := range claims {
		r := c.startRamp(claim)
		r.waiters, r.waiting, w.ramps = append(r.waiters, w), r.waiting+claim.atChain().cost, append(w.ramps, r)
		c.watch(r)
	}
	if c.ramped.add(w.whole()); w.inBurst {
		c.enterBursts(w)
	}
	return true, nil
}

// watch has Release look at a line.
func (c *Control) watch(r *ramp) {
	if !r.watched {
		r.watched, c.watched = true, append(c.watched, r)
	}
}

// rampOf returns nil for a sender that has little in flight, and nothing waiting.
func (c *Control) rampOf(claim Claim, now time.Time) *ramp {
	chain := c.chains[claim.chain]
	held := chain.window.members[claim.sender].legs
	if held < firstFlight {
		return chain.ramps[claim.sender]
	}
	r := c.startRamp(claim)
	r.most, r.needed = max(r.most, held), now
	chain.window.noteHeavy(claim.atChain())
	return r
}

// startRamp gives a sender one, unless it has one.
func (c *Control) startRamp(claim Claim) *ramp {
	chain := c.chains[claim.chain]
	r := chain.ramps[claim.sender]
	if r == nil {
		r = &ramp{chain: chain, sender: claim.sender, limit: firstFlight}
		chain.ramps[claim.sender], c.ramps = r, append(c.ramps, r)
	}
	return r
}

// hasRoom lets a sender have as much waiting as it could have in the window, unless it goes on sending though the wait
// is long: its oldest waiter is overdue, or the chain is at its capacity and half a flight waits. The limit swings up to
// about twice queueTarget of work, so a whole flight before a whole flight would take over a second.
func (c *Control) hasRoom(r *ramp, w *ramped, leg charge, now time.Time) bool {
	window := &r.chain.window
	if len(r.waiters) > 0 && now.Sub(r.waiters[0].since) > window.before+window.base+openWait ||
		len(r.waiters) >= int(r.limit)/2 && now.Sub(r.slowed).Abs() < calmAfter {
		return false
	}
	return window.members[r.sender].cost+r.waiting+leg.cost <= window.limit()*memberFactor/(memberFactor+1) && c.mayWait(w)
}

// mayWait bounds all that waits.
func (c *Control) mayWait(w *ramped) bool {
	return c.ramped.judge(w.whole(), maxRamped) == fits && c.ramped.held < 2*maxRamped
}

// Release hands back the submissions whose wait is over. The function must offer each to Admit, or refuse it.
func (c *Control) Release(now time.Time, release func(submission any)) {
	for _, b := range c.bursts {
		for w := b.next(now); w != nil; w = b.next(now) {
			c.releaseFrom(w.ramps[0], now, release)
		}
	}
	for _, r := range c.watched {
		c.releaseFrom(r, now, release)
	}
	c.watched = slices.DeleteFunc(c.watched, func(r *ramp) bool {
		r.watched = len(r.waiters) > 0 && !r.waiters[0].awaitsTurn
		return !r.watched
	})
}

// releaseFrom serves a line, and those that get a new head by that.
func (c *Control) releaseFrom(first *ramp, now time.Time, release func(submission any)) {
	for moved := []*ramp{first}; len(moved) > 0; {
		next := moved[len(moved)-1]
		if moved = moved[:len(moved)-1]; len(next.waiters) == 0 {
			continue
		}
		w := next.waiters[0]
		if w.awaitsTurn || !w.heads() || !c.passBursts(w) {
			continue
		}
		if !w.due() {
			c.watch(next)
			continue
		}
		for i, r := range w.ramps {
			r.waiters[0], r.waiters, r.waiting = nil, r.waiters[1:], r.waiting-w.claims[i].atChain().cost
		}
		if c.ramped.remove(w.whole()); w.inBurst {
			c.leaveBursts(w)
		}
		release(w.submission)
		for _, r := range w.ramps {
			if r.most = max(r.most, r.held()); !w.inBurst {
				r.needed = now
			}
		}
		moved = append(moved, w.ramps...)
	}
}

// opensFor also holds if waiting has no use: the chain is down, or none of the sender's work is left to make room.
func (r *ramp) opensFor(next charge) bool {
	chain := r.chain
	switch {
	case chain.flagged || chain.suspended:
		return true
	case chain.stuck:
		return false
	}
	return r.held() == 0 || (!r.full(next.caller) && chain.window.shares.judge(next, chain.window.limit()) == fits)
}

// forgetRamps has the senders that have been calm start small again.
func (c *Control) forgetRamps(now time.Time) {
	c.ramps = slices.DeleteFunc(c.ramps, func(r *ramp) bool {
		calm := len(r.waiters)+r.atKey == 0 && now.Sub(r.needed).Abs() > calmAfter && r.held() < firstFlight
		if calm {
			delete(r.chain.ramps, r.sender)
		}
		return calm
	})
}
