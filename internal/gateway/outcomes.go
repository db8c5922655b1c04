package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// attestedLife is how long an attestation waits for its quorum. A poll brings it back if it is still wanted.
	attestedLife = 2 * time.Second
	// What one executor may have us hold. Past that its results are dropped.
	maxAttested      = 8192
	maxAttestedBytes = 2 * wire.MaxFrameBytes
	maxOffers        = 64 // under one attestation
	// openInline is the size below which opening an excerpt costs less than handing it to a Work.
	openInline = 1 << 10
)

// attested is one slot's outcomes on one chain, on their way to being proven. It stays for a while afterwards, to
// recognize the executors that were not needed.
type attested struct {
	statement wire.Attestation
	opener    wire.NodeID
	since     time.Time
	petition  petition
	signed    *wire.SignedAttestation // once a quorum has signed
	heard     wire.MemberSet

	// Excerpts may differ, since each executor adds what it was asked for, and a liar may leave outcomes out.
	offers    []offer // not delivered yet
	opening   bool
	proven    []wire.ProvenOutcome // of the first offer
	delivered []uint32             // the indexes of the latest delivery
}

type offer struct {
	wire.Excerpt
	from wire.NodeID
}

func (a *attested) offersOf(executor wire.NodeID) (count int) {
	for i := range a.offers {
		if a.offers[i].from == executor {
			count++
		}
	}
	return count
}

// outcomes turns executors' Results into proven outcomes.
type outcomes struct {
	*Gateway
	byStatement map[wire.Attestation]*attested
	byAge       []*attested
	entries     map[wire.NodeID]int // by opener
	bytes       map[wire.NodeID]int // of offers
	sweep       alarm
}

func newOutcomes(g *Gateway) *outcomes {
	o := &outcomes{
		Gateway: g, byStatement: map[wire.Attestation]*attested{},
		entries: map[wire.NodeID]int{}, bytes: map[wire.NodeID]int{},
	}
	o.sweep = alarm{env: g.cfg.Env, event: o.forgetOld}
	return o
}

func (o *outcomes) receive(from wire.NodeID, r *wire.Results) {
	if len(r.Indexes) == 0 || r.Attestation.Chain != from.Chain {
		return
	}
	a := o.byStatement[r.Attestation]
	// An excerpt keeps its whole message in memory, so provisional results must come in one of their own.
	if (a == nil && o.entries[from] >= maxAttested) || (a != nil && a.offersOf(from) >= maxOffers) ||
		o.bytes[from]+r.Bytes() > maxAttestedBytes || len(r.Provisional) > 0 {
		o.metrics.droppedResults.Inc()
		return
	}
	if a == nil {
		a = o.add(from, r.Attestation)
	}
	// An executor repeats itself when it answers a copy or a question, which may be newer than our delivery.
	if first := a.heard.Add(from.Index); first && slices.Equal(r.Indexes, a.delivered) {
		return
	}
	a.offers = append(a.offers, offer{r.Excerpt, from})
	o.bytes[from] += r.Bytes()
	o.advance(a)
	if a.signed == nil {
		o.verifier.offer(&a.petition, wire.Endorsement{Index: from.Index, Signature: r.Signature})
	}
}

func (o *outcomes) add(from wire.NodeID, statement wire.Attestation) *attested {
	a := &attested{statement: statement, opener: from, since: o.cfg.Now()}
	a.petition = petition{committee: o.net.ExecutorsAt(from.Chain, statement.Slot), digest: statement.Digest(o.net)}
	a.petition.granted = func(quorum []wire.Endorsement) {
		a.signed = &wire.SignedAttestation{Statement: statement, Signatures: quorum}
		o.advance(a)
	}
	o.byStatement[statement], o.byAge = a, append(o.byAge, a)
	o.entries[from]++
	o.sweep.set(attestedLife)
	return a
}

// advance takes the offers in turn. The first is opened while the quorum gathers, and counts against its sender until
// it is delivered.
func (o *outcomes) advance(a *attested) {
	for len(a.offers) > 0 && !a.opening && (a.proven == nil || a.signed != nil) {
		if a.proven == nil {
			o.open(a)
			continue
		}
		o.deliver(a.signed, a.proven)
		a.proven, a.delivered = nil, a.offers[0].Indexes
		o.dropOffers(a, func(other offer) bool { return slices.Equal(other.Indexes, a.delivered) })
	}
}

func (o *outcomes) open(a *attested) {
	var proven []wire.ProvenOutcome
	first := a.offers[0]
	work := func() { proven = first.Open(&a.statement) }
	judge := func() {
		if a.proven = proven; proven == nil && len(a.offers) > 0 { // it may have been forgotten meanwhile
			o.bytes[first.from] -= first.Bytes()
			a.offers = slices.Delete(a.offers, 0, 1)
		}
	}
	if first.Bytes() <= openInline {
		work()
		judge()
		return
	}
	a.opening = true
	o.cfg.Work(work, func() {
		a.opening = false
		judge()
		o.advance(a)
	})
}

func (o *outcomes) dropOffers(a *attested, done func(offer) bool) {
	a.offers = slices.DeleteFunc(a.offers, func(offer offer) bool {
		if !done(offer) {
			return false
		}
		o.bytes[offer.from] -= offer.Bytes()
		return true
	})
}

func (o *outcomes) deliver(signed *wire.SignedAttestation, list []wire.ProvenOutcome) {
	now := o.cfg.Now()
	for i := range list {
		id, proven := list[i].Outcome.ID, ChainOutcome{Attestation: signed, ProvenOutcome: list[i]}
		if f := o.flights.byID[id]; f != nil {
			o.flights.resolved(f, proven, now)
		}
		if asked := o.lookups.byKey[lookupKey{id, signed.Statement.Chain}]; asked != nil {
			outcome := proven
			o.lookups.finish(asked, &LookupReply{Outcome: &outcome}, nil)
		}
	}
}

func (o *outcomes) forgetOld() {
	limit := o.cfg.Now().Add(-attestedLife)
	for len(o.byAge) > 0 && !o.byAge[0].since.After(limit) {
		a := o.byAge[0]
		o.byAge[0], o.byAge = nil, o.byAge[1:]
		o.dropOffers(a, func(offer) bool { return true })
		o.entries[a.opener]--
		delete(o.byStatement, a.statement)
	}
	if len(o.byAge) > 0 {
		o.sweep.set(attestedLife / 8)
	}
}
