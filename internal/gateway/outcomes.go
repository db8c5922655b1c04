package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/quorum"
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
	petition  *quorum.StatementCollector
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
	early       []*attested         // signed, but of slots that we have not reached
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
	if a.petition == nil || a.petition.Committee() != o.net.Executors(from.Chain) {
		o.gatherSignatures(a)
	}
	// An executor repeats itself when it answers a copy or a question, which may be newer than our delivery.
	if first := a.heard.Add(from.Index); first && slices.Equal(r.Indexes, a.delivered) {
		return
	}
	a.offers = append(a.offers, offer{r.Excerpt, from})
	o.bytes[from] += r.Bytes()
	o.advance(a)
	if a.signed == nil {
		a.petition.Offer(from.Index, r.Signature)
	}
}

func (o *outcomes) add(from wire.NodeID, statement wire.Attestation) *attested {
	a := &attested{statement: statement, opener: from, since: o.cfg.Now()}
	o.byStatement[statement], o.byAge = a, append(o.byAge, a)
	o.entries[from]++
	o.sweep.set(attestedLife)
	return a
}

// gatherSignatures starts the attestation's petition, or starts it again because its executors have changed.
func (o *outcomes) gatherSignatures(a *attested) {
	a.signed = nil
	a.petition = o.verifier.CollectStatement(o.net, &a.statement, func(quorum []wire.TreeSignature) {
		a.signed = &wire.SignedAttestation{Statement: a.statement, Signatures: quorum}
		if a.statement.Slot > o.newest.Slot {
			o.early = append(o.early, a)
		}
		o.advance(a)
	})
}

// release delivers what waited for the newest slot. A chain that lies may attest one that never comes.
func (o *outcomes) release() {
	o.early = slices.DeleteFunc(o.early, func(a *attested) bool {
		o.advance(a)
		return a.statement.Slot <= o.newest.Slot || o.byStatement[a.statement] != a
	})
}

// advance takes the offers in turn. The first is opened while the quorum gathers, and counts against its sender until
// it is delivered.
func (o *outcomes) advance(a *attested) {
	for len(a.offers) > 0 && !a.opening && (a.proven == nil || o.deliverable(a)) {
		if a.proven == nil {
			o.open(a)
			continue
		}
		o.deliver(a.signed, a.proven)
		a.proven, a.delivered = nil, a.offers[0].Indexes
		o.dropOffers(a, func(other offer) bool { return slices.Equal(other.Indexes, a.delivered) })
	}
}

func (o *outcomes) deliverable(a *attested) bool {
	return a.signed != nil && a.statement.Slot <= o.newest.Slot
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
		o.Outcome(proven)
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
