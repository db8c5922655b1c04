package pending

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/quorum"
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/wire"
)

// outcomes turns executors' Results into outcomes that a quorum stands for. It checks their signatures only for a taker that
// needs it, since a client that verifies them would do the same work again.
type outcomes struct {
	cfg      node.Config
	view     *view.View
	verifier *quorum.Verifier
	taker    taker
	dropped  prometheus.Counter

	byStatement map[wire.Attestation]*attested
	byAge       []*attested
	waiting     []*attested // for their primaries, oldest first
	early       []*attested // signed, but of slots that we have not reached
	blocks      finalBlocks
	lastTurn    time.Time
	chains      map[wire.ChainID]*replicas
	gap         timing.Estimate // from an attestation's first signature to its quorum
}

// taker is whom outcomes are for.
type taker interface {
	// needsCheck reports whether any of these must come with signatures that are known to hold.
	needsCheck(wire.ChainID, []wire.ProvenOutcome) bool
	resolved(list []update.ChainOutcome, checked bool)
}

// replicas is what we know of a chain's executors.
type replicas struct {
	quickest     uint8     // the first primary to be heard of the newest attestation
	tookOver     time.Time // when we last called on the standbys
	standbyHeard time.Time
	held         [wire.MaxMembers]struct{ attestations, bytes int32 }
}

// attested is one slot's outcomes on one chain, on their way to being proven. It stays for a while afterwards, to
// recognize the executors that were not needed.
type attested struct {
	statement wire.Attestation
	replicas  *replicas
	opener    uint8
	since     time.Time
	renewals  int             // of its life
	awaited   time.Time       // when the present wait for its quorum began
	executors *wire.Committee // whose signatures these are
	unchecked quorum.Unchecked
	collector *quorum.StatementCollector // nil until a taker needs them checked
	signed    *wire.SignedAttestation    // once a quorum has signed
	heard     wire.MemberSet
	// followedUp are the executors that have sent the same outcomes once they were final, if these were signed ahead.
	followedUp wire.MemberSet

	// Excerpts may differ, since each executor adds what it was asked for, and a liar may leave outcomes out.
	offers    []offer // not delivered yet
	opening   bool
	proven    []wire.ProvenOutcome // of the first offer
	delivered []uint32             // the indexes of the latest delivery
}

type offer struct {
	*wire.Excerpt
	from uint8
}

func (a *attested) offersOf(executor uint8) (count int) {
	for _, offer := range a.offers {
		if offer.from == executor {
			count++
		}
	}
	return count
}

func (a *attested) dropOffers(done func(offer) bool) {
	a.offers = slices.DeleteFunc(a.offers, func(offer offer) bool {
		if !done(offer) {
			return false
		}
		a.replicas.held[offer.from].bytes -= int32(offer.Bytes())
		return true
	})
}

func newOutcomes(cfg node.Config, v *view.View, verifier *quorum.Verifier, to taker) *outcomes {
	return &outcomes{
		cfg: cfg, view: v, verifier: verifier, taker: to,
		byStatement: map[wire.Attestation]*attested{}, chains: map[wire.ChainID]*replicas{},
		dropped: metric.Of(cfg.Metrics, "gateway").Counter("dropped_results",
			"Results dropped since their executor has too many held."),
	}
}

func (o *outcomes) replicasOf(chain wire.ChainID) *replicas {
	r := o.chains[chain]
	if r == nil {
		r = new(replicas)
		for o.cfg.Network.Executors(chain).Standby(r.quickest) {
			r.quickest++
		}
		o.chains[chain] = r
	}
	return r
}

