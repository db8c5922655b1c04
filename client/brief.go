package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/timing"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// A read that waits for a long answer cannot tell whether its gateway's line is slow or the client's own. A resend on another
// stream could not be called back, and would take half of a shared line. So another gateway gets a brief call, which can be.

// briefPatience is how long that call may take. It gets as long again whenever it has brought briefLead times as many bytes
// as the first gateway's stream, which it would not on a line that they share.
const briefPatience, briefLead = 2 * time.Second, 3

const mostBriefCalls = 16

// briefPause follows one that has failed.
var briefPause = timing.Backoff{Least: 2 * time.Second, Most: 16 * time.Second}

// briefCalls lets one be open at a time, and one more for each that has succeeded in a row. The dispatcher's mutex guards it.
type briefCalls struct {
	start               func(l, first *link, r *request) // makes the call, away from the dispatcher
	open                int
	successes, failures int // in a row
	notBefore           time.Duration
}

// askBriefly begins a brief call for a read, if it is time for one. It asks each gateway once.
func (d *dispatcher) askBriefly(r *request, now time.Duration) {
	b, f := &d.brief, d.fleet()
	if r.read == nil || b.open > b.successes || now < b.notBefore {
		return
	}
	for rank := range f.links {
		l := f.choice(r.route, r.rank+rank)
		asked := l == r.link || l == r.kept.link || slices.Contains(r.read.called, l)
		if !asked && l.condition(now) >= silent && l.pauses.stopping(r, now) == nil {
			b.open, r.read.called = b.open+1, append(r.read.called, l)
			b.start(l, r.link, r)
			return
		}
	}
}

func (d *dispatcher) hasEnded(r *request) bool {
	d.lock()
	defer d.unlock()
	return r.finished
}

// streamed is how many bytes the gateway's present stream has brought.
func (l *link) streamed() uint64 {
	if socket := l.socket.Load(); socket != nil {
		return socket.Received()
	}
	return 0
}

func (d *dispatcher) endBriefCall(r *request, answered bool) {
	now := d.lock()
	defer d.unlock()
	b := &d.brief
	if b.open--; answered {
		b.successes, b.failures = min(b.successes+1, mostBriefCalls-1), 0
	} else if !r.finished && now >= b.notBefore { // those that fail together count once
		b.successes, b.failures, b.notBefore = 0, b.failures+1, now+briefPause.Pause(b.failures)
	}
}

// callBriefly ends a read if a gateway soon gives an answer that holds. Anything else leaves the read as it is.
func (c *Client) callBriefly(l, first *link, r *request) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var brought atomic.Uint64
	ctx = onBytes(ctx, func(bytes int) { brought.Add(uint64(bytes)) })
	c.running.Go(func() {
		defer cancel()
		for wait := c.dispatcher.allowFor(l, briefPatience+r.uploadTime()); ; wait = briefPatience {
			before := first.streamed()
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
			after := first.streamed()
			if brought.Swap(0) <= briefLead*(after-min(before, after)) || c.dispatcher.hasEnded(r) {
				return
			}
		}
	})
	var snapshot *Snapshot
	if reply, err := l.unary.Read(ctx, r.read.asCall(c.network)); err == nil {
		snapshot = c.verifier.snapshotIn(reply, r.read)
	}
	if c.dispatcher.endBriefCall(r, snapshot != nil); snapshot != nil {
		c.dispatcher.conclude(l, []verdict{{request: r, snapshot: snapshot}})
	}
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
func (v *verifier) snapshotIn(reply *pb.ReadResponse, r *read) *Snapshot {
	judge, err := v.judge(reply.GetFinalHeader())
	if err != nil {
		return nil
	}
	answers := []proof.Answer{{Read: &r.Read}}
	for _, reading := range reply.GetReadings() {
		answers[0].Encoded = append(answers[0].Encoded, reading.GetSignedReading())
	}
	if judge.Answers(answers); answers[0].Fault != nil {
		return nil
	}
	return snapshotOf(judge.Network, answers[0].Readings, r.Provisional)
}
