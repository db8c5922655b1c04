package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
)

// A frame's items take at most decodedPerByte for each of its bytes, and mostDecodedBytes in all.
const decodedPerByte, mostDecodedBytes = 64, 4 << 20

// parkAfter is how long a stream's reader waits for a message, before it leaves that to the system.
const parkAfter = 100 * time.Millisecond

var readModes = [...]gateway.ReadMode{
	frame.Final: gateway.ReadFinal, frame.AtLeast: gateway.ReadAtLeast, frame.Exactly: gateway.ReadExactly,
	frame.Newest: gateway.ReadProvisional,
}

func demandUpgrade(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, frame.ErrNoUpgrade.Error(), http.StatusUpgradeRequired)
}

// serveSocket starts a stream over a WebSocket. It returns once that has begun, and keeps nothing of the request, so that the HTTP server's
// goroutine and buffers are freed.
func (s *service) serveSocket(w http.ResponseWriter, r *http.Request) {
	ctx, ended, no := s.admit(s.serving, w, r)
	if no != nil {
		refuse(w, r, no)
		return
	}
	// The users of a gateway that has failed all come at once, and the core's turns would queue behind them.
	if s.newcomers.wait(r.Context(), callerOf(ctx), newcomerCost, noHeartbeat) != nil {
		ended()
		return // its client has gone
	}
	socket, err := frame.Accept(w, r, transferTimeout)
	if err != nil {
		ended()
		return // which has answered
	}
	caller := callerOf(ctx)
	socket.Chatter = func() { spendOrWait(caller) }
	m := &meter{lease: caller.Lease()}
	s.startStream(context.WithValue(ctx, meterKey{}, m), &socketCarrier{socket: socket, meter: m}, func(err error) {
		if no, refused := errors.AsType[*refusal.Error](err); refused {
			endSocket(socket, no)
		}
		socket.Break()
		m.lease.Close()
		ended()
	})
}

// endSocket tells the client why its stream ends. A browser would show neither an HTTP status nor a body.
func endSocket(socket *frame.Socket, no *refusal.Error) {
	_ = socket.Send(&frame.Reply{End: (*frame.Refusal)(no)}) // it fails only if the client has gone
	socket.Close()
}

// socketCarrier is the carrier of package frame.
type socketCarrier struct {
	socket *frame.Socket
	meter  *meter
	midway atomic.Bool // through a message

	finalHeader []byte // the last that was sent
}

func (c *socketCarrier) receive(begun func()) (req *request, _ error) {
	var slow *time.Timer
	defer func() {
		if c.midway.Store(false); slow != nil {
			slow.Stop()
		}
	}()
	_, err := c.socket.ReceiveFrame(frame.MaxRequestBytes,
		func(bytes int) error {
			if !c.midway.Swap(true) {
				slow = time.AfterFunc(frame.Heartbeat(0), begun)
			}
			return c.charge(bytes * requestCopies)
		},
		func(message []byte) error {
			if err := c.charge(min(len(message)*decodedPerByte, mostDecodedBytes)); err != nil {
				return err
			}
			var decoded frame.Request
			if err := codec.Decode(message, &decoded); err != nil {
				return refusal.New(refusal.Malformed, "%v", err)
			}
			req = c.adopt(&decoded)
			return nil
		})
	switch _, refused := errors.AsType[*refusal.Error](err); {
	case err == nil || refused:
		return req, err
	case errors.Is(err, frame.ErrTooLarge):
		return nil, errRequestTooLarge
	}
	return nil, fmt.Errorf("the socket is closed: %v", err) //nolint:errorlint // a socket has no half to close with io.EOF
}

func (c *socketCarrier) park(resume func()) bool {
	c.meter.nextMessage()
	return c.socket.ParkIfIdle(parkAfter, resume)
}

func (c *socketCarrier) receiving() bool { return c.midway.Load() }

