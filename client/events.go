package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// spanPatience is how long a gateway may go without a span before the next one is tried. Even an idle network makes
	// several slots a second.
	spanPatience = 3 * time.Second
	// downloadPatience is how long one span may take to arrive. It doubles each time that it was too short.
	downloadPatience = 24 * time.Second
	// catchUpPatience is how long a follower waits on one gateway in all, to reach a slot that it knows to be final.
	catchUpPatience = 10 * time.Second
)

// maxSlotBytes bounds what a chain whose executors all lie can make a follower hold.
const maxSlotBytes = 1 << 30

// Span is every outcome that became final on a chain in the slots From to Until, which may be none.
type Span struct {
	Chain       string
	From, Until Slot
	Outcomes    []ChainOutcome // in the order of the chain's serial history
}

// ChainOutcome is how a submission ended on one chain.
type ChainOutcome struct {
	ID    ID
	Place Place  // where it was ordered
	Slot  Slot   // in which it became final
	Index uint32 // its position in the chain's serial history within Slot
	// Time is the chain's when it became final. Like Signer and Method, it is zero in the slots of release 0.1.0.
	Time    time.Time
	Signer  PublicKey // of the leg on this chain
	Method  string    // that the leg called
	Reason  Reason
	Culprit string
	Result  json.RawMessage
	Events  []Event
}

