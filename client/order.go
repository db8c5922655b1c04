package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// Package order decides whether a call may leave, and at which position. This file tells its book what becomes of each call, and
// carries its verdicts out.
//
// The dispatcher's methods run with its mutex held, unless they take it.

type (
	book    = order.Book[pursuit, queue]
	sending = order.Call[pursuit, queue]
	spot    = order.Leg[pursuit, queue]
)

// pursuit is what the client attaches to a call of the book. An abandoned call outlives its request.
type pursuit struct {
	request *request // nil once it has ended
	// claimedBy is the gateway that says that the call is saved. It is nil while the log is read to check that, and once the log has denied it.
	claimedBy *link
	place     Place
	// signed is kept after its end only if the program may have other bytes of the same id.
	signed []byte
	// recognised says that it has taken those over from an earlier call, whose place it will take in the book.
	recognised bool
	// sought says that the log has been asked for it since it joined or was abandoned.
	sought bool
}

// newSending returns a call without ways or positions.
func newSending(r *request) *sending {
	s := r.submission
	room := &struct {
		sending
		only [1]spot // which spares a transaction an allocation
	}{sending: sending{ID: s.id, Life: order.LifeOf(&s.body.Header), Awaited: r.blocks, Owner: pursuit{request: r}}}
	if room.Legs = room.only[:]; len(s.body.Legs) > 1 {
		room.Legs = make([]spot, len(s.body.Legs))
	}
	for i, key := range s.lineKeys {
		room.Legs[i].LineKey = key
	}
	return &room.sending
}

// lineKeys yields the lines of a submission.
func (s *Submission) lineKeys(yield func(int, order.LineKey) bool) {
	for i, leg := range s.body.Header.Legs {
		if !yield(i, order.LineKey{Signer: s.body.Legs[i].Signer, Chain: leg.Chain}) {
			return
		}
	}
}

func (r *request) hasPosition() bool {
	return slices.ContainsFunc(r.call.Legs, func(leg spot) bool { return leg.At.Lane != 0 })
}

func (r *request) signsBy(way order.Way) bool {
	return slices.ContainsFunc(r.call.Legs, func(leg spot) bool { return leg.Way == way })
}

func (d *dispatcher) expire() {
	if d.book.Remembers() {
		d.book.Expire(surelyPast(d.network))
	}
}

// fits takes the mutex.
func (d *dispatcher) fits(c *sending, sentBefore bool) bool {
	d.lock()
	defer d.unlock()
	d.expire()
	return d.book.Fits(c, sentBefore)
}

// join puts a submission at the end of its lines. One that is apart joins none. Nor does a call that blocks start any for a
// submission without a position, since its caller sends nothing after it, and nothing can overtake it.
func (d *dispatcher) join(r *request, now time.Duration) {
	d.expire()
	if r.apart {
		r.number = r.submission.lineNumber.Load()
	}
	if r.apart || (r.blocks && !r.hasPosition() && !slices.ContainsFunc(r.call.Legs, func(leg spot) bool { return d.book.Line(leg.LineKey) != nil })) {
		d.book.End(r.call)
		return
	}
	if r.signsBy(order.Fixed) || r.signsBy(order.Prompt) {
		d.recognise(r)
	}
	d.book.Join(r.call)
	r.takeNumber()
	d.hurryEarly(r, now)
}

// recognise is for bytes that the client cannot sign. If it has sent the same id at other positions, it sends those bytes again,
// which are no later call. If it has sent these very bytes and the book has let them go, they can no longer run late.
func (d *dispatcher) recognise(r *request) {
	var last *sending
	for earlier := range d.book.Sendings(r.call.ID) {
		if slices.EqualFunc(earlier.Legs, r.call.Legs, func(a, b spot) bool { return a.At == b.At }) {
			r.call.Owner.recognised = earlier.Owner.signed != nil
			return
		} else if last == nil && earlier.Owner.signed != nil {
			last = earlier
		}
	}
	if last != nil {
		r.signed, r.call.Owner.recognised = withPassesOf(&r.submission.body, last.Owner.signed), true
		r.size = len(r.signed)
	}
	for i := range r.call.Legs {
		if leg := &r.call.Legs[i]; last != nil {
			leg.At, leg.Passed = last.Legs[i].At, false
		} else if r.repeats && leg.At.Lane != 0 {
			leg.Way = order.Unordered
		}
	}
}

// withPassesOf returns bytes that the client has sent, with the passes that the program has given the same id since.
func withPassesOf(given *wire.Submission, sent []byte) []byte {
	var body wire.Submission
	if codec.Decode(sent, &body) != nil {
		return sent
	}
	for i := range body.Legs {
		body.Legs[i].Pass = cmp.Or(given.Legs[i].Pass, body.Legs[i].Pass)
	}
	return codec.Encode(&body)
}

// resign holds a request's turn while it is signed at the positions of a verdict.
func (d *dispatcher) resign(r *request, at []order.Position) {
	d.lift(r, at)
	d.book.Resign(r.call, at)
	d.noteTaken(r.call)
}

func (d *dispatcher) takeSigned(r *request, signed []byte) {
	d.book.Signed(r.call)
	d.pendingBytes += len(signed) - r.size
	r.signed, r.size = signed, len(signed)
}

