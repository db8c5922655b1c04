package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// An attempt that takes long cannot tell whether its gateway is slow or the client's own line. So it stays open, and another gateway
// gets a spare: a call, which unlike a resend on a stream can be broken off if the two turn out to share a line. The first verified
// answer wins. Reads, unary calls and the reading of the log all use these.

const (
	// spareAfter is how long a call may take before it gets a spare.
	spareAfter = time.Second
	// A spare is looked at every spareLook. If the first attempt has had bytes meanwhile, the spare goes on only if it has had
	// spareLead times as many.
	spareLook, spareLead = 2 * time.Second, 3
	// idleBytes in that time may be heartbeats.
	idleBytes  = 2 << 10
	mostSpares = 16
)

// sparePause follows one that was broken off.
var sparePause = timing.Backoff{Least: 2 * time.Second, Most: 16 * time.Second}

// spares lets one at a time wait for its first look, and one more for each that has won in a row. The dispatcher's mutex guards it.
type spares struct {
	forRead      func(l, first *link, r *request) // makes one, away from the dispatcher
	open         int
	wins, breaks int // in a row
	notBefore    time.Duration
}

// sparing is what one request has had of them. The dispatcher's mutex guards it.
type sparing struct {
	asked   []*link
	waiting bool // for the first look at one
}

// spareWait allows for the distance to the nearest gateway. A round trip to the first would grow with the queue that a spare is to pass.
func (d *dispatcher) spareWait() time.Duration {
	return spareAfter + patientTrips*d.nearest + d.options.Slack
}

// beginSpare returns the gateway for a request's next spare, or nil if it is not the time for one. It asks each gateway once.
func (d *dispatcher) beginSpare(s *sparing, r route, fit func(*link) bool, now time.Duration) *link {
	if s.waiting || d.spares.open > d.spares.wins || now < d.spares.notBefore {
		return nil
	}
	for rank := range d.fleet().links {
		if l := d.fleet().choice(r, rank); !slices.Contains(s.asked, l) && l.condition(now) >= silent && fit(l) {
			d.spares.open++
			s.asked, s.waiting = append(s.asked, l), true
			return l
		}
	}
	return nil
}

// runSpare makes one that beginSpare has allowed. It takes a count of the first attempt's bytes, and the time that its request needs.
func (d *dispatcher) runSpare(
	ctx context.Context, s *sparing, l *link, first func() uint64, upload time.Duration, try func(context.Context) (won bool),
) {
	ctx, breakOff := context.WithCancel(ctx)
	var trying sync.WaitGroup
	defer trying.Wait()
	defer breakOff()
	var own atomic.Uint64
	ended := make(chan bool, 1)
	trying.Go(func() { ended <- try(onBytes(ctx, func(bytes int) { own.Add(uint64(bytes)) })) })
	makeRoom := sync.OnceFunc(func() { d.spares.open, s.waiting = d.spares.open-1, false })
	for wait, over := d.allowFor(l, spareLook+upload), false; !over; wait = spareLook {
		before, won, shared := first(), false, false
		select {
		case won = <-ended:
			over = true
		case <-time.After(wait):
			after := first()
			brought := after - min(before, after)
			shared = own.Swap(0) <= spareLead*brought && brought > idleBytes
			over = shared
		}
		now := d.lock()
		if makeRoom(); won {
			d.spares.wins, d.spares.breaks = min(d.spares.wins+1, mostSpares-1), 0
			d.moveHome(l)
		} else if shared && now >= d.spares.notBefore { // those that are broken off together count once
			d.spares.wins, d.spares.breaks, d.spares.notBefore = 0, d.spares.breaks+1, now+sparePause.Pause(d.spares.breaks)
		}
		d.unlock()
	}
}

