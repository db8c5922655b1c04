package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// verifier checks gateways' answers.
type verifier struct {
	*proof.Verifier
	network  *Network
	registry *registry
	now      func() time.Time
	history  func(ctx context.Context, chain string, options HistoryOptions) (*Page, error)
	cache    atomic.Pointer[logCache]

	idleTurns idleTurns
}

func newVerifier(n *Network, c *caller) *verifier {
	v := &verifier{Verifier: proof.NewVerifier(n), network: n, registry: c.registry, now: c.dispatcher.jumps.steadyNow}
	v.cache.Store(newLogCache(n, c))
	return v
}

// log returns what has been read of the present era's log.
func (v *verifier) log() *logCache {
	for {
		cache := v.cache.Load()
		if cache.era == v.network.Era() {
			return cache
		}
		v.cache.CompareAndSwap(cache, newLogCache(v.network, cache.caller))
	}
}

// judge returns the judge of the answers that came with a gateway's final header.
func (v *verifier) judge(finalHeader []byte) (*proof.Judge, error) {
	judge, err := v.Judge(finalHeader, v.now())
	if err == nil {
		noteFinalTime(v.network, judge.Time)
	}
	return judge, err
}

// judgeLate is judge for an answer that was waited for so long. If its header may have aged meanwhile, as on a slow line, the gateway
// is asked for a new one. The answer would age again if it were sent again.
func (v *verifier) judgeLate(ctx context.Context, l *link, finalHeader []byte, waited time.Duration) (*proof.Judge, error) {
	judge, err := v.judge(finalHeader)
	if stale, ok := errors.AsType[*proof.StaleError](err); !ok || stale.Age-waited > proof.MaxAge {
		return judge, err
	}
	ctx, cancel := context.WithTimeout(ctx, downloadPatience) // it shares the line with the next answer
	defer cancel()
	if news, failure := v.registry.learn(ctx, l); failure == nil {
		if judge, failure = v.judge(news.GetFinalHeader()); failure == nil {
			return judge, nil
		}
	}
	return nil, err
}

// claimOf adds the words of the chains that signed no outcome.
func claimOf(claim proof.Claim, m *pb.Progress) proof.Claim {
	claim.Absences = m.GetSignedAbsences()
	for _, p := range m.GetLogProofs() {
		claim.LogProofs = append(claim.LogProofs, wire.LogProof{
			Chain: ChainID(p.GetChainId()), Until: Slot(p.GetUntilSlot()),
			Copy: Place{Slot: Slot(p.GetCopy().GetSlot()), Batch: uint16(p.GetCopy().GetBatch())},
		})
	}
	return claim
}

// settle finishes verifying an ending, and shows it. The outcome is nil if the submission has expired. An *Error says
// that the log could not be read, and any other that the ending does not hold.
func (v *verifier) settle(ctx context.Context, id ID, e *proof.Ending, timing Timing) (*Outcome, error) {
	outcome, err := v.outcomeOf(ctx, id, e, timing)
	if outcome != nil && v.mayBeTakenBack(e) {
		if err := v.checkStands(ctx, outcome); err != nil {
			return nil, err
		}
	}
	return outcome, err
}

func (v *verifier) outcomeOf(ctx context.Context, id ID, e *proof.Ending, timing Timing) (*Outcome, error) {
	n, outcome := v.network, &Outcome{ID: id, Timing: timing, Legs: make([]LegOutcome, len(e.Legs))}
	for i := range e.Legs {
		o, a := &e.Legs[i].Outcome, e.Legs[i].Attestation
		outcome.Place, outcome.Slot = o.Place, a.Slot
		outcome.Legs[i] = LegOutcome{
			Chain: n.Chain(a.Chain).Name, Slot: a.Slot, Root: a.Root, Index: a.First + e.Legs[i].Index,
			Place: o.Place, Reason: o.Reason, Culprit: nameOf(n, o.Culprit), Result: bytes.Clone(o.Result),
		}
		outcome.Legs[i].Time, outcome.Legs[i].Events = timeOf(a.Time), copyEvents(o.Events)
	}
	if e.Committed && !e.NeedsLog() {
		return outcome, nil
	}
	abort, err := v.log().settle(ctx, e)
	if e.Committed && err == nil {
		for i, chain := range e.Chains() {
			if name := n.Chain(chain).Name; i == len(outcome.Legs) || outcome.Legs[i].Chain != name {
				outcome.Legs = slices.Insert(outcome.Legs, i,
					LegOutcome{Chain: name, FromLog: true, Slot: outcome.Slot, Place: outcome.Place})
			}
		}
		return outcome, nil
	}
	if abort == nil {
		return nil, err
	}
	outcome.Place, outcome.Slot = abort.Place, abort.Slot
	outcome.Reason, outcome.Culprit = abort.Reason, nameOf(n, abort.Culprit)
	return outcome, nil
}

// settleSent is settle for a submission that is at hand, and so can say who called what.
func (v *verifier) settleSent(ctx context.Context, s *Submission, e *proof.Ending, timing Timing) (*Outcome, error) {
	outcome, err := v.settle(ctx, s.id, e, timing)
	for i := 0; outcome != nil && i < len(outcome.Legs); i++ {
		leg := &s.body.Legs[i] // a commit has them all
		if !e.Committed {
			leg = &s.body.Legs[s.body.Header.LegOn(e.Legs[i].Attestation.Chain)]
		}
		outcome.Legs[i].nameCall(leg)
	}
	return outcome, err
}

func (o *LegOutcome) nameCall(leg *wire.Leg) {
	o.Signer, o.Method = errand.Actor(wire.Call{Signer: leg.ActsFor(), Method: leg.Method}, o.Events), leg.Method
}

// copyEvents, like the other copies here, keeps an answer that the caller holds on to from holding its whole frame.
func copyEvents(events []Event) []Event {
	events = slices.Clone(events)
	for i := range events {
		events[i].Data = bytes.Clone(events[i].Data)
	}
	return events
}

func nameOf(n *Network, chain ChainID) string {
	if !n.HasChain(chain) {
		return ""
	}
	return n.Chain(chain).Name
}

// snapshotOf shows readings that have been verified.
func snapshotOf(n *Network, readings []wire.SignedReading, provisional bool) *Snapshot {
	snapshot := &Snapshot{
		Slot: readings[0].Statement.Slot, Provisional: provisional, Readings: make([]Reading, len(readings)),
	}
	for i := range readings {
		r := &readings[i].Statement
		snapshot.Slot = min(snapshot.Slot, r.Slot)
		snapshot.Readings[i] = readingOf(n.Chain(r.Chain).Name, r)
	}
	return snapshot
}

func readingOf(chain string, r *wire.Reading) Reading {
	return Reading{Chain: chain, Slot: r.Slot, Time: r.Time.Std(), Root: r.Root, Reason: r.Reason, Result: bytes.Clone(r.Result)}
}
