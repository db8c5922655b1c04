package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// Dialling returns the options with another way to make connections.
func (o Options) Dialling(dial frame.Dialer) Options {
	o.dial = dial
	return o
}

// WithClockAhead returns the options with a clock that has been set ahead, or whose machine has slept for so long.
func (o Options) WithClockAhead(by *atomic.Int64, asleep bool) Options {
	boot := time.Now().Add(-time.Hour)
	o.clocks = func() clocks {
		now, ahead := time.Now(), time.Duration(by.Load())
		if asleep {
			return clocks{now.Add(ahead), now, now.Sub(boot) + ahead}
		}
		return clocks{now.Add(ahead), now, now.Sub(boot)}
	}
	return o
}

// WithoutBootClock follows WithClockAhead, for a system that has no clock which counts sleep.
func (o Options) WithoutBootClock() Options {
	read := o.clocks
	o.clocks = func() clocks {
		now := read()
		return clocks{wall: now.wall, awake: now.awake}
	}
	return o
}

// HeaderOf leaves a submission in this process, unlike Bytes.
func HeaderOf(s *Submission) *wire.Header { return &s.body.Header }

// Distrusts reports whether the client avoids a gateway for a forgery.
func (c *Client) Distrusts(gateway int) bool {
	now := c.dispatcher.lock()
	defer c.dispatcher.unlock()
	return c.dispatcher.fleet().links[gateway].condition(now) == forged
}

// KnowsDistances reports whether the client has measured each gateway often enough to tell whether it is far.
func (c *Client) KnowsDistances() bool {
	c.dispatcher.lock()
	defer c.dispatcher.unlock()
	return !slices.ContainsFunc(c.dispatcher.fleet().links, func(l *link) bool { return l.trips < farTrips })
}

// HasTimer reports whether the client means to wake up.
func (c *Client) HasTimer() bool {
	c.dispatcher.lock()
	defer c.dispatcher.unlock()
	return c.dispatcher.nextStep != 0
}

// VerifyProgress judges the answer to a lookup. A caller cannot choose to end its context just as the answer comes.
func (c *Client) VerifyProgress(ctx context.Context, s proof.Subject, p *pb.Progress) (*Outcome, error) {
	return c.verifier.verifyProgress(ctx, &link{}, s, p)
}

// DelayFetches holds up each attempt once it has its reply, as busy processors would.
func (c *Client) DelayFetches(delay time.Duration) {
	for _, l := range c.dispatcher.fleet().links {
		l.unary = delayedFetches{l.unary, delay}
	}
}

type delayedFetches struct {
	harborlinev1connect.GatewayServiceClient
	delay time.Duration
}

func (d delayedFetches) Fetch(ctx context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	defer time.Sleep(d.delay)
	return d.GatewayServiceClient.Fetch(ctx, req)
}

// ForgetClocks drops what the process has seen of the logs' clocks, which must not outlast a test's own time.
func ForgetClocks() {
	clockLeads.Clear()
	logsAhead.Clear()
}

// ForgetOpenCalls lets a test begin as a new process would.
func ForgetOpenCalls() {
	for i := range offers {
		offers[i].Lock()
		offers[i].Offers = order.Offers{}
		offers[i].Unlock()
	}
}

// See takes a final header, as if it had come with an answer.
func (c *Client) See(finalHeader []byte) error {
	_, err := c.verifier.judge(finalHeader)
	return err
}

// BeginRead starts a default read, and returns what judges an answer to it.
func (c *Client) BeginRead(q Query) (func(finalHeader, reading []byte) error, error) {
	r, err := c.startRead(ReadOptions{}, []Query{q}, func(*Snapshot, error) {})
	return func(finalHeader, reading []byte) error {
		judge, err := c.verifier.judge(finalHeader)
		if err != nil {
			return err
		}
		answers := []proof.Answer{{Read: &r.read.Read, Encoded: [][]byte{reading}}}
		judge.Answers(answers)
		return answers[0].Fault
	}, err
}