func (o *outcomes) receive(from wire.NodeID, r *wire.Results) {
	if len(r.Indexes) == 0 || r.Attestation.Chain != from.Chain {
		return
	}
	a, chain := o.byStatement[r.Attestation], o.replicasOf(from.Chain)
	if o.cfg.Network.Executors(from.Chain).Standby(from.Index) {
		chain.standbyHeard = o.view.Arrived
	}
	if o.repeatsAhead(from.Index, r) {
		return
	}
	held := &chain.held[from.Index]
	// An excerpt keeps its whole message in memory, so provisional results must come in one of their own.
	if (a == nil && held.attestations >= maxAttested) || (a != nil && a.offersOf(from.Index) >= maxOffers) ||
		int(held.bytes)+r.Bytes() > maxAttestedBytes || len(r.Provisional) > 0 {
		o.dropped.Inc()
		return
	}
	if a == nil {
		a = &attested{statement: r.Attestation, replicas: chain, opener: from.Index, since: o.cfg.Now()}
		o.byStatement[a.statement], o.byAge = a, append(o.byAge, a)
		o.await(a, a.since)
		held.attestations++
	}
	if o.signersReplaced(a) {
		a.executors, a.unchecked, a.collector, a.signed = o.cfg.Network.Executors(from.Chain), nil, nil, nil
	}
	// An executor repeats itself when it answers a copy or a question, which may be newer than our delivery.
	if first := a.heard.Add(from.Index); !first || !slices.Equal(r.Indexes, a.delivered) {
		a.offers = append(a.offers, offer{&r.Excerpt, from.Index})
		held.bytes += int32(r.Bytes())
	}
	if a.collector != nil {
		a.collector.Offer(from.Index, r.Signature)
	} else if signatures := a.unchecked.Add(a.executors, from.Index, r.Signature); signatures != nil {
		o.agreed(a, signatures)
	}
	o.advance(a)
}

// await has the standbys called unless an attestation soon has its quorum.
func (o *outcomes) await(a *attested, now time.Time) {
	if a.awaited = now; !a.statement.Ahead() { // nobody owes a signature ahead
		o.waiting = append(o.waiting, a)
	}
}

// signersReplaced reports whether an attestation's signatures are of executors that have changed since. A poll gets new ones.
func (o *outcomes) signersReplaced(a *attested) bool {
	return a.executors != o.cfg.Network.Executors(a.statement.Chain)
}

// predatesSigners reports whether other executors ran an attestation's slot. What they sent may arrive as if from their successors.
func (o *outcomes) predatesSigners(a *attested) bool {
	return a.executors != o.cfg.Network.ExecutorsAt(a.statement.Chain, a.statement.Slot)
}

// agreed takes the first quorum of an attestation's signatures.
func (o *outcomes) agreed(a *attested, signatures []wire.TreeSignature) {
	a.signed = &wire.SignedAttestation{Statement: a.statement, Signatures: signatures}
	a.replicas.quickest = a.opener
	for i := 0; i < len(signatures) && a.executors.Standby(a.replicas.quickest); i++ { // which may go to rest, and then tells nothing
		a.replicas.quickest = signatures[i].Executor
	}
	if a.renewals == 0 {
		o.gap.Observe(min(o.cfg.Now().Sub(a.since), o.takeOverAfter()/2))
	}
	if a.statement.Slot > o.view.Header.Slot {
		o.early = append(o.early, a)
	}
}

// check takes an attestation's quorum away, until it has one whose signatures hold.
func (o *outcomes) check(a *attested) {
	executors := a.executors
	a.collector = o.verifier.CollectStatement(o.cfg.Network, &a.statement, func(signatures []wire.TreeSignature) {
		if a.executors == executors { // or else it has begun again
			a.signed = &wire.SignedAttestation{Statement: a.statement, Signatures: signatures}
			o.advance(a)
		}
	})
	for _, s := range a.unchecked {
		a.collector.Offer(s.Executor, s)
	}
	a.signed, a.unchecked = nil, nil
	o.await(a, o.cfg.Now())
}

// release delivers what waited for the newest slot. A chain that lies may attest one that never comes.
func (o *outcomes) release() {
	o.blocks.add(o.view.Final)
	for _, a := range o.early {
		o.advance(a)
	}
	o.early = slices.DeleteFunc(o.early, func(a *attested) bool {
		return a.statement.Slot <= o.view.Header.Slot || o.byStatement[a.statement] != a
	})
}

