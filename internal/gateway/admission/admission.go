// Package admission decides which submissions a gateway takes, and when. It has no clock and sends nothing.
//
// A submission goes on at once if there is room for it in three places:
//
//  1. The gateway's window limits the work that has been accepted and is not yet saved.
//  2. Each chain's window limits its work from accepted until the chain has run it.
//  3. The registry's quotas limit the bytes of each chain, and of the gateway (quota.go).
//
// Otherwise it waits in its chains' queues, where callers take turns, and it is refused if that wait would be too long
// (queue.go). A window starts small, and follows what its stage gets done (window.go). The gateway's also narrows while its
// lines are full (lines.go). A chain that stands still gets only the little that would hold up other chains' work, and one that
// is suspended gets nothing. One that the log has flagged gets only transactions, and only while it works (chain.go).
package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrOverloaded is the refusal of a gateway that is full.
var ErrOverloaded = refusal.New(refusal.Overloaded, "the gateway has all the work that it can take").After(retryAfter)

var (
	errStalled = refusal.New(refusal.Unavailable, "storage or the sequencers are not answering").After(2 * retryAfter)
	errSender  = refusal.New(refusal.SenderOverload, "the sender has too much in flight").After(retryAfter)
)

// Control applies the rules. The claims that Admit takes come back either through Withdraw, or through Saved and then
// Answered or ReleaseWhenRun.
type Control struct {
	net  *wire.Network
	self uint8
	view *view.View

	gate     gate
	window   window
	saving   timing.Estimate
	moved    time.Time     // when something was last saved, or nothing was unsaved
	pause    time.Duration // see pauseAt; as of moved
	stood    time.Time     // when a wait of over mostInStage for that last ended
	parked   int           // the cost that is
	chains   []*chain      // by wire.ChainID, so the first is nil
	awake    []*chain      // those that are not at rest, or have only just come to it
	accounts map[Caller]*account
	swept    time.Time // when callers were last forgotten

	backlog  backlog  // of all chains
	turns    []*flow  // those with a submission that waits for its turn
	changed  bool     // one of those may have become free to go since the last Release
	shedding []*chain // whose waiting bundles Release has yet to review in this slot
	arrivals uint64   // the last rank given

	quota  quota // the gateway's
	quotas ledger.Quotas
	quoted *wire.Network // the registry that quotas last followed
}

// New returns the control of an idle gateway.
func New(n *wire.Network, gateway uint8, v *view.View) *Control {
	c := &Control{
		net: n, self: gateway, view: v, window: newWindow(gatewayWindow), chains: []*chain{nil},
		accounts: map[Caller]*account{}, quotas: ledger.NewQuotas(n), quoted: n.Clone(),
	}
	c.gate.floods = map[*flow]*gateRoom{}
	c.gate.publish()
	c.gate.intake.Store(MaxUnsaved)
	c.NoteRegistry()
	return c
}

// NoteRegistry must follow each change of the registry.
func (c *Control) NoteRegistry() {
	for id := wire.ChainID(len(c.chains)); c.net.HasChain(id); id++ {
		c.chains = append(c.chains, newChain(id, c.net.Chain(id).Name))
	}
	now := c.net.Clone()
	c.quotas.Amend(c.quoted, now)
	c.quoted, c.changed = now, true
	for _, chain := range c.chains[1:] {
		c.wake(chain.id).suspended, chain.news = c.net.Suspended(chain.id), true
	}
	c.followQuotas()
}

// Observe takes each slot's overview.
func (c *Control) Observe(p *wire.ProvenSlice, now time.Time) {
	slot, params := p.Header.Slot, c.net.Params
	c.awake = slices.DeleteFunc(c.awake, func(chain *chain) bool {
		chain.awake = !chain.idle()
		return !chain.awake
	})
	for _, id := range p.Header.Lagging {
		c.wake(id)
	}
	unseen := slot // the first that some batch's gateway had not seen at the seal. It went by the quotas of all before
	for i := range p.Slice.Batches {
		last := p.Slice.Batches[i].Header.LastSlot
		unseen = min(unseen, last-min(last, wire.GrantedLife(params))+1)
	}
	c.quotas.ChargeSlot(c.net, p, unseen) // never less than the sequencers do
	for _, work := range wire.TotalsOf(p).Chains {
		c.wake(work.Chain).ordered(slot, params)
	}
	c.followQuotas()
	for _, report := range p.Slice.Reports {
		chain := c.chains[report.Chain]
		chain.reported(slot, report.Slot)
		c.release(chain, min(chain.ran, chain.unfollowed), now)
	}
	c.window.own = c.ownDelay(now)
	c.window.adjust(now, c.view.LinesFull)
	c.shedding = c.shedding[:0]
	bounds := lagBoundsOf(params, c.view.RoundTrip)
	for _, chain := range c.awake {
		_, flagged := slices.BinarySearch(p.Header.Lagging, chain.id)
		c.tellDelays(chain)
		chain.advance(slot, now, flagged, bounds)
		chain.bundles = slices.DeleteFunc(chain.bundles, func(w *Waiter) bool { return w.state == gone })
		if len(chain.bundles) > 0 && chain.sheds(now) {
			c.shedding = append(c.shedding, chain)
		}
	}
	c.forgetCallers(now)
	c.changed = true
}

