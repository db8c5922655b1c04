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
	// Next is the cursor from which Follow goes on. Store it together with what was made of the outcomes.
	Next string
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

// Follow follows a chain from a cursor on: a Span's Next, or the number of a slot. Each span is verified and starts where the
// last one ended, so no outcome is forged, left out or repeated.
//
// The empty cursor stands for the slot after the one that Refresh gives as the loop begins. If that takes over a second, it starts
// earlier by as many slots as may have passed.
//
// It moves between gateways by itself and outlasts any outage. It ends with one error: that of ctx, CodeClosed, CodeRolledBack, or
// what every gateway said, such as CodeUnverified. Nothing piles up behind a slow loop.
func (c *Client) Follow(ctx context.Context, chain, cursor string) iter.Seq2[*Span, error] {
	from, err := wire.ParseWatchCursor(cursor)
	if err != nil {
		return func(yield func(*Span, error) bool) { yield(nil, newError(CodeMalformed, "%v", err)) }
	}
	return c.followFrom(ctx, chain, from)
}

// Events is Follow from a slot, or from the next if that is zero. A number does not say which log it was reached in. So once
// a recovery has lost slots, a number past those that it kept gives CodeRolledBack, and only Follow can start there.
func (c *Client) Events(ctx context.Context, chain string, from Slot) iter.Seq2[*Span, error] {
	return c.followFrom(ctx, chain, wire.Cursor{Position: wire.Position{Slot: from}})
}

func (c *Client) followFrom(ctx context.Context, chain string, from wire.Cursor) iter.Seq2[*Span, error] {
	return func(yield func(*Span, error) bool) {
		id, err := chainNamed(c.Network(), chain)
		f := &follower{verifier: c.verifier, registry: c.registry, dispatcher: c.dispatcher, chain: id, told: from, yield: yield}
		f.failover = following()
		if err == nil && from.Slot == 0 {
			f.told, err = c.findStart(ctx)
		}
		if f.next = f.told; err == nil {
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

	told wire.Cursor // after all that the caller has got
	// The next span begins at this page of this slot.
	next wire.Cursor
	page uint32
	// gathered is the spans so far of a slot that takes several, and gatheredBytes the size of their data.
	gathered      *Span
	gatheredBytes int
}

// follow passes on one gateway's spans. It returns nil if the caller's loop has ended.
func (f *follower) follow(ctx context.Context, l *link) *Error {
	n := f.verifier.network
	if err := checkCursor(n, f.told); err != nil {
		f.yield(nil, err)
		return nil
	}
	if n.RollbackOf(f.reached()) != nil {
		f.next, f.page, f.gathered, f.gatheredBytes = f.told, 0, nil, 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	usual := f.dispatcher.allowFor(l, spanPatience)
	limit := usual << min(f.stalls, maxDoublings/2)
	ctx, wait := newSpanWait(ctx, cancel, limit, downloadPatience<<min(f.cuts, 2*maxDoublings))
	defer wait.timer.Stop()
	stream, err := l.watcher.Watch(ctx, &pb.WatchRequest{
		Chain: n.Chain(f.chain).Name, FromSlot: uint64(f.next.Slot), FromPage: f.page, Cursor: f.namedCursor(), CanonicalOnly: true,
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
		if f.next.Slot > goal {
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

// reached lies inside the next slot if some of its pages have been gathered.
func (f *follower) reached() wire.Cursor {
	at := f.next
	at.Index = f.page
	return at
}

func (f *follower) namedCursor() string {
	if f.next.Bare() {
		return ""
	}
	return f.next.String()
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
	if s.Chain != chain || !s.Continues(f.next.Slot, f.page) {
		return nil, errors.New("the span is of another chain, or does not start where the last one ended")
	}
	if s.Outcomes != wire.SpanDigest(reply.GetData()) {
		return nil, errors.New("the outcomes are not those of the span")
	}
	if f.gatheredBytes+len(reply.GetData()) > maxSlotBytes {
		return nil, errors.New("one slot has over 1 GiB of outcomes")
	}
	slots, err := wire.SplitSpan(reply.GetData())
	if err = errors.Join(err, judge.Check(&signed)[0], followsCursor(n, f.reached())); err != nil {
		return nil, err
	}
	span := cmp.Or(f.gathered, &Span{Chain: n.Chain(chain).Name, From: f.next.Slot})
	span.Until = s.Until
	list := s.List(slots)
	for i := range list {
		if list[i].Slot >= f.next.Slot {
			span.Outcomes = append(span.Outcomes, chainOutcomeOf(n, &list[i]))
		}
	}
	if f.next, f.page = judge.CursorAt(wire.Position{Slot: s.Until + 1}), s.NextPage; f.page > 0 {
		f.gathered, f.gatheredBytes = span, f.gatheredBytes+len(reply.GetData())
		return nil, nil
	}
	f.gathered, f.gatheredBytes = nil, 0
	f.told, span.Next = f.next, f.next.String()
	return span, nil
}
