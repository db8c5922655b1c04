// Package admission decides which submissions a gateway takes. It has no clock and sends nothing.
//
// There are three rules:
//
//  1. The gateway's window limits the work that has been accepted and is not yet saved.
//  2. Each chain's window limits its work from accepted to final.
//  3. The registry's quotas limit the bytes of each chain, and of the gateway.
//
// Beside them, a chain that stands still or is suspended gets nothing. A window is wide until its work is late, and then
// narrows to what leaves it within a target delay (window.go). The gateway's also narrows while its lines are full
// (lines.go). Callers share each window equally (shares.go).
//
// Before all that, a bundle that may hold a hot key waits for its turn (holds.go), and a burst waits until its chain has
// shown that it can run so much, whether it is one sender's (ramps.go) or has many keys (bursts.go).
package admission

import (
	"hash/maphash"
	"slices"
	"strconv"
	"time"

	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrOverloaded is the refusal of a gateway that is full.
var ErrOverloaded = refusal.New(refusal.Overloaded, "the gateway has all the work that it can take").After(retryAfter)

var (
	errStalled = refusal.New(refusal.Unavailable, "storage or the sequencers are not answering").After(2 * retryAfter)
	errSender  = refusal.New(refusal.SenderOverload, "the sender has too much in flight").After(retryAfter)
	errQuota   = refusal.New(refusal.OverQuota, "the byte quota is used up").After(retryAfter)
)

// seed keeps anyone from choosing whose account to share. Only the equality of hashes matters, so runs still replay.
var seed = maphash.MakeSeed()

// Caller is whoever hands submissions in: an API key or an address.
type Caller uint64

// CallerOf gives equal names the same Caller.
func CallerOf(name any) Caller { return Caller(maphash.Comparable(seed, name)) }

// String is a name that no other caller has.
func (c Caller) String() string { return "#" + strconv.FormatUint(uint64(c), 36) }

// costOf is what so many bytes of a submission count for in a window.
func costOf(bytes int) int { return 1 + bytes/costBytes }

func costOfAll(claims []Claim) (cost int) {
	for _, claim := range claims {
		cost += costOf(int(claim.bytes))
	}
	return cost
}

// Claim is what one leg takes of the gateway's window and of its chain's.
type Claim struct {
	caller Caller
	// The signer is not verified yet. A forger gains nothing by that, since each caller's senders are its own.
	sender uint64
	chain  wire.ChainID
	bytes  int32
}

// NewClaim weighs a leg. It is safe for concurrent use.
func NewClaim(caller Caller, signer *sig.PublicKey, chain wire.ChainID, bytes int) Claim {
	return Claim{caller, maphash.Bytes(seed, signer[:]) + uint64(caller), chain, int32(bytes)}
}

// Caller is whoever handed the leg in.
func (c Claim) Caller() Caller { return c.caller }

// Sender is equal for the legs that one caller hands in for one signer and chain.
func (c Claim) Sender() uint64 { return c.sender + uint64(c.chain) }

func (c Claim) atGateway() charge {
	return charge{c.caller, uint64(c.caller) + uint64(c.chain), costOf(int(c.bytes))}
}

func (c Claim) atChain() charge { return charge{c.caller, c.sender, costOf(int(c.bytes))} }

// Control applies the rules. The claims that Admit takes come back either through Withdraw, or through Saved and then
// Finished or ReleaseWhenRun.
type Control struct {
	net  *wire.Network
	self uint8
	view *view.View

	gate         gate
	window       window
	unsavedBytes int
	moved        time.Time // when something was last saved, or nothing was unsaved
	chains       []*chain  // by wire.ChainID, so the first is nil
	ramps        []*ramp   // of all chains, oldest first
	watched      []*ramp   // those whose first waiter may wait for nothing but them
	bursts       []*burst  // of all chains, oldest first
	inBursts     map[Caller]backlog
	ramped       shares // what waits in ramps
	quotas       ledger.Quotas
	quoted       *wire.Network // the registry that quotas last followed
}

// New returns the control of a gateway, with open windows.
func New(n *wire.Network, gateway uint8, v *view.View) *Control {
	c := &Control{
		net: n, self: gateway, view: v, window: newWindow(gatewayWindow), chains: []*chain{nil},
		ramped: newShares(), inBursts: map[Caller]backlog{}, quotas: ledger.NewQuotas(n), quoted: n.Clone(),
	}
	c.gate.intake.Store(MaxUnsaved)
	c.NoteRegistry()
	return c
}

// NoteRegistry must follow each change of the registry.
func (c *Control) NoteRegistry() {
	for id := wire.ChainID(len(c.chains)); c.net.HasChain(id); id++ {
		c.chains = append(c.chains, newChain(c.net.Chain(id).Name))
	}
	for i, chain := range c.chains[1:] {
		chain.suspended = c.net.Suspended(wire.ChainID(i + 1))
	}
	now := c.net.Clone()
	c.quotas.Amend(c.quoted, now)
	c.quoted = now
}

// Observe takes each slot's overview.
func (c *Control) Observe(p *wire.ProvenSlice, now time.Time) {
	slot, params := p.Header.Slot, c.net.Params
	for i := range p.Slice.Batches {
		header := &p.Slice.Batches[i].Header
		sealed := header.LastSlot - min(header.LastSlot, wire.GrantedLife(params))
		c.quotas.Charge(c.net, p.Header.Time, header, sealed) // never less than the sequencers do
		for _, section := range header.Sections {
			c.chains[section.Chain].ordered(slot, params)
		}
	}
	for _, report := range p.Slice.Reports {
		c.chains[report.Chain].reported(slot, report.Slot, now)
	}
	// Saving takes about three round trips and two slots, and so does the way from there to final.
	base := 3*c.view.RoundTrip + 2*c.view.Interval
	c.window.base = base
	c.window.adjust(now, c.view.LinesFull)
	bounds := lagBoundsOf(params, c.view.RoundTrip)
	for i, chain := range c.chains[1:] {
		_, flagged := slices.BinarySearch(p.Header.Lagging, wire.ChainID(i+1))
		chain.window.base, chain.window.before = base, c.window.delay.Mean()
		if chain.window.allowance = 0; !chain.lagged {
			chain.window.allowance = max(chain.window.before-base, 0)
		}
		chain.trial.advance(&chain.window, chain.answered, c.view.RoundTrip, now)
		chain.advance(slot, now, flagged, bounds)
	}
	c.forgetRamps(now)
	c.reviewBursts(now)
}

// Late returns the refusal of a submission that has had to wait for its first turn, if there is one.
//
// A late turn shows that the gateway is busy, but not with whose work. So it costs only those that have much in its window.
func (c *Control) Late(claims []Claim, arrived, now time.Time) *refusal.Error {
	heavy := func(claim Claim) bool { return c.window.hasShareOf(claim.atGateway(), gatewayWindow.least) }
	if now.Sub(arrived) > c.window.wait() && slices.ContainsFunc(claims, heavy) {
		return ErrOverloaded
	}
	return nil
}

// Stalled returns the refusal of all submissions while nothing is being saved, or nil.
func (c *Control) Stalled(now time.Time) *refusal.Error {
	if c.stalled(now) {
		return errStalled
	}
	return nil
}

func (c *Control) stalled(now time.Time) bool {
	return c.window.held > 0 && now.Sub(c.moved) >= stalledAfter+c.window.base
}

// Stop returns the refusal of a chain that gets nothing, or nil.
func (c *Control) Stop(id wire.ChainID) *refusal.Error {
	switch chain := c.chains[id]; {
	case chain.suspended:
		return chain.errSuspended
	case chain.stuck:
		return chain.errStuck
	}
	return nil
}

// Admit takes all of a submission's claims, or none. One that goes in no batch is not held to the quotas, nor to its
// chains' windows: a dead chain's stays full, and an expired bundle is owed its answer all the same.
func (c *Control) Admit(claims []Claim, batched bool, now time.Time) *refusal.Error {
	for _, claim := range claims {
		if no := c.judge(claim, batched, now); no != nil {
			return no
		}
		if no := c.overQuota(claim.chain); no != nil && batched {
			return no
		}
	}
	c.enterGateway(claims, now)
	for _, claim := range claims {
		chain := c.chains[claim.chain]
		chain.window.add(claim.atChain())
		chain.admitted++
		chain.trial.unrun++
	}
	return nil
}

func (c *Control) judge(claim Claim, batched bool, now time.Time) *refusal.Error {
	chain, atChain := c.chains[claim.chain], fits
	if batched {
		atChain = chain.window.judge(claim.atChain(), now)
	}
	switch atChain {
	case memberFull:
		chain.refused++
		return errSender
	case callerFull:
		return chain.refuseCaller()
	case fits:
	}
	switch verdict := c.judgeAtGateway(claim, now); {
	case verdict == memberFull:
		return chain.errFull
	case verdict == callerFull || c.window.held >= MaxUnsaved:
		return ErrOverloaded
	}
	return nil
}

func (c *Control) judgeAtGateway(claim Claim, now time.Time) verdict {
	w, leg := &c.window, claim.atGateway()
	v := w.shares.judge(leg, w.limit())
	if v == fits || leg.cost <= c.reserve(claim.caller, claim.chain) {
		return fits
	}
	w.refuse(claim.caller, now)
	return v
}

// reserve is the cost that a caller may add to the gateway's window for a chain, however full that is. Each pair of caller
// and chain can have an equal share of the narrowest window, and at most half of it. A window can narrow to less than a
// flood already holds, and the caller's other chains must not pay for that.
func (c *Control) reserve(caller Caller, chain wire.ChainID) int {
	w := &c.window
	pairs, held := len(w.members), w.members[Claim{caller: caller, chain: chain}.atGateway().member].cost
	if held == 0 {
		pairs++
	}
	return min(w.limit(), w.least)/max(pairs, 2) - held
}

func (c *Control) overQuota(id wire.ChainID) *refusal.Error {
	// spent reports whether a bucket has no burst left once our unsaved bytes are charged to it.
	spent := func(bucket ledger.Bucket, unsaved int, quota uint64) bool {
		now := c.view.Header.Time
		return bucket.Charge(now, uint64(unsaved), quota).Debt(now) >= ledger.QuotaBurst
	}
	switch chain := c.chains[id]; {
	case spent(c.quotas.Gateway(c.self), c.unsavedBytes, c.net.Gateway(c.self).Quota):
		return errQuota
	case spent(c.quotas.Chain(id), chain.unsavedBytes, c.net.Chain(id).Quota):
		return chain.errQuota
	}
	return nil
}

// OverQuota reports whether one of the quotas that these claims count against is used up.
func (c *Control) OverQuota(claims []Claim) bool {
	return slices.ContainsFunc(claims, func(claim Claim) bool { return c.overQuota(claim.chain) != nil })
}

// Withdraw gives back the claims of a submission that will not be saved.
func (c *Control) Withdraw(claims []Claim) {
	c.Park(claims)
	c.WithdrawParked(claims)
}

// Park has an unsaved submission count in its chains' windows alone, until Unpark or WithdrawParked.
func (c *Control) Park(claims []Claim) {
	for _, claim := range claims {
		c.leaveGateway(claim)
	}
}

// Unpark undoes Park, unless a quota is used up or the gateway's window has no room.
func (c *Control) Unpark(claims []Claim, now time.Time) bool {
	full := func(claim Claim) bool { return c.judgeAtGateway(claim, now) != fits }
	if c.OverQuota(claims) || c.window.held >= MaxUnsaved || slices.ContainsFunc(claims, full) {
		return false
	}
	c.enterGateway(claims, now)
	return true
}

// WithdrawParked is Withdraw after Park.
func (c *Control) WithdrawParked(claims []Claim) {
	for _, claim := range claims {
		c.chains[claim.chain].window.remove(claim.atChain())
		c.chains[claim.chain].trial.unrun--
	}
}

// Saved ends a submission's time in the gateway's window.
func (c *Control) Saved(claims []Claim, arrived, now time.Time) {
	if c.stalled(now) {
		c.window.resume(now)
		for _, chain := range c.chains[1:] {
			chain.window.resume(now)
		}
	}
	for _, claim := range claims {
		c.leaveGateway(claim)
		c.chains[claim.chain].trial.ordered(c.view.Header.Slot)
	}
	c.window.passed(costOfAll(claims), now.Sub(arrived), now)
	c.moved = now
}

func (c *Control) enterGateway(claims []Claim, now time.Time) {
	if c.window.held == 0 {
		c.moved = now
	}
	for _, claim := range claims {
		c.window.add(claim.atGateway())
		c.unsavedBytes += int(claim.bytes)
		c.chains[claim.chain].unsavedBytes += int(claim.bytes)
	}
}

func (c *Control) leaveGateway(claim Claim) {
	c.window.remove(claim.atGateway())
	c.unsavedBytes -= int(claim.bytes)
	c.chains[claim.chain].unsavedBytes -= int(claim.bytes)
}

// Finished ends a saved leg's time in its chain's window.
func (c *Control) Finished(claim Claim, saved, now time.Time) {
	c.chains[claim.chain].finish(claim, saved, now)
}

// ReleaseWhenRun has a saved leg count until the log shows that its chain has run a slot. That is for a bundle, which
// may then wait for a dead chain, and for what nobody follows to its outcome.
func (c *Control) ReleaseWhenRun(claim Claim, slot wire.Slot, saved, now time.Time) {
	if chain := c.chains[claim.chain]; slot <= chain.ran {
		chain.finish(claim, saved, now)
	} else {
		chain.unrun = append(chain.unrun, unrun{claim, slot, saved})
	}
}

// Health says how well a chain keeps up.
func (c *Control) Health(id wire.ChainID) view.Chain {
	chain := c.chains[id]
	health := view.Chain{Lag: chain.lag, Flagged: chain.flagged, Stuck: chain.stuck, Shed: chain.shed}
	if c.Stop(id) != nil {
		health.Shed = 1
	}
	return health
}

// Overloaded reports whether work queues in the gateway's window. A flood fills that before any of it is late.
func (c *Control) Overloaded() bool {
	return c.window.queued || c.window.held > gatewayWindow.leastOpen/2
}

// Queued reports whether work queues in a chain's window.
func (c *Control) Queued(id wire.ChainID) bool { return c.chains[id].window.queued }

// Unsaved returns the cost and the bytes in the gateway's window, and its limit.
func (c *Control) Unsaved() (cost, bytes, limit int) {
	return c.window.held, c.unsavedBytes, c.window.limit()
}