// ownDelay is what saving takes without a queue: about three round trips and two slots. So does the way from there to final.
//
// While a quorum has no member to spare, as without a zone, the log stands whenever one machine does. It then takes all that has
// waited at once, so a narrower window would only refuse work. Slots then count as being as far apart as those pauses.
func (c *Control) ownDelay(now time.Time) time.Duration {
	apart := c.view.Interval
	if c.view.BareQuorum && c.window.held > 0 { // the next pause must not wear off the memory of the last
		apart = max(apart, c.pause)
	} else if c.view.BareQuorum {
		apart = max(apart, c.pauseAt(now))
	}
	return 3*c.view.RoundTrip + 2*apart
}

// pauseAt is the longest time for which work has lately waited with nothing being saved. It is forgotten as slowly as patience grows.
func (c *Control) pauseAt(now time.Time) time.Duration {
	return c.pause - now.Sub(c.moved).Abs()/patienceDivisor
}

// tellDelays gives a chain's window the network's present delays.
func (c *Control) tellDelays(chain *chain) {
	w := &chain.window
	w.first = chainWindow.first + int(time.Duration(chainWindow.first)*c.view.RoundTrip/firstTrip)
	// While a chain keeps up with the log, a delay like that of saving is the network's, and no queue.
	if w.own, w.before, w.excused = c.window.own, c.saving.Mean(), 0; !chain.lagged {
		w.excused = max(w.before-w.own, 0)
	}
}

// wake returns a chain that is up to date. Slots pass over those at rest, so that idle chains cost nothing.
func (c *Control) wake(id wire.ChainID) *chain {
	chain := c.chains[id]
	if !chain.awake {
		chain.awake, c.awake = true, append(c.awake, chain)
		w := &chain.window
		w.adjusted, w.lastGap, w.gap = c.window.adjusted, c.window.lastGap, c.window.gap
		c.tellDelays(chain)
		w.setLimits()
		c.followQuota(chain)
	}
	return chain
}

// Awake yields all chains whose Health may have changed in the last slot, or since.
func (c *Control) Awake(yield func(wire.ChainID) bool) {
	for _, chain := range c.awake {
		if !yield(chain.id) {
			return
		}
	}
}

// Late returns the refusal of a submission that has had to wait for its first turn, if there is one.
//
// A late turn shows that the gateway is busy, but not with whose work. So it costs only those that have much in the gateway.
func (c *Control) Late(claims []Claim, arrived, now time.Time) *refusal.Error {
	if waited := now.Sub(arrived); waited <= leastPatience || (waited <= lateTurn && !c.window.refusing(now)) {
		return nil
	}
	for _, claim := range claims {
		if f := c.flowOf(claim); (f.unsaved+f.waiting)*len(c.accounts)*f.account.flows >= gatewayWindow.least {
			return f.chain.errFull
		}
	}
	return nil
}

// Stalled returns the refusal of all submissions while nothing is being saved, or nil.
func (c *Control) Stalled(now time.Time) *refusal.Error {
	if c.window.held > 0 && now.Sub(c.moved) >= stalledAfter+c.window.own {
		return errStalled
	}
	return nil
}

// Stop returns the refusal of a chain that gets no bundles, or no transactions, or else nil.
func (c *Control) Stop(id wire.ChainID, bundle bool) *refusal.Error {
	switch chain := c.chains[id]; {
	case chain.suspended:
		return chain.errSuspended
	case chain.stuck && !chain.hastens() && (bundle || !chain.drains):
		return chain.errStuck
	}
	return nil
}

// Admit takes the claims of a submission that Wait or Release has let go.
func (c *Control) Admit(claims []Claim, now time.Time) {
	if c.window.held == 0 {
		c.pause, c.moved = c.pauseAt(now), now
	}
	for i, claim := range claims {
		f, cost := c.flowOf(claim), claim.cost()
		claims[i].mark = mark{left: c.window.left, age: max(now.Sub(c.moved), 0)}
		c.window.enter(cost)
		f.chain.window.enter(cost)
		f.chain.admitted++
		f.chain.legs++
		f.flying += cost
		f.spent, f.account.spent = f.spent+spending(claim.bytes), f.account.spent+spending(claim.bytes)
		c.countUnsaved(f, claim, 1)
	}
}

// AdmitUnbatched is Admit for a submission that goes in no batch, or else returns its refusal. It needs only the gateway's
// room: a dead chain's window stays full, and an expired bundle is owed its answer all the same.
func (c *Control) AdmitUnbatched(claims []Claim, now time.Time) *refusal.Error {
	for _, claim := range claims {
		switch f := c.flowOf(claim); {
		case f.account.owesForForgeries(claim, now):
			return errForged
		case !c.gatewayAdmits(f, claim):
			return f.chain.errFull
		}
	}
	c.Admit(claims, now)
	return nil
}

func (c *Control) countUnsaved(f *flow, claim Claim, sign int) {
	f.unsaved += sign * claim.cost()
	c.quota.unsaved += sign * int(claim.bytes)
	f.chain.quota.unsaved += sign * int(claim.bytes)
}