// advance takes the offers in turn. The first is opened while the quorum gathers, and counts against its sender until
// it is delivered.
func (o *outcomes) advance(a *attested) {
	for len(a.offers) > 0 && !a.opening {
		if a.proven == nil {
			o.open(a)
			continue
		}
		if a.signed == nil || o.signersReplaced(a) {
			return
		}
		if a.collector == nil && (o.predatesSigners(a) || o.taker.needsCheck(a.statement.Chain, a.proven)) {
			o.check(a)
			return
		}
		if !o.confirm(a.signed) {
			return
		}
		list := make([]update.ChainOutcome, len(a.proven))
		for i := range list {
			list[i] = update.ChainOutcome{ProvenOutcome: a.proven[i], Attestation: a.signed}
		}
		a.proven, a.delivered = nil, a.offers[0].Indexes
		a.dropOffers(func(other offer) bool { return slices.Equal(other.Indexes, a.delivered) })
		o.taker.resolved(list, a.collector != nil)
	}
}

func (o *outcomes) open(a *attested) {
	first := a.offers[0]
	cost := time.Duration(first.Bytes()) * openCost
	if cost <= openAtOnce {
		a.opened(first, first.Open(&a.statement))
		return
	}
	var proven []wire.ProvenOutcome
	a.opening = true
	o.cfg.Compute(cost, func() { proven = first.Open(&a.statement) }, func() {
		a.opening = false
		a.opened(first, proven)
		o.advance(a)
	})
}

func (a *attested) opened(first offer, proven []wire.ProvenOutcome) {
	if len(proven) == 0 {
		a.dropOffers(func(other offer) bool { return other == first })
	} else if len(a.offers) > 0 && a.offers[0] == first { // it may have been forgotten meanwhile
		a.proven = proven
	}
}

func (o *outcomes) takeOverAfter() time.Duration {
	least := leastTakeOver + stretchFactor*o.view.Stretch
	return min(max(least, takeOverFactor*o.gap.Mean()), longestSample)
}

// endTurn calls on standbys, and forgets old attestations. Those need no deadline, since slots keep coming.
func (o *outcomes) endTurn(now time.Time) {
	for len(o.byAge) > 0 && now.Sub(o.byAge[0].since) >= attestedLife {
		a := o.byAge[0]
		o.byAge[0], o.byAge = nil, o.byAge[1:]
		a.dropOffers(func(offer) bool { return true })
		// Replicas that are far behind answer far apart. A signature is small, and the last to come brings the outcomes.
		held := &a.replicas.held[a.opener]
		if a.signed == nil && !a.statement.Ahead() && o.provenAhead(a.statement) == nil && a.renewals < maxRenewals &&
			held.attestations <= maxAttested/2 {
			a.since, a.renewals, a.proven = now, a.renewals+1, nil
			o.byAge = append(o.byAge, a)
			continue
		}
		held.attestations--
		delete(o.byStatement, a.statement)
	}
	o.watchPrimaries(now)
}

// watchPrimaries must not take this gateway's own delays for a primary's, since the work of standbys would add to a load
// that is already too high. So it goes by the end of the last turn, after which the links have been read again, and
// waits on for signatures that are being checked.
func (o *outcomes) watchPrimaries(now time.Time) {
	read := o.lastTurn
	o.lastTurn = now
	for len(o.waiting) > 0 {
		a := o.waiting[0]
		switch {
		case a.signed != nil || o.provenAhead(a.statement) != nil:
		case read.Before(o.deadline()):
			return
		case a.collector != nil && a.collector.Checking():
			o.await(a, now)
		default:
			o.callStandbys(a, now)
		}
		o.waiting[0], o.waiting = nil, o.waiting[1:]
	}
}

func (o *outcomes) deadline() time.Time {
	if len(o.waiting) == 0 {
		return time.Time{}
	}
	return o.waiting[0].awaited.Add(o.takeOverAfter())
}

func (o *outcomes) callStandbys(a *attested, now time.Time) {
	if now.Sub(a.replicas.tookOver).Abs() < leastTakeOver {
		return
	}
	a.replicas.tookOver = now
	for _, to := range a.executors.Nodes {
		if a.executors.Standby(to.Index) && !a.heard.Has(to.Index) {
			o.cfg.Send(&wire.TakeOver{}, to)
		}
	}
}