func (c *socketCarrier) charge(bytes int) error {
	if no := c.meter.charge(bytes); no != nil {
		return no
	}
	return nil
}

// adopt turns a frame into what the core takes.
func (c *socketCarrier) adopt(f *frame.Request) *request {
	req := &request{
		ping: f.Ping, cancels: f.Cancels, watches: f.Watches, credits: f.Credits, wantsRegistry: f.WantsRegistry,
		submits: make([]gateway.Submission, len(f.Submits)), reads: make([]taggedRead, len(f.Reads)),
	}
	var lines []gateway.Line
	if f.InLines {
		lines = make([]gateway.Line, len(f.Submits))
	}
	for i, s := range f.Submits {
		req.submits[i] = gateway.Submission{
			Tag: s.Tag, Bytes: s.Submission, Provisional: s.Provisional, Resent: s.Resent, Verifies: f.Verifies,
		}
		if f.InLines {
			lines[i].Follows, req.submits[i].Line = s.Follows, &lines[i]
		}
	}
	for i, r := range f.Reads {
		read := gateway.ReadRequest{
			Mode: readModes[r.Mode], Slot: r.Slot, Memory: c.meter.lease, Questions: make([]gateway.Question, len(r.Questions)),
			Verifies: f.Verifies,
		}
		for k, q := range r.Questions {
			read.Questions[k] = gateway.Question{Chain: q.Chain, Question: q.Question}
		}
		req.reads[i] = taggedRead{tag: r.Tag, ReadRequest: read}
	}
	return req
}

// builders are shared, so that an idle stream keeps none.
var builders = sync.Pool{New: func() any { return new(frame.Builder) }}

func (c *socketCarrier) send(r *reply) error {
	b := builders.Get().(*frame.Builder)
	defer builders.Put(b)
	defer b.Reset()
	b.Changes, b.Pong, b.Registry = r.changes, r.pong, r.registry
	if r.finalHeader != nil && !bytes.Equal(r.finalHeader, c.finalHeader) {
		b.FinalHeader, c.finalHeader = r.finalHeader, r.finalHeader
	}
	for i := range r.news {
		addNews(b, &r.news[i])
	}
	return c.socket.Send(b.Finish())
}

func addNews(b *frame.Builder, n *news) {
	if n.span != nil {
		b.Spans = append(b.Spans, *n.span)
		return
	}
	if n.read != nil {
		b.Answers = append(b.Answers, frame.Answer{Tag: n.Tag, Readings: encodeReadings(n.read)})
		return
	}
	switch n.Stage {
	case gateway.Waiting:
		b.Waiting = append(b.Waiting, n.Tag)
	case gateway.OutOfTurn:
		b.OutOfTurn = append(b.OutOfTurn, n.Tag)
	case gateway.Saved:
		b.Save(n.Tag, n.Place)
	case gateway.Provisional:
		for _, leg := range n.Legs {
			b.Provisional = append(b.Provisional,
				frame.Provisional{Tag: n.Tag, Chain: leg.Chain, Reason: leg.Reason, Result: leg.Result})
		}
	case gateway.Final, gateway.Expired:
		ending := b.Conclude(n.Tag, frame.Timing(n.Timing))
		ending.LogProofs = n.LogProofs
		for _, absence := range n.Absences {
			ending.Absences = append(ending.Absences, codec.Encode(absence))
		}
		for i := range n.Outcomes {
			b.Prove(n.Outcomes[i].Attestation, &n.Outcomes[i].ProvenOutcome)
		}
	case gateway.Refused:
		b.Refuse(n.Tag, n.Refusal)
	}
}

func encodeReadings(read *gateway.ReadReply) [][]byte {
	const signedBytes = 768 // about what a reading takes without its result
	encoded := make([][]byte, len(read.Readings))
	for i := range read.Readings {
		r := &read.Readings[i]
		encoded[i] = codec.Append(make([]byte, 0, signedBytes+len(r.Statement.Result)), r)
	}
	return encoded
}