// Withdraw gives back the claims of a submission that will not be saved.
func (c *Control) Withdraw(claims []Claim) {
	for _, claim := range claims {
		f, cost := c.flowOf(claim), claim.cost()
		c.window.enter(-cost)
		f.chain.window.enter(-cost)
		f.chain.legs--
		f.flying -= cost
		c.countUnsaved(f, claim, -1)
	}
	c.changed = true
}

// Park has an unsaved submission count in no window, until Unpark or WithdrawParked. A caller with much parked is refused.
func (c *Control) Park(claims []Claim) {
	c.Withdraw(claims)
	c.countParked(claims, 1)
}

// Unpark undoes Park, unless a quota is used up or a window has no room.
func (c *Control) Unpark(claims []Claim, now time.Time) bool {
	full := func(claim Claim) bool { // it has had its turn, and a queue would always take the chain's room first
		f := c.flowOf(claim)
		return f.flying >= 2*f.chain.window.limit || !c.gatewayAdmits(f, claim)
	}
	if c.OverQuota(claims) || slices.ContainsFunc(claims, full) {
		return false
	}
	c.WithdrawParked(claims)
	c.Admit(claims, now)
	return true
}

// WithdrawParked is Withdraw after Park.
func (c *Control) WithdrawParked(claims []Claim) { c.countParked(claims, -1) }

func (c *Control) countParked(claims []Claim, sign int) {
	for _, claim := range claims {
		c.flowOf(claim).parked += sign * claim.cost()
		c.parked += sign * claim.cost()
	}
}

// Saved moves a submission from the gateway's window on to its chains. It must be in the newest slot.
func (c *Control) Saved(claims []Claim, admitted, now time.Time) {
	took := now.Sub(admitted)
	for _, claim := range claims {
		f := c.flowOf(claim)
		c.countUnsaved(f, claim, -1)
		c.window.pass(claim.cost(), claim.mark, took, c.view.Interval, now)
		f.chain.saved(f, claim.cost(), c.view.Header.Slot, now)
	}
	if c.saving.Observe(took); now.Sub(c.moved) > mostInStage+c.window.own {
		c.stood = now
	}
	c.pause = max(c.pauseAt(now), min(now.Sub(c.moved), stalledAfter))
	c.moved, c.changed = now, true
}

// Answered takes the outcome of a transaction that was saved in a slot. It shows that the chain has run all up to there.
func (c *Control) Answered(id wire.ChainID, slot wire.Slot, now time.Time) {
	c.chains[id].answered = true
	c.release(c.chains[id], slot, now)
}

// ReleaseWhenRun has the chain's report on a slot stand for Answered. That is for a bundle, which may then wait for a dead
// chain, and for what nobody follows to its outcome.
func (c *Control) ReleaseWhenRun(id wire.ChainID, slot wire.Slot, now time.Time) {
	chain := c.chains[id]
	chain.unfollowed = max(chain.unfollowed, slot)
	c.release(chain, min(chain.ran, chain.unfollowed), now)
}

// release ends the time in a chain's window of all that was saved up to a slot.
func (c *Control) release(chain *chain, through wire.Slot, now time.Time) {
	for len(chain.unrun) > 0 && chain.unrun[0].slot <= through {
		run := chain.unrun[0]
		chain.unrun[0], chain.unrun = unrun{}, chain.unrun[1:]
		run.flow.flying, chain.legs = run.flow.flying-run.cost, chain.legs-run.legs
		chain.window.pass(run.cost, run.mark, now.Sub(run.saved), c.view.Interval, now)
		if chain.window.setLimits(); chain.window.held >= chain.window.limit && run.flow.waiting > 0 { // so nothing leaves the queue
			run.flow.earn(run.cost)
		}
		chain.answered, chain.began, c.changed = true, now, true
	}
}

// Health says how well a chain keeps up.
func (c *Control) Health(id wire.ChainID) view.Chain {
	chain := c.chains[id]
	health := view.Chain{Lag: chain.lag, Flagged: chain.flagged, Stuck: chain.stuck, Shed: chain.shed}
	if c.Stop(id, false) != nil {
		health.Shed = 1
	}
	return health
}

// Overloaded reports whether more comes than the gateway can save. A flood fills its window before any of it is late.
// So may a bare quorum's pauses, for which the window widens.
func (c *Control) Overloaded(now time.Time) bool {
	full := gatewayWindow.first
	if c.view.BareQuorum {
		full = max(full, c.window.limit)
	}
	return c.window.refusing(now) || c.window.held >= full
}

// Queued reports whether work queues at a chain.
func (c *Control) Queued(id wire.ChainID) bool {
	chain := c.chains[id]
	return chain.window.saturated && chain.lag > 0
}

// Load is how much a gateway has taken and not yet saved. All but the bytes are costs.
type Load struct{ Queued, Unsaved, UnsavedBytes, UnsavedLimit int }

// Load returns it.
func (c *Control) Load() Load {
	return Load{c.backlog.cost + c.parked, c.window.held, c.quota.unsaved, c.window.limit}
}