// Events follows a chain from a slot on. Each span is verified and starts where the last one ended, so no outcome is
// forged, left out or repeated. To resume later, pass the last span's Until plus one.
//
// Zero stands for the slot after the one that Refresh gives as the loop begins. If that takes over a second, it starts
// earlier by as many slots as may have passed.
//
// It moves between gateways by itself and outlasts any outage. It ends with one error: that of ctx, CodeClosed, or
// what every gateway said, such as CodeUnverified. Nothing piles up behind a slow loop.
func (c *Client) Events(ctx context.Context, chain string, from Slot) iter.Seq2[*Span, error] {
	return func(yield func(*Span, error) bool) {
		id, err := chainNamed(c.Network(), chain)
		f := &follower{verifier: c.verifier, registry: c.registry, dispatcher: c.dispatcher, chain: id, next: from, yield: yield}
		f.failover = following()
		if err == nil && from == 0 {
			f.next, err = c.findStart(ctx)
		}
		if err == nil {
			err = c.caller.pursue(ctx, c.routeTo(id), &f.failover, f.follow)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// following is the failover of a follower, which ends only if every gateway refuses for good.
func following() failover { return failover{distrustful: true, persistent: true} }

// follower is one run of Events.
type follower struct {
	verifier   *verifier
	registry   *registry
	dispatcher *dispatcher
	failover   failover
	stalls     int // gateways in a row that gave no span in time
	cuts       int // spans that were given up while they were arriving
	chain      ChainID
	yield      func(*Span, error) bool

	// The next span begins at this page of this slot.
	next Slot
	page uint32
	// gathered is the spans so far of a slot that takes several, and gatheredBytes the size of their data.
	gathered      *Span
	gatheredBytes int
}

// follow passes on one gateway's spans. It returns nil if the caller's loop has ended.
func (f *follower) follow(ctx context.Context, l *link) *Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	usual := f.dispatcher.allowFor(l, spanPatience)
	limit := usual << min(f.stalls, maxDoublings/2)
	ctx, wait := newSpanWait(ctx, cancel, limit, downloadPatience<<min(f.cuts, 2*maxDoublings))
	defer wait.timer.Stop()
	stream, err := l.watcher.Watch(ctx, &pb.WatchRequest{
		Chain: f.verifier.network.Chain(f.chain).Name, FromSlot: uint64(f.next), FromPage: f.page, CanonicalOnly: true,
	})
	if err != nil {
		return fromCall(err)
	}
	defer func() { cancel(); stream.Close() }()
	var goal Slot           // was the newest when the follower had last caught up
	var spent time.Duration // on waiting for this gateway since then
	for stream.Receive() {
		if wait.arriving.Store(false); len(stream.Msg().GetSignedSpan()) == 0 {
			continue
		}
		wait.timer.Stop()
		waited := wait.waited()
		spent += waited
		span, err := f.takeLate(ctx, l, stream.Msg())
		if _, stale := errors.AsType[*proof.StaleError](err); stale {
			return unreachable(err) // the log stands, or the gateway is cut off
		} else if err != nil {
			return unverified(l, err)
		}
		f.failover.progress()
		f.stalls = 0
		if span != nil && !f.yield(span, nil) {
			return nil
		}
		if f.next > goal {
			goal, spent = f.verifier.Newest(), 0
		} else if spent > catchUpPatience && len(f.dispatcher.fleet().links) > 1 {
			return unreachable(errors.New("its spans do not catch up"))
		}
		wait.start(min(limit, max(usual, 2*waited))) // what earlier stalls have added lasts only while spans need it
	}
	if wait.cutShort.Load() {
		f.cuts++
	} else if ctx.Err() != nil {
		f.stalls++
	}
	return fromCall(errors.Join(errors.New("the stream ended"), stream.Err()))
}

// takeLate is take, with a new final header if the span's own has aged on a slow line or behind a slow loop. The same span
// would age again if it were sent again.
func (f *follower) takeLate(ctx context.Context, l *link, reply *pb.WatchResponse) (*Span, error) {
	span, err := f.take(reply)
	if _, stale := errors.AsType[*proof.StaleError](err); !stale {
		return span, err
	}
	ctx, cancel := context.WithTimeout(ctx, downloadPatience) // it shares the line with the next span
	defer cancel()
	news, failure := f.registry.learn(ctx, l)
	if failure != nil {
		return nil, err
	} else if _, failure = f.verifier.judge(news.GetFinalHeader()); failure != nil {
		return nil, err
	}
	return f.take(reply)
}

// take verifies the next span and moves past it. It returns nil while a slot is incomplete, since callers resume by slot.
func (f *follower) take(reply *pb.WatchResponse) (*Span, error) {
	n, chain := f.verifier.network, f.chain
	judge, err := f.verifier.judge(reply.GetFinalHeader())
	var signed wire.SignedSpan
	if err := errors.Join(err, codec.Decode(reply.GetSignedSpan(), &signed)); err != nil {
		return nil, err
	}
	s := &signed.Statement
	if s.Chain != chain || s.From != f.next || s.FromPage != f.page || !s.Advances() {
		return nil, errors.New("the span is of another chain, or does not start where the last one ended")
	}
	if s.Outcomes != wire.SpanDigest(reply.GetData()) {
		return nil, errors.New("the outcomes are not those of the span")
	}
	if f.gatheredBytes+len(reply.GetData()) > maxSlotBytes {
		return nil, errors.New("one slot has over 1 GiB of outcomes")
	}
	slots, err := wire.SplitSpan(reply.GetData())
	if err = errors.Join(err, judge.Check(&signed)[0]); err != nil {
		return nil, err
	}
	span := cmp.Or(f.gathered, &Span{Chain: n.Chain(chain).Name, From: s.From})
	span.Until = s.Until
	for _, slot := range slots {
		for i, o := range slot.Outcomes {
			listed := wire.Listed{Position: wire.Position{Slot: slot.Slot}, Time: slot.Time, Call: slot.Calls.At(i), Outcome: o}
			if last := len(span.Outcomes) - 1; last >= 0 && span.Outcomes[last].Slot == slot.Slot {
				listed.Index = span.Outcomes[last].Index + 1
			}
			span.Outcomes = append(span.Outcomes, chainOutcomeOf(n, &listed))
		}
	}
	if f.next, f.page = s.Until+1, s.NextPage; f.page > 0 {
		f.gathered, f.gatheredBytes = span, f.gatheredBytes+len(reply.GetData())
		return nil, nil
	}
	f.gathered, f.gatheredBytes = nil, 0
	return span, nil
}