// mayLeave asks the book about a request. If keys must sign it again, they do so here. That is rare, since most learn of it as they join.
func (d *dispatcher) mayLeave(r *request) (bool, *Error) {
	if r.call == nil || !r.call.State().Unsent() {
		return true, nil
	}
	d.expire()
	v := d.book.Next(r.call)
	if v.Step == order.Sign && !r.movesDevice(v.At) {
		d.resign(r, v.At)
		d.takeSigned(r, r.submission.signAt(v.At, nil))
		v = d.book.Next(r.call)
	}
	switch v.Step {
	case order.Sign: // only a caller's goroutine may wait for a device
		e := newError(CodeOutOfOrder, "it must follow a call of its signer that was given up, and was not sent: send it again")
		e.passed = true
		return false, e
	case order.Refuse:
		return false, r.outOfOrder(v)
	case order.Prove:
		for earlier := range d.book.Claims(r.call) {
			if own := &earlier.Owner; own.claimedBy != nil || (earlier.Stored && earlier.State() != order.Claimed && !own.sought) {
				d.checkClaim(earlier, own.claimedBy, own.place)
				own.claimedBy, own.sought = nil, true
			}
		}
	case order.Leave, order.Wait:
	}
	return v.Step == order.Leave, nil
}

func (r *request) movesDevice(at []order.Position) bool {
	for i := range at {
		if leg := &r.call.Legs[i]; leg.Way == order.Device && (at[i] != leg.At || leg.Passed) {
			return true
		}
	}
	return false
}

// outOfOrder makes the error of the verdict Refuse. The outside signers who can cure it are among the unsigned again.
func (r *request) outOfOrder(v order.Verdict) *Error {
	s, cure := r.submission, "send it again"
	if r.signsBy(order.Fixed) {
		cure = "sign it again, or send the earlier call until it has an outcome, or mark this one with ForOthers"
	}
	for i := range r.call.Legs {
		if signer := r.call.Legs[i].Signer; v.Cured&(1<<i) != 0 {
			s.passed.Or(s.legsOf(signer))
			cure = fmt.Sprintf("have %s sign it again", signer)
		}
	}
	return newError(CodeOutOfOrder, "its position would not keep its signer's order, so it was not sent this time: %s", cure)
}

// noteClaim takes a gateway's word that a request is saved.
func (d *dispatcher) noteClaim(r *request, l *link, place Place, now time.Duration) {
	if r.savedAt == 0 {
		r.place, r.savedBy, r.savedAt = place, l, now
		r.call.Owner.place, r.call.Owner.claimedBy = place, l
	}
	d.leaveQueues(r, now)
	d.book.Claim(r.call)
	r.number = 0
}

// checkClaim reads the log, or looks the id up if no gateway has named a place. If a read fails, a waiting request has it tried again,
// unless nobody pursues the call any more.
func (c *Client) checkClaim(claimed *sending, l *link, place Place) {
	keys, chains := make([]order.LineKey, len(claimed.Legs)), make([]ChainID, len(claimed.Legs))
	for i := range claimed.Legs {
		keys[i], chains[i] = claimed.Legs[i].LineKey, claimed.Legs[i].Chain
	}
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, maxPatience)
		defer cancel()
		var saved bool
		var err error
		if l != nil {
			saved, err = c.verifier.isSaved(ctx, l, claimed.ID, chains, place)
		} else {
			saved = c.seekOnEach(ctx, claimed, chains)
		}
		d := c.dispatcher
		now := d.lock()
		defer d.unlock()
		if err != nil && claimed.Owner.request != nil {
			claimed.Owner.claimedBy = l
			return
		}
		d.book.Prove(claimed, saved)
		d.wakeAfterProof(claimed, now)
	})
}

// seekOnEach reports whether all chains have placed a stored call. The book gets each answer as it comes, so that a chain which is down
// holds up no line on another.
func (c *Client) seekOnEach(ctx context.Context, stored *sending, chains []ChainID) bool {
	var asked sync.WaitGroup
	all := true
	for _, chain := range chains {
		asked.Go(func() {
			placed := c.seek(ctx, stored.ID, chain) == nil && ctx.Err() == nil
			d := c.dispatcher
			now := d.lock()
			defer d.unlock()
			all = all && placed
			d.book.ProveOn(stored, chain, placed)
			d.wakeAfterProof(stored, now)
		})
	}
	asked.Wait()
	return all
}

func (d *dispatcher) wakeAfterProof(c *sending, now time.Duration) {
	if r := c.Owner.request; r != nil && r.behind {
		d.schedule(r, now)
	}
	d.wakeHeads(c, now)
}

// endCall tells the book of a request's end. It returns the request's error, which says so if the call can run after later ones.
func (d *dispatcher) endCall(r *request, err error, now time.Duration) error {
	c, s := r.call, r.submission
	d.leaveQueues(r, now)
	c.Owner.request = nil
	switch {
	case r.outcome != nil || CodeOf(err) == CodeExpired:
		if d.book.Settle(c.ID); r.outcome != nil && r.outcome.Committed() && s.sole.Load() {
			d.book.Commit(c)
		} else if r.outcome != nil && r.outcome.Reason.Cause == Overtaken {
			d.book.Overtaken(c)
		}
		d.book.End(c)
	case !r.left:
		d.book.End(c)
	default:
		unprotected := c.Unprotected()
		if c.Owner.claimedBy, c.Owner.sought = r.savedBy, false; !s.superseded.Load() && !c.Owner.recognised {
			c.Owner.signed = nil
		}
		if d.book.Abandon(c); unprotected {
			err = markUnordered(err)
			d.book.StandIn(c, order.StandInAt(c.ID))
		}
	}
	d.wakeHeads(c, now)
	return err
}

// wakeHeads has the first of each of a call's queues ask the book again.
func (d *dispatcher) wakeHeads(c *sending, now time.Duration) {
	for i := range c.Legs {
		if l := d.book.Line(c.Legs[i].LineKey); l != nil && l.Head() != nil && requestOf(l.Head()).behind {
			d.schedule(requestOf(l.Head()), now)
		}
	}
}
