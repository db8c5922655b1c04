package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const (
	// pace is the least time between messages that are not full, so that a busy stream shares each one's cost. A lone
	// request does not wait.
	pace = 2 * time.Millisecond
	// messageBytes is the size at which a message is full, counting itemBytes for each item's framing.
	messageBytes = 512 << 10
	itemBytes    = 32
	// maxCancels bounds the tags that wait to be cancelled. Past it, the gateway is left to answer them in vain.
	maxCancels    = 1 << 15
	maxReplyBytes = 32 << 20
	// greetingTimeout bounds the wait for a new connection's first message.
	greetingTimeout = 2 * time.Second
)

type gatewayStream = connect.BidiStreamForClientSimple[pb.StreamRequest, pb.StreamResponse]

// link is the client's connection to one gateway. One goroutine connects and receives, and another sends.
type link struct {
	c         *Client
	index     int             // in the registry
	ctx       context.Context // ends with the client, or with retire
	retire    context.CancelFunc
	url       string
	transport *http.Transport // for unary calls, so that a large one does not hold up the stream
	unary     harborlinev1connect.GatewayServiceClient
	registry  harborlinev1connect.RegistryServiceClient
	woken     chan struct{} // tells the sender that there is work
	handling  atomic.Bool   // the receiver is busy with a message, so it cannot hear the next

	health
	hangUp      context.CancelCauseFunc
	attempts    map[uint64]*request // by tag
	submissions int                 // among attempts
	unsent      []uint64            // tags, some of which may have ended
	cancels     []uint64
	throttles   throttles
	calls       map[uint64]context.CancelFunc // unary calls that could go elsewhere
}

func newLink(c *Client, index int, url string) *link {
	l := &link{
		c: c, index: index, url: url, woken: make(chan struct{}, 1),
		transport: newTransport(), hangUp: func(error) {},
		attempts: map[uint64]*request{}, calls: map[uint64]context.CancelFunc{}, throttles: throttles{},
	}
	l.ctx, l.retire = context.WithCancel(c.ctx)
	l.connected = true // until the first connection fails, so that the first requests go to their usual gateways
	caller := c.options.overTransport(l.transport)
	l.unary = newService(caller, url)
	l.registry = harborlinev1connect.NewRegistryServiceClient(caller, url, connect.WithReadMaxBytes(maxReplyBytes))
	return l
}

func newTransport() *http.Transport {
	t := &http.Transport{
		DisableCompression: true, IdleConnTimeout: time.Minute, Protocols: new(http.Protocols),
		DialContext: (&net.Dialer{Timeout: greetingTimeout}).DialContext,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: 1 << 20, MaxReceiveBufferPerStream: 4<<20 - 1, // the most that it allows
			SendPingTimeout: reconnectAfter, PingTimeout: reconnectAfter,
		},
	}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	return t
}

