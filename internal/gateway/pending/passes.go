package pending

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway/batching"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

var errNewSponsors = refusal.New(refusal.Unavailable, "the chain's sponsors changed while it waited").After(20 * time.Millisecond)

var errCopy = refusal.New(refusal.Unavailable, "it has been saved before, at a place that could not be read").After(logRetry)

// passes is what the options of a flight's chains make of it. Most flights have none.
type passes struct {
	sponsored []wire.ChainID
	charges   []pass.Charge // none for a sponsor's own leg
	no        *refusal.Error
	current   func() bool   // reports whether the registry is still the one that judged it
	open      []pass.Charge // those that have been made, and may yet be given back
	batched   bool          // it has entered a batch, so it may be stored
}

// passesOf judges a submission that has just been split.
func passesOf(n *wire.Network, s *wire.RawSubmission, legs []wire.Leg, now wire.Time) *passes {
	var found *passes
	for i, raw := range s.Legs {
		if options := &n.Chain(raw.Chain).Options; len(options.Sponsors) == 0 && options.MaxLegBytes == 0 {
			continue
		}
		if found == nil {
			found = &passes{current: view.SameRegistry(n)}
		}
		chain := n.Chain(raw.Chain)
		if len(chain.Options.Sponsors) > 0 {
			found.sponsored = append(found.sponsored, raw.Chain)
		}
		if found.no = pass.Check(chain, &legs[i], s.EntryBytes(i), now); found.no != nil {
			break
		}
		if pass.Needed(chain, &legs[i]) {
			found.charges = append(found.charges, pass.ChargeOf(n, raw.Chain, chain.Name, i, &legs[i], s.EntryBytes(i)))
		}
	}
	return found
}

// screenPasses reports whether a new flight may go on to admission. If not, it has been dealt with.
func (t *Table) screenPasses(f *flight, now time.Time) bool {
	p := f.passes
	if p == nil || t.expired(f) {
		return true
	}
	for i := range p.charges {
		if c := &p.charges[i]; !t.meter.Verified(c) {
			f.Legs[c.Leg].Pass = &c.Signed
			f.Weigh()
		}
	}
	return !t.needsBatch(f) || t.holdToPasses(f, now, t.meter.Refusal)
}

// chargePasses reports whether a flight whose signatures hold may go on to a batch. If not, it has been dealt with.
func (t *Table) chargePasses(f *flight) bool {
	if f.passes == nil || t.expired(f) {
		return true
	}
	if !t.holdToPasses(f, t.cfg.Now(), t.meter.Charge) {
		return false
	}
	f.passes.open = slices.Clone(f.passes.charges)
	return true
}

// refundUnbatched gives back the charges of a flight that leaves batching without having been in a batch.
func (t *Table) refundUnbatched(f *flight) {
	if p := f.passes; p != nil && !p.batched {
		for i := range p.open {
			t.meter.Refund(&p.open[i], t.timeAt(t.cfg.Now()))
		}
		p.open = nil
	}
}

// settlePass takes a chain's word on a flight's place. If the log had that before the flight came, it was a copy, which
// anyone can send. No chain's word counts for another's pass.
func (t *Table) settlePass(f *flight, chain wire.ChainID, place wire.Place, now time.Time) {
	if !f.passes.unsettled() {
		return
	}
	p := f.passes
	i := slices.IndexFunc(p.open, func(c pass.Charge) bool { return f.legs[c.Leg].chain == chain })
	if i < 0 {
		return
	}
	if place.Slot != 0 && place.Slot <= f.cameAfter {
		t.meter.RefundCopy(&p.open[i], wire.Wanted{ID: f.ID, Expiry: f.expiry}, t.timeAt(now), t.cfg.View.Header.Time)
	}
	p.open = slices.Delete(p.open, i, i+1)
}

// unsettled reports whether a pass awaits the flight's outcome, as a watcher does. Whoever sends a copy need not stay.
func (p *passes) unsettled() bool { return p != nil && len(p.open) > 0 }

func (t *Table) holdToPasses(f *flight, now time.Time, meter func([]pass.Charge, wire.Time) *refusal.Error) bool {
	p := f.passes
	if place := t.meter.Saved(p.sponsored, f.ID); place.Slot != 0 {
		t.makePassive(f)
		t.adopt(f, place)
		return false
	}
	no := p.no
	if chain, copied := t.meter.Copied(p.charges, f.ID); copied {
		no = errCopy.On(chain)
	} else if no == nil {
		no = meter(p.charges, t.timeAt(now))
	}
	if no != nil {
		chain, _ := t.cfg.Network.ChainNamed(no.Chain)
		t.refuseUnlessSaved(f, chain, no, p.current)
	}
	return no == nil
}

// Allowed implements batching.Owner. It judges a flight again if the registry has changed while it waited. One that it
// turns down has been dealt with.
func (t *Table) Allowed(s *batching.Submission) bool {
	f, n := s.Handle.(*flight), t.cfg.Network
	changes := n.Registry().Changes
	if f.judgedBy == changes {
		return true
	}
	f.judgedBy = changes
	legs := make([]wire.Leg, len(f.Legs))
	for i := range legs {
		_ = codec.Borrow(f.Legs[i].Bytes, &legs[i]) // it has been decoded before
	}
	p := passesOf(n, &f.RawSubmission, legs, t.timeAt(f.arrived))
	if p == nil {
		return true
	}
	for _, c := range p.charges {
		if p.no == nil && !f.passes.charge(c.Leg) { // that pass has yet to be verified
			p.no = errNewSponsors.On(n.Chain(f.legs[c.Leg].chain).Name)
		}
	}
	if p.no == nil {
		return true
	}
	if t.byID[f.ID] == f {
		delete(t.byID, f.ID)
	}
	chain, _ := n.ChainNamed(p.no.Chain)
	t.refuseUnlessSaved(f, chain, p.no, p.current)
	return false
}

// charge reports whether a leg counts against a pass.
func (p *passes) charge(leg int) bool {
	return p != nil && slices.ContainsFunc(p.charges, func(c pass.Charge) bool { return c.Leg == leg })
}

// noteSavedPasses follows a flight's batch into the log.
func (t *Table) noteSavedPasses(f *flight, place wire.Place) {
	if f.passes != nil {
		t.meter.NoteSaved(f.passes.sponsored, f.ID, place)
	}
}

// badSignature is the refusal of a flight with a leg whose check has failed.
func (t *Table) badSignature(f *flight, leg int) *refusal.Error {
	text := "the signature of leg %d does not hold"
	if f.Legs[leg].Pass != nil {
		text = "the signature of leg %d, or that of its pass, does not hold"
	}
	return refusal.New(refusal.BadSignature, text, leg).On(t.cfg.Network.Chain(f.legs[leg].chain).Name)
}