// withSpares makes a call's attempt at a gateway. A spare's error counts only if it is proven. One that would settle the call
// shortens the wait for the first attempt.
func withSpares[T any](ctx context.Context, d *dispatcher, r route, first *link, try unaryCall[T]) (T, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   *Error
	}
	var winner atomic.Pointer[answer]
	var brought atomic.Uint64
	waiting, answered := context.WithCancel(ctx)
	defer answered()
	ask := func(ctx context.Context, l *link) bool {
		value, e := try.at(ctx, l)
		if e == nil || e.proven() {
			winner.Store(&answer{value, e})
			d.noteOutrun(first)
			cancel()
		} else if e.settles() {
			time.AfterFunc(secondOpinion, cancel)
		}
		return e == nil
	}
	d.lock()
	wait := d.spareWait()
	d.unlock()
	defer time.AfterFunc(wait, func() {
		for s := new(sparing); waiting.Err() == nil; time.Sleep(leastSilence) {
			now := d.lock()
			if l := d.beginSpare(s, r, func(l *link) bool { return l != first }, now); l != nil {
				go d.runSpare(ctx, s, l, brought.Load, 0, func(ctx context.Context) bool { return ask(ctx, l) })
			}
			d.unlock()
		}
	}).Stop()
	counted := onBytes(ctx, func(bytes int) { brought.Add(uint64(bytes)) })
	value, e := try.at(context.WithValue(counted, answeredKey{}, answered), first)
	if won := winner.Load(); won != nil && e != nil {
		return won.value, won.err
	}
	return value, e
}

type answeredKey struct{}

// noteAnswered says that a call's attempt needs no spare, though verifying its answer may take long.
func noteAnswered(ctx context.Context) {
	if answered, ok := ctx.Value(answeredKey{}).(context.CancelFunc); ok {
		answered()
	}
}

// noteOutrun avoids a gateway for a moment, since another has answered a call sooner that it got much later.
func (d *dispatcher) noteOutrun(l *link) {
	now := d.lock()
	defer d.unlock()
	l.stall(now)
}

// spareRead begins a spare for a request on a stream, if it is a read.
func (d *dispatcher) spareRead(r *request, now time.Duration) {
	if r.read == nil {
		return
	}
	fit := func(l *link) bool {
		return !r.isAt(func(at *link) bool { return at == l }) && l.pauses.stopping(r, now) == nil
	}
	if l := d.beginSpare(&r.read.sparing, r.route, fit, now); l != nil {
		d.spares.forRead(l, r.link, r)
	}
}

// readAsSpare is called with the dispatcher's mutex held. Anything but an answer that holds leaves the read as it is.
func (c *Client) readAsSpare(l, first *link, r *request) {
	ctx, cancel := context.WithCancel(c.ctx)
	r.read.endSpares = append(r.read.endSpares, cancel)
	c.running.Go(func() {
		c.dispatcher.runSpare(ctx, &r.read.sparing, l, first.streamed, r.uploadTime(), func(ctx context.Context) bool {
			var snapshot *Snapshot
			if reply, err := l.unary.Read(ctx, r.read.asCall(c.network)); err == nil {
				snapshot = c.verifier.snapshotIn(ctx, l, reply, r)
			}
			if snapshot != nil {
				c.dispatcher.conclude(l, []checkedAnswer{{request: r, snapshot: snapshot, bySpare: true}})
			}
			return snapshot != nil
		})
	})
}

// streamed is how many bytes the gateway's present stream has brought.
func (l *link) streamed() uint64 {
	if socket := l.socket.Load(); socket != nil {
		return socket.Received()
	}
	return 0
}

func (r *read) asCall(n *Network) *pb.ReadRequest {
	req := &pb.ReadRequest{Sign: !r.Provisional, CanonicalOnly: true}
	for _, q := range r.frame.Questions {
		req.Queries = append(req.Queries,
			&pb.Query{Chain: n.Chain(q.Chain).Name, Name: q.Query, Arguments: &pb.Query_RawArgs{RawArgs: q.Args}})
	}
	switch r.frame.Mode {
	case frame.Newest:
		req.State = &pb.ReadRequest_Provisional{Provisional: true}
	case frame.AtLeast:
		req.State = &pb.ReadRequest_AtLeastSlot{AtLeastSlot: uint64(r.frame.Slot)}
	case frame.Exactly:
		req.State = &pb.ReadRequest_ExactlySlot{ExactlySlot: uint64(r.frame.Slot)}
	case frame.Final:
	}
	return req
}

// snapshotIn returns nil if the reply does not hold.
func (v *verifier) snapshotIn(ctx context.Context, l *link, reply *pb.ReadResponse, r *request) *Snapshot {
	judge, err := v.judgeLate(ctx, l, reply.GetFinalHeader(), time.Since(r.born))
	if err != nil {
		return nil
	}
	answers := []proof.Answer{{Read: &r.read.Read, Waited: time.Since(r.born)}}
	for _, reading := range reply.GetReadings() {
		answers[0].Encoded = append(answers[0].Encoded, reading.GetSignedReading())
	}
	if judge.Answers(answers); answers[0].Fault != nil {
		return nil
	}
	return snapshotOf(judge.Network, answers[0].Readings, r.read.Provisional)
}
