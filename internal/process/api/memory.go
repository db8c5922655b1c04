package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/message"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const (
	// requestCopies is how many times a request's bytes are held: in a buffer that doubles, and decoded.
	requestCopies = 3
	// envelopeBytes is the prefix of a message in gRPC and in streams.
	envelopeBytes = 5
	// freeReplyBytes is the cost up to which a reply is always sent. The limit on calls bounds such replies.
	freeReplyBytes = 16 << 10
	// shortDecoding is the cost up to which a request does not wait for its caller's others to be decoded.
	shortDecoding = lightWork / 4
)

var (
	errRequestTooLarge = refusal.New(refusal.TooLarge, "a request message has at most %d bytes", maxRequestBytes)
	errCallEnded       = refusal.New(refusal.Unavailable, "the call has ended")
)

// meter charges a call's requests to its lease. As the call's body it does so as their bytes arrive.
type meter struct {
	io.ReadCloser
	lease  *access.Lease
	budget *budget
	shown  func() // of the last awaitShowing
	// Of the present message. A call that is not a stream has only one.
	received, charged int
}

type meterKey struct{}

// meterOf returns the meter that limitMemory made.
func meterOf(ctx context.Context) *meter { return ctx.Value(meterKey{}).(*meter) }

// limitMemory gives each call a lease on its caller's share of memory.
func (s *service) limitMemory(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > maxRequestBytes+envelopeBytes {
			refuse(w, r, errRequestTooLarge)
			return
		}
		m := &meter{ReadCloser: r.Body, lease: callerOf(r.Context()).Lease(), budget: s.heavyCalls}
		defer m.lease.Close()
		r = r.WithContext(context.WithValue(r.Context(), meterKey{}, m))
		r.Body = m
		defer m.encoded()
		next.ServeHTTP(meteredWriter{w, m}, r)
	})
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.ReadCloser.Read(p)
	m.received += n
	if m.received > maxRequestBytes+envelopeBytes {
		return 0, connectError(errRequestTooLarge)
	}
	if no := m.charge(n * requestCopies); no != nil {
		return 0, connectError(no)
	}
	return n, err
}

func (m *meter) charge(bytes int) *refusal.Error {
	no := m.lease.Overdraw(bytes)
	if no == nil {
		m.charged += bytes
	}
	return no
}

// nextMessage gives back what the last request was charged.
func (m *meter) nextMessage() {
	m.lease.Free(m.charged)
	m.received, m.charged = 0, 0
}

// decode waits for the processor time of each step: counting a request's items, and making them.
//
// A caller's long requests are decoded one at a time. The budget counts on cores that a busy machine does not give, and there
// each request that is being decoded takes as much of the process's time as the core does.
func (m *meter) decode(ctx context.Context, request any) error {
	var token chan struct{} // while the step holds it
	release := func() {
		if token != nil {
			token <- struct{}{}
			token = nil
		}
	}
	defer release()
	var total time.Duration
	step := func(cost time.Duration) error {
		release()
		if err := m.budget.waitIfHeavy(ctx, cost); err != nil {
			return err
		}
		if total += cost; total > shortDecoding {
			if _, err := receive(ctx, callerOf(ctx).Decoding, noHeartbeat); err != nil {
				return err
			}
			token = callerOf(ctx).Decoding
		}
		return nil
	}
	if err := step(time.Duration(message.Undecoded(request)) * jsonByteCost); err != nil {
		return err
	}
	no := message.Decode(request, func(bytes int) *refusal.Error {
		if step(time.Duration(bytes/message.ItemBytes)*itemCost) != nil {
			return errCallEnded
		}
		return m.charge(bytes)
	})
	if no != nil {
		return cmp.Or(ctx.Err(), connectError(no))
	}
	return nil
}

// chargeReply takes what a reply costs until it is sent.
func (m *meter) chargeReply(spec connect.Spec, reply any) (cost int, _ error) {
	if cost = message.Cost(reply); cost <= freeReplyBytes {
		return 0, nil
	}
	no := m.lease.Take(cost)
	switch {
	case no == nil:
		return cost, nil
	case spec.Procedure == harborlinev1connect.GatewayServiceSubmitProcedure,
		spec.Procedure == harborlinev1connect.GatewayServiceFollowProcedure:
		// A refusal would say that the submission was not ordered.
		return 0, connect.NewError(connect.CodeUnavailable,
			errors.New("there is no memory for the reply; send the same submission again"))
	}
	return 0, connectError(no)
}

// metering is the interceptor that decodes each request and charges each reply.
type metering struct{}

func (metering) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		m := meterOf(ctx)
		if err := m.decode(ctx, req.Any()); err != nil {
			return nil, err
		}
		reply, err := next(ctx, req)
		if err == nil {
			_, err = m.chargeReply(req.Spec(), reply.Any())
		}
		return reply, err
	}
}

func (metering) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (metering) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, meteredConn{conn, ctx, meterOf(ctx)})
	}
}

type meteredConn struct {
	connect.StreamingHandlerConn
	ctx   context.Context
	meter *meter
}

func (c meteredConn) Receive(request any) error {
	if c.Spec().StreamType == connect.StreamTypeBidi {
		c.meter.nextMessage()
	}
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return c.meter.decode(c.ctx, request)
}

func (c meteredConn) Send(reply any) error {
	if c.Spec().Procedure != harborlinev1connect.GatewayServiceStreamProcedure { // whose outbox has paid
		cost, err := c.meter.chargeReply(c.Spec(), reply)
		if err != nil {
			return err
		}
		defer c.meter.lease.Free(cost)
	}
	return c.StreamingHandlerConn.Send(reply)
}
