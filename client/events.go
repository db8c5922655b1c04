package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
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
	// upgradePatience is how long a follower tries for a stream that is refused, while the gateway takes calls.
	upgradePatience = 10 * time.Second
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
	Signer  PublicKey // the account that the leg on this chain has acted for; of an errand that commits, its party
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
	return c.FollowMatching(ctx, chain, cursor, Filter{})
}

// Filter chooses some of a chain's outcomes. An outcome must meet both conditions, and the zero value keeps all.
type Filter struct {
	// Account, unless it is zero, keeps the outcomes that it signed, or that have an event which names it.
	Account PublicKey
	// Events, unless it is empty, keeps the outcomes that have an event of one of these names. It has at most 16.
	Events []string
	// Unproven takes the gateway's word that none is left out, which saves the reads of history.
	Unproven bool
}

// FollowMatching is Follow for the outcomes that a filter keeps. While there are none, an empty span comes now and then.
//
// To prove that none is left out, it reads a page of the account's History for each span. Without an account, it gets the whole chain,
// as it does while an account is too busy for its history.
// An account's empty spans thin out from one in 5 s to one a minute, and a Client gives about five a second in all.
func (c *Client) FollowMatching(ctx context.Context, chain, cursor string, filter Filter) iter.Seq2[*Span, error] {
	filter.Events = slices.Clone(filter.Events)
	wanted := filter.whole()
	from, err := wire.ParseWatchCursor(cursor)
	if err = cmp.Or(err, wanted.Check()); err != nil {
		return func(yield func(*Span, error) bool) { yield(nil, newError(CodeMalformed, "%v", err)) }
	}
	return c.followFrom(ctx, chain, from, filter)
}

// Events is Follow from a slot, or from the next if that is zero. A number does not say which log it was reached in. So once
// a recovery has lost slots, a number past those that it kept gives CodeRolledBack, and only Follow can start there.
func (c *Client) Events(ctx context.Context, chain string, from Slot) iter.Seq2[*Span, error] {
	return c.followFrom(ctx, chain, wire.Cursor{Position: wire.Position{Slot: from}}, Filter{})
}

