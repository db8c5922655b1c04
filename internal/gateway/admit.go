package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxFlights bounds the submissions being followed, and maxWatchers the callers waiting for them: two seconds
	// at 160,000 a second, in about 200 MB.
	maxFlights  = 320_000
	maxWatchers = 2 * maxFlights
	// strainLasts is how long a chain is held to its share after trouble, and its senders to a small allowance.
	// Holding a flood back ends the trouble, so without this the flood would return at once.
	strainLasts = 5 * time.Second
	// chainShare is the part of the window that one strained chain may fill, so that its flood leaves others room.
	chainShare = 0.75
)

// maxUnsavedBytes is 600 ms at 200 MB/s for small submissions. A batch takes five times its size until it is certified.
var maxUnsavedBytes = [classes]int{small: 128 << 20, large: 48 << 20}

// admitter feeds the controllers, and publishes their decisions at the gate.
type admitter struct {
	*Gateway
	window admission.Window
	quotas ledger.Quotas
	quoted *wire.Network // the registry that quotas last followed
	chains []chainLoad   // by ChainID

	unsaved      int
	unsavedBytes [classes]int
}

type chainLoad struct {
	*admission.Chain
	// Only transactions count in window and running, since a bundle may be waiting for another chain.
	window        admission.Window
	running       int
	unsaved       int
	unsavedBytes  int
	strainedUntil time.Time
	allowance     admission.Allowance
}

// room is what the chain's own window has left.
func (c *chainLoad) room(saving *admission.Window) int {
	return c.window.LimitBehind(saving) - c.unsaved - c.running
}

func newAdmitter(g *Gateway) *admitter {
	overview := chainLoad{Chain: admission.NewChain(g.net.Params)}
	return &admitter{Gateway: g, quotas: ledger.NewQuotas(g.net), quoted: g.net.Clone(), chains: []chainLoad{overview}}
}

func (a *admitter) observe(p *wire.ProvenSlice) {
	slot := p.Header.Slot
	for i := range p.Slice.Batches {
		header := &p.Slice.Batches[i].Header
		a.quotas.Charge(a.net, p.Header.Time, header)
		for _, section := range header.Sections {
			a.chains[section.Chain].Ordered(slot, section.Length)
		}
	}
	for _, report := range p.Slice.Reports {
		a.chains[report.Chain].Reported(slot, report.Slot)
	}
	for id := range a.chains {
		_, flagged := slices.BinarySearch(p.Header.Lagging, wire.ChainID(id))
		a.chains[id].Advance(slot, p.Header.Time, flagged)
	}
}

// admit makes the checks that need exact counts. The gate has made the others.
func (a *admitter) admit(f *flight) *refusal.Error {
	if a.unsaved >= admission.MaxUnsaved || a.unsavedBytes[f.class()]+f.size > maxUnsavedBytes[f.class()] {
		return errOverloaded
	}
	if a.gate.greedy(f) {
		return errGreedy
	}
	self := a.cfg.Self.Index
	if a.spent(a.quotas.Gateway(self), a.unsavedBytes[small]+a.unsavedBytes[large], a.net.Gateway(self).Quota) {
		return errQuota
	}
	for i := range f.legs {
		id := f.legs[i].chain
		if chain := a.net.Chain(id); a.spent(a.quotas.Chain(id), a.chains[id].unsavedBytes, chain.Quota) {
			return errQuota.On(chain.Name)
		}
	}
	return nil
}

// spent reports whether a bucket has no burst left once our unsaved bytes are charged to it.
func (a *admitter) spent(bucket ledger.Bucket, unsaved int, quota uint64) bool {
	now := a.newest.Time
	return bucket.Charge(now, uint64(unsaved), quota).Debt(now) >= ledger.QuotaBurst
}

// count adds a submission to the unsaved ones, or with a sign of -1 takes it away.
func (a *admitter) count(f *flight, sign int) {
	a.unsaved += sign
	a.unsavedBytes[f.class()] += sign * f.size
	for i := range f.legs {
		chain := &a.chains[f.legs[i].chain]
		chain.unsaved += sign
		chain.unsavedBytes += sign * f.legs[i].size
	}
}

func (a *admitter) publish() {
	now := a.cfg.Now()
	pinched := a.gate.pinched.Swap(false)
	a.window.Advance(now, a.unsaved, pinched)
	p := &policy{slotTime: a.newest.Time, earliest: now.Add(-a.window.MaxWait()), salt: a.cfg.Rand().Uint64() | 1}
	switch {
	case a.follower == nil || a.behind():
		p.closed = errStarting
	case a.batcher.storageFull(now):
		p.closed = errStorageFull
	case a.batcher.sequencersFull(now):
		p.closed = errLogFull
	case a.window.Stalled():
		p.closed = errStalled
	}
	for id := 1; id < len(a.chains); id++ {
		chain := &a.chains[id]
		chain.window.Advance(now, chain.running, pinched || chain.room(&a.window) <= 0)
		if chain.Behind() || chain.window.Congested() || a.window.Congested() {
			chain.strainedUntil = now.Add(strainLasts)
		}
		strained := now.Before(chain.strainedUntil) || a.net.Suspended(wire.ChainID(id))
		chain.allowance.Advance(now, strained, chain.Spare())
		if allowed := chain.allowance.Weight(); allowed > 0 {
			if p.chains == nil {
				p.chains = make([]chainPolicy, len(a.chains))
			}
			p.chains[id].allowed = allowed
		}
		if strained {
			a.strain(&p.chains[id], wire.ChainID(id))
		}
	}
	a.gate.policy.Store(p)
	a.gate.room.Store(int64(min(a.window.Limit()-a.unsaved, maxFlights-len(a.flights.byID))))
	for class, limit := range maxUnsavedBytes {
		a.gate.bytes[class].Store(int64(limit - a.unsavedBytes[class]))
	}
	a.metrics.observe(a.Gateway)
}

func (a *admitter) strain(p *chainPolicy, id wire.ChainID) {
	name := a.net.Chain(id).Name
	p.shed, p.crowded = a.chains[id].Shed(), errCrowded.On(name)
	if a.net.Suspended(id) {
		p.shed, p.lagging = 1, errSuspended.On(name)
	} else if p.shed > 0 {
		p.lagging = errLagging.After(retrySoon + time.Duration(p.shed*float64(retrySoon))).On(name)
	}
	share, own := int(chainShare*float64(a.window.Limit()))-a.chains[id].unsaved, a.chains[id].room(&a.window)
	p.slow = own < share
	p.room.Store(int64(min(share, own)))
}