func newService(caller connect.HTTPClient, url string) harborlinev1connect.GatewayServiceClient {
	return harborlinev1connect.NewGatewayServiceClient(caller, url,
		connect.WithReadMaxBytes(maxReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

// add, remove and cancel are called with mu held.

func (l *link) add(r *request) {
	if len(l.unsent) > 2*len(l.attempts) {
		l.unsent = slices.DeleteFunc(l.unsent, func(tag uint64) bool { return l.attempts[tag] == nil })
	}
	l.attempts[r.tag], l.unsent = r, append(l.unsent, r.tag)
	l.throttles.grant(r, -1)
	if r.submission != nil {
		l.submissions++
		if l.starvedSince == 0 {
			l.starvedSince = r.began
		}
	}
	wake(l.woken)
}

func (l *link) remove(r *request) {
	delete(l.attempts, r.tag)
	l.throttles.grant(r, 1)
	if r.submission != nil {
		l.submissions--
	}
}

func (l *link) cancel(tag uint64) {
	if len(l.cancels) < maxCancels {
		l.cancels = append(l.cancels, tag)
		wake(l.woken)
	}
}

// run keeps the link connected until it is retired, or the client closes.
func (l *link) run() {
	c := l.c
	for failures := 0; ; failures++ {
		began := time.Now()
		err := l.serve()
		if time.Since(began) > reconnectAfter {
			failures = 0
		}
		c.mu.Lock()
		l.connected, l.failure = false, err
		c.leave(l, c.now())
		l.unsent, l.cancels = nil, nil
		c.unlock()
		l.transport.CloseIdleConnections()
		select {
		case <-time.After(backoff(failures, 0) / 2):
		case <-l.ctx.Done():
			return
		}
	}
}

// serve runs one stream on a connection of its own, and returns why it ended.
func (l *link) serve() error {
	ctx, hangUp := context.WithCancelCause(l.ctx)
	defer hangUp(nil)
	greeting := time.AfterFunc(greetingTimeout+l.c.options.Slack, func() { hangUp(errSilent) })
	defer greeting.Stop()
	l.c.mu.Lock()
	l.hangUp = hangUp
	l.c.mu.Unlock()

	stream, err := newService(l.c.options.overTransport(closingTransport(ctx)), l.url).Stream(ctx)
	if err != nil {
		return err
	}
	greeted, senderDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(senderDone)
		// After an EOF, Receive returns the reason.
		if err := errors.Join(l.send(ctx, stream, greeted), stream.CloseRequest()); err != nil &&
			!errors.Is(err, io.EOF) {
			hangUp(err)
		}
	}()
	for first := true; ctx.Err() == nil; first = false {
		reply, err := stream.Receive()
		if err != nil {
			hangUp(err)
			break
		}
		if first {
			greeting.Stop()
			close(greeted)
		}
		l.handling.Store(true)
		if err := l.keepUp(ctx, reply.GetRegistryChanges()); err != nil {
			hangUp(err)
		} else {
			l.handle(reply)
		}
		l.handling.Store(false)
	}
	<-senderDone
	_ = stream.CloseResponse() // its connection is closed already
	return context.Cause(ctx)
}

// closingTransport closes its connections when ctx ends. Nothing less frees a write that a frozen peer holds up.
func closingTransport(ctx context.Context) *http.Transport {
	t := newTransport()
	t.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	}
	return t
}

// send writes until the stream fails. It holds requests back until the gateway has answered a ping, so that those
// meant for a dead gateway are known not to have been sent.
func (l *link) send(ctx context.Context, stream *gatewayStream, greeted <-chan struct{}) error {
	if err := stream.Send(&pb.StreamRequest{Ping: uint64(l.c.now())}); err != nil {
		return err
	}
	for ready := greeted; ; ready = l.woken {
		select {
		case <-ready:
		case <-ctx.Done():
			return nil
		}
		message, full := l.nextMessage()
		if message == nil {
			continue
		}
		began := time.Now()
		if err := stream.Send(message); err != nil {
			return err
		}
		if full {
			wake(l.woken)
		} else {
			time.Sleep(pace - time.Since(began))
		}
	}
}

// nextMessage takes what is waiting, or returns nil.
func (l *link) nextMessage() (_ *pb.StreamRequest, full bool) {
	l.c.mu.Lock()
	defer l.c.mu.Unlock()
	message := &pb.StreamRequest{Cancels: l.cancels}
	if now := l.c.now(); now-l.pinged > pingEvery {
		message.Ping, l.pinged = uint64(now), now
	}
	size := 0
	for l.cancels = nil; len(l.unsent) > 0 && size < messageBytes; l.unsent = l.unsent[1:] {
		r := l.attempts[l.unsent[0]]
		if r == nil {
			continue
		}
		r.sent, size = true, size+r.size+itemBytes
		if r.read != nil {
			message.Reads = append(message.Reads, &pb.StreamRequest_Read{Tag: r.tag, Request: r.read.message})
			continue
		}
		r.submission.abroad.Store(true)
		message.Submits = append(message.Submits,
			&pb.StreamRequest_Submit{
				Tag: r.tag, Submission: r.submission.encoded, Provisional: r.watch.Provisional != nil,
			})
	}
	if size == 0 && message.Ping == 0 && len(message.Cancels) == 0 {
		return nil, false
	}
	return message, len(l.unsent) > 0
}
