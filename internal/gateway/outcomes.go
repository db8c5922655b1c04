package gateway

import (
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/wire"
)

const (
	// attestedLife is how long an attestation waits for its quorum. A poll brings it back if it is still wanted.
	attestedLife = 2 * time.Second
	// What one executor may have us hold. Past that its results are dropped.
	maxAttested      = 8192
	maxAttestedBytes = 2 * wire.MaxFrameBytes
	// openInline is the size below which decoding a list costs less than handing it to a Work.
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

	offers    []offer // encoded lists not yet tried
	opening   bool
	list      wire.Outcomes // that matches the statement
	tree      merkle.Tree
	delivered bool
}

type offer struct {
	from wire.NodeID
	data []byte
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
	if len(r.Outcomes) == 0 || r.Attestation.Chain != from.Chain {
		return
	}
	a := o.byStatement[r.Attestation]
	if (a == nil && o.entries[from] >= maxAttested) || o.bytes[from]+len(r.Outcomes) > maxAttestedBytes {
		o.metrics.droppedResults.Inc()
		return
	}
	if a == nil {
		a = o.add(from, r.Attestation)
	}
	// An executor repeats itself when it answers a copy or a question, which may be newer than our delivery.
	if first := a.heard.Add(from.Index); a.delivered && first {
		return
	}
	if a.list == nil {
		a.offers = append(a.offers, offer{from, r.Outcomes})
		o.bytes[from] += len(r.Outcomes)
		o.open(a)
	}
	if a.signed == nil {
		o.verifier.offer(&a.petition, wire.Endorsement{Index: from.Index, Signature: r.Signature})
	}
}

func (o *outcomes) add(from wire.NodeID, statement wire.Attestation) *attested {
	a := &attested{statement: statement, opener: from, since: o.cfg.Now()}
	a.petition = petition{committee: o.net.ExecutorsAt(from.Chain, statement.Slot), digest: statement.Digest(o.net)}
	a.petition.granted = func(quorum []wire.Endorsement) {
		a.signed = &wire.SignedAttestation{Statement: statement, Signatures: quorum}
		o.deliver(a)
	}
	o.byStatement[statement], o.byAge = a, append(o.byAge, a)
	o.entries[from]++
	o.sweep.set(attestedLife)
	return a
}

// open tries the offered lists in turn until one is the attested one. That list stays an offer, and so counts
// against its sender, until it is delivered.
func (o *outcomes) open(a *attested) {
	if a.opening || len(a.offers) == 0 {
		return
	}
	a.opening = true
	var list wire.Outcomes
	var tree merkle.Tree
	data, statement := a.offers[0].data, a.statement
	work := func() {
		if codec.Decode(data, &list) == nil && len(list) == int(statement.Count) {
			tree = list.Tree()
		}
	}
	done := func() {
		if a.opening = false; len(a.offers) == 0 {
			return // it was forgotten meanwhile
		}
		if tree == nil || tree.Root() != statement.Outcomes {
			o.dropOffers(a, 1)
			o.open(a)
			return
		}
		a.list, a.tree = list, tree
		o.deliver(a)
	}
	if len(data) > openInline {
		o.cfg.Work(work, done)
		return
	}
	work()
	done()
}

func (o *outcomes) dropOffers(a *attested, n int) {
	for _, offer := range a.offers[:n] {
		o.bytes[offer.from] -= len(offer.data)
	}
	clear(a.offers[:n])
	a.offers = a.offers[n:]
}

func (o *outcomes) deliver(a *attested) {
	if a.signed == nil || a.tree == nil {
		return
	}
	now := o.cfg.Now()
	for i := range a.list {
		id := a.list[i].ID
		f, asked := o.flights.byID[id], o.lookups.byKey[lookupKey{id, a.statement.Chain}]
		if f == nil && asked == nil {
			continue
		}
		proven := ChainOutcome{Attestation: a.signed}
		proven.Outcome, proven.Index, proven.Proof = a.list[i], uint32(i), a.tree.Proof(i)
		if f != nil {
			o.flights.resolved(f, proven, now)
		}
		if asked != nil {
			outcome := proven
			o.lookups.finish(asked, &LookupReply{Outcome: &outcome}, nil)
		}
	}
	o.dropOffers(a, len(a.offers))
	a.list, a.tree, a.delivered = nil, nil, true
}

func (o *outcomes) forgetOld() {
	limit := o.cfg.Now().Add(-attestedLife)
	for len(o.byAge) > 0 && !o.byAge[0].since.After(limit) {
		a := o.byAge[0]
		o.byAge[0], o.byAge = nil, o.byAge[1:]
		o.dropOffers(a, len(a.offers))
		o.entries[a.opener]--
		delete(o.byStatement, a.statement)
	}
	if len(o.byAge) > 0 {
		o.sweep.set(attestedLife / 8)
	}
}
