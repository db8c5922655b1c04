package client

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/socket"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// maxCallConnections bounds those for unary calls to one gateway. Over HTTP/1.1 each carries one call at a time.
const maxCallConnections = 128

// endpoint reaches one gateway. Without TLS it speaks HTTP/1.1, which every proxy passes.
type endpoint struct {
	url     string
	options *Options

	unary    harborlinev1connect.GatewayServiceClient
	registry harborlinev1connect.RegistryServiceClient
	watcher  harborlinev1connect.GatewayServiceClient // has its own connections, since each Watch keeps one

	transports [2]*http.Transport
}

func newEndpoint(url string, options *Options) *endpoint {
	e := &endpoint{url: url, options: options}
	for i := range e.transports {
		e.transports[i] = &http.Transport{
			DialContext: e.dial, TLSClientConfig: options.TLS.Clone(), ForceAttemptHTTP2: true, DisableCompression: true,
			MaxIdleConnsPerHost: maxCallConnections, IdleConnTimeout: time.Minute,
			HTTP2: &http.HTTP2Config{
				MaxReadFrameSize: 1 << 20, MaxReceiveBufferPerStream: 4<<20 - 1, // the most that it allows
				SendPingTimeout: reconnectAfter,
			},
		}
	}
	e.transports[0].MaxConnsPerHost = maxCallConnections
	calls, watches := keyedTransport{e.transports[0], e}, keyedTransport{e.transports[1], e}
	plain := connect.WithClientOptions(
		connect.WithReadMaxBytes(frame.MaxReplyBytes), connect.WithAcceptCompression("gzip", nil, nil))
	e.unary = harborlinev1connect.NewGatewayServiceClient(calls, url, plain)
	e.registry = harborlinev1connect.NewRegistryServiceClient(calls, url, plain)
	e.watcher = harborlinev1connect.NewGatewayServiceClient(watches, url, plain)
	return e
}

func (e *endpoint) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if e.options.dial != nil {
		return e.options.dial(ctx, network, address)
	}
	began := time.Now()
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if time.Since(began) > farBy { // a backlog stays here, where it can still be ordered
		socket.LimitUnsent(conn, farFrameBytes)
	}
	return socket.Quiet(conn), err
}

// openStream returns a socket that breaks when ctx ends.
func (e *endpoint) openStream(ctx context.Context) (*frame.Socket, error) {
	if err := e.checkSecrecy(); err != nil {
		return nil, err
	}
	return frame.Dial(ctx, e.dial, e.options.TLS, e.url, e.options.APIKey)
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
	if ip, _ := netip.ParseAddr(u.Hostname()); u.Scheme != "https" && u.Hostname() != "localhost" && !ip.IsLoopback() {
		return newError(CodeUnauthorized, "%s has no TLS, so the API key is not sent to it", u.Host)
	}
	return nil
}

func (e *endpoint) closeIdleConnections() {
	for _, t := range e.transports {
		t.CloseIdleConnections()
	}
}

// keyedTransport follows no redirect, so that a gateway cannot send the client, or its key, elsewhere.
type keyedTransport struct {
	transport *http.Transport
	endpoint  *endpoint
}

func (t keyedTransport) Do(r *http.Request) (*http.Response, error) {
	if err := t.endpoint.checkSecrecy(); err != nil {
		r.Body.Close()
		return nil, err
	}
	if key := t.endpoint.options.APIKey; key != "" {
		r.Header.Set("Authorization", "Bearer "+key)
	}
	reply, err := t.transport.RoundTrip(r)
	if note, ok := r.Context().Value(arrivingKey{}).(func(int)); ok && err == nil {
		reply.Body = notingBody{reply.Body, note}
	}
	return reply, err
}