func (c *Client) followFrom(ctx context.Context, chain string, from wire.Cursor, filter Filter) iter.Seq2[*Span, error] {
	return func(yield func(*Span, error) bool) {
		id, err := chainNamed(c.Network(), chain)
		f := &follower{verifier: c.verifier, registry: c.registry, dispatcher: c.dispatcher, chain: id, told: from, yield: yield}
		f.failover, f.wanted, f.filter, f.barred = following(), filter, filter.asked(), map[*link]time.Time{}
		f.idler = idler{turns: &c.verifier.idleTurns, began: time.Now()}
		defer f.idler.rest()
		way := c.dispatcher.routeForWatch(id, !f.filter.KeepsAll())
		if err == nil && from.Slot == 0 {
			f.told, err = c.findStart(ctx, time.Now())
		}
		if f.next = f.told; err == nil {
			err = c.caller.pursue(ctx, way, &f.failover, f.follow)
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
	stalls     int                 // gateways in a row that gave no span in time
	cuts       int                 // spans that were given up while they were arriving
	barred     map[*link]time.Time // since when each has taken calls but no stream
	chain      ChainID
	wanted     Filter
	filter     wire.Filter // that the gateway is given
	idler      idler
	pace       pace
	yield      func(*Span, error) bool

	told wire.Cursor // after all that the caller has got
	// The next span begins at this page of this slot.
	next wire.Cursor
	page uint32
	// gathered is the spans that the caller has yet to get, as one, and gatheredBytes their weight.
	gathered      *Span
	gatheredBytes int
}

// follow is one attempt. It returns nil if the caller's loop has ended.
func (f *follower) follow(ctx context.Context, l *link) *Error {
	n := f.verifier.network
	if checkCursor(n, f.chain, f.told) == nil {
		if e := f.judgeUpgrade(ctx, l, f.passOn(ctx, l)); e == nil || checkCursor(n, f.chain, f.told) == nil { // a new stream may have brought a new era
			return e
		}
	}
	f.yield(nil, checkCursor(n, f.chain, f.told))
	return nil
}

// judgeUpgrade makes an attempt's error final behind a proxy that passes no stream, where a follower would wait in silence. A proxy
// whose gateway is away may refuse in the same words, but then it refuses calls too.
func (f *follower) judgeUpgrade(ctx context.Context, l *link, e *Error) *Error {
	since := cmp.Or(f.barred[l], time.Now())
	if delete(f.barred, l); e == nil || !e.noUpgrade {
		return e
	}
	ctx, cancel := context.WithTimeout(ctx, spanPatience)
	defer cancel()
	if _, err := l.unary.Status(ctx, &pb.StatusRequest{}); err != nil {
		return e
	}
	if f.barred[l] = since; time.Since(since) < upgradePatience {
		return e
	}
	return e.after(0)
}

// passOn gives the caller one gateway's spans.
func (f *follower) passOn(ctx context.Context, l *link) *Error {
	var race catchUp
	for f.pace = (pace{}); ; f.pace.restart() {
		if e := f.passOnWatch(ctx, l, &race); e != errOtherWatch {
			return e
		}
	}
}

// catchUp outlasts a watch, or a gateway could hold a follower back by making it change its pace.
type catchUp struct {
	goal  Slot          // was the newest when the follower had last caught up
	spent time.Duration // on waiting for this gateway since then
}

// errOtherWatch ends a watch whose filter no longer suits the follower's pace. Nothing is gathered at that point.
var errOtherWatch = new(Error)

func (f *follower) passOnWatch(ctx context.Context, l *link, race *catchUp) *Error {
	n, whole := f.verifier.network, f.pace.whole
	if f.filter = f.wanted.asked(); whole {
		f.filter = wire.Filter{}
	}
	if n.RollbackOn(f.chain, f.reached()) != nil {
		f.dropGathered()
	}
	usual := f.dispatcher.allowFor(l, spanPatience)
	if !f.filter.KeepsAll() {
		usual += frame.ProgressEvery
	}
	limit := usual << min(f.stalls, maxDoublings/2)
	wait := spanWait{limit: limit, longest: downloadPatience << min(f.cuts, 2*maxDoublings)}
	watch := f.dispatcher.subscribe(l, frame.Watch{Chain: f.chain, Cursor: f.next.String(), Page: f.page, Filter: f.filter})
	defer watch.close()
	var ahead readAhead
	for ctx.Err() == nil {
		began := time.Now()
		piece, finalHeader, e := watch.next(ctx, &wait)
		if wait.missed && wait.cut {
			f.cuts++
		} else if wait.missed {
			f.stalls++
		}
		if e != nil && n.RollbackOn(f.chain, f.reached()) != nil {
			return unreachable(errors.New(e.Error())) // the lost slots may be ones that the caller never got
		} else if e != nil {
			return e
		}
		waited := time.Since(began)
		race.spent += waited
		span, err := f.take(ctx, l, piece, finalHeader, watch.hasNext())
		if _, stale := errors.AsType[*proof.StaleError](err); stale {
			return unreachable(err) // the log stands, or the gateway is cut off
		} else if err != nil && n.RollbackOn(f.chain, f.reached()) != nil {
			return unreachable(err) // which is not the gateway's fault
		} else if err != nil {
			return unverified(l, err)
		}
		if span != nil && f.holdsBack(span, &ahead) {
			f.gathered, span = span, nil
		} else if span != nil {
			if err := f.finish(ctx, span, &ahead); err != nil {
				f.dropGathered()
				return unreachable(err)
			}
		}
		f.failover.progress()
		f.stalls = 0
		if span != nil && !f.yield(span, nil) {
			return nil
		} else if f.pace.whole != whole {
			return errOtherWatch
		}
		if f.next.Slot > race.goal {
			race.goal, race.spent = f.verifier.Newest(), 0
		} else if race.spent > catchUpPatience && len(f.dispatcher.fleet().links) > 1 {
			return unreachable(errors.New("its spans do not catch up"))
		}
		wait.limit = min(limit, max(usual, 2*waited)) // what earlier stalls have added lasts only while spans need it
	}
	return unreachable(ctx.Err())
}

// finish makes a span what the caller is to get.
func (f *follower) finish(ctx context.Context, span *Span, ahead *readAhead) error {
	if err := f.complete(ctx, span, ahead); err != nil {
		return err
	}
	if err := f.renewSpan(ctx, span); err != nil {
		return err
	}
	if err := followsCursor(f.verifier.network, f.chain, f.next); err != nil { // it must name each takeback that has renewed the span
		return err
	}
	f.told, span.Next, span.Outcomes = f.next, f.next.String(), f.wanted.keep(span.Outcomes)
	return nil
}

func (f *follower) dropGathered() { f.next, f.page, f.gathered, f.gatheredBytes = f.told, 0, nil, 0 }

// reached lies inside the next slot if some of its pages have been gathered.
func (f *follower) reached() wire.Cursor {
	at := f.next
	at.Index = f.page
	return at
}

// take verifies the next span and moves past it. It returns nil while a slot is incomplete, since callers resume by slot. It also
// does so if more have come already, so that a slow loop gets them as one.
func (f *follower) take(ctx context.Context, l *link, piece *frame.Span, finalHeader []byte, more bool) (*Span, error) {
	n := f.verifier.network
	if f.gatheredBytes+len(piece.Data) > maxSlotBytes {
		return nil, errors.New("one slot has over 1 GiB of outcomes")
	}
	judge, err := f.verifier.judgeLate(ctx, l, finalHeader, math.MaxInt64) // it may also have waited behind a slow loop
	if err != nil {
		return nil, err
	}
	span := cmp.Or(f.gathered, &Span{Chain: n.Chain(f.chain).Name, From: f.next.Slot})
	want := proof.WantedSpan{Chain: f.chain, Filter: &f.filter, From: wire.Position{Slot: f.next.Slot}, Page: f.page}
	if last := len(span.Outcomes) - 1; last >= 0 && span.Outcomes[last].Slot == f.next.Slot {
		want.From.Index = span.Outcomes[last].Index + 1
	}
	list, err := judge.Span(want, &piece.Piece)
	if err = errors.Join(err, followsCursor(n, f.chain, f.reached())); err != nil {
		return nil, err
	}
	next, err := cursorAt(judge, f.chain, wire.Position{Slot: piece.Until + 1})
	if err != nil {
		return nil, err
	}
	span.Until, span.Outcomes = piece.Until, slices.Grow(span.Outcomes, len(list))
	for i := range list {
		span.Outcomes = append(span.Outcomes, chainOutcomeOf(n, &list[i]))
	}
	f.next, f.page = next, piece.NextPage
	if f.page > 0 || (more && f.gatheredBytes+piece.Weight() < wire.SpanBytes) {
		f.gathered, f.gatheredBytes = span, f.gatheredBytes+piece.Weight()
		return nil, nil
	}
	f.gathered, f.gatheredBytes = nil, 0
	return span, nil
}
