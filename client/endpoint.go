package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/process/api/egress"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// maxCallConnections bounds those for unary calls to one gateway. Over HTTP/1.1 each carries one call at a time.
const maxCallConnections = 128

// idleCallsFor is how long such a connection is kept unused. It takes one of the gateway's places meanwhile, and a balancer that has
// forgotten it would leave the next call unanswered.
const idleCallsFor = 2 * time.Second

// assumedTrip is the round trip to a gateway that has yet to take a connection.
const assumedTrip = 50 * time.Millisecond

// endpoint reaches one gateway. Without TLS it speaks HTTP/1.1, which every proxy passes.
type endpoint struct {
	url     string
	options *Options
	route   egress.Route

	unary    harborlinev1connect.GatewayServiceClient
	registry harborlinev1connect.RegistryServiceClient

	transport *http.Transport
	dialling  atomic.Int64 // how long its last connection took to make, or zero
}

func newEndpoint(url string, options *Options) *endpoint {
	e := &endpoint{url: url, options: options}
	if options.dial == nil {
		e.route = egress.To(url, options.TLS)
	}
	e.transport = &http.Transport{
		DialContext: e.dial, TLSClientConfig: options.TLS.Clone(), ForceAttemptHTTP2: true, DisableCompression: true,
		MaxConnsPerHost: maxCallConnections, MaxIdleConnsPerHost: maxCallConnections, IdleConnTimeout: idleCallsFor,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: 1 << 20, MaxReceiveBufferPerStream: 4<<20 - 1, // the most that it allows
			SendPingTimeout: reconnectAfter,
		},
	}
	calls := keyedTransport{e.transport, e}
	plain := connect.WithClientOptions(
		connect.WithReadMaxBytes(frame.MaxReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
	e.unary = harborlinev1connect.NewGatewayServiceClient(calls, url, plain)
	e.registry = harborlinev1connect.NewRegistryServiceClient(calls, url, connect.WithReadMaxBytes(frame.MaxReplyBytes))
	return e
}

func (e *endpoint) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dial, began := e.options.dial, time.Now()
	if dial == nil {
		dial = e.route.DialContext
	}
	// The time to look its name up says nothing of its distance.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{DNSDone: func(httptrace.DNSDoneInfo) { began = time.Now() }})
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	took := time.Since(began)
	if e.dialling.Store(int64(took) + 1); took > farBy { // a backlog stays here, where it can still be ordered
		socket.LimitUnsent(conn, farFrameBytes)
	}
	return socket.Quiet(conn), nil
}

// timeToOpen allows for the round trips of TCP, TLS, the upgrade and a ping.
func (e *endpoint) timeToOpen() time.Duration {
	return 4 * cmp.Or(time.Duration(e.dialling.Load()), assumedTrip)
}

// openStream returns a socket that breaks when ctx ends.
func (e *endpoint) openStream(ctx context.Context, dial frame.Dialer) (*frame.Socket, error) {
	if err := e.checkSecrecy(); err != nil {
		return nil, err
	}
	return frame.Dial(ctx, dial, e.options.TLS, e.url, e.options.APIKey)
}

// checkSecrecy refuses to send an API key where others could read it.
func (e *endpoint) checkSecrecy() error {
	if e.options.APIKey == "" {
		return nil
	}
	u, err := url.Parse(e.url)
	if err != nil {
		return err
	}
	if err := keyed.Check(u, e.options.APIKey); err != nil {
		return newError(CodeUnauthorized, "%v", err)
	}
	return nil
}

func (e *endpoint) closeIdleConnections() {
	e.transport.CloseIdleConnections()
}

// keyedTransport is a keyed.Client that gives the client's errors, and tells of a reply's bytes as they arrive.
type keyedTransport struct {
	transport *http.Transport
	endpoint  *endpoint
}

func (t keyedTransport) Do(r *http.Request) (*http.Response, error) {
	if err := t.endpoint.checkSecrecy(); err != nil {
		r.Body.Close()
		return nil, err
	}
	reply, err := keyed.Client{Transport: t.transport, Key: t.endpoint.options.APIKey}.Do(r)
	if note, ok := r.Context().Value(arrivingKey{}).(func(int)); ok && err == nil {
		reply.Body = notingBody{reply.Body, note}
	}
	return reply, err
}
