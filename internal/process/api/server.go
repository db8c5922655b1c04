// Package api serves a gateway's core to clients over Connect, gRPC and gRPC-Web, on HTTP/1.1 and HTTP/2, and
// over the WebSocket of package frame.
//
// It decides nothing: it decodes requests, has submissions checked beside the core's events, and encodes the core's
// answers. The core's callbacks only queue, so no client can hold it up. What one client can occupy is bounded by
// the limits below, and by its quota and its share of memory in package access.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/message"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/process/explorer"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const (
	// maxRequestBytes is the largest message. A larger one ends its call.
	maxRequestBytes = frame.MaxRequestBytes
	// transferTimeout is how long a client may take over a handshake, and over a request before frame.Extend adds to that.
	transferTimeout = 10 * time.Second
)

// core is the part of a gateway.Gateway that is served.
type core interface {
	Open(caller any, deliver func([]gateway.Update)) gateway.Session
	FinalHeader() []byte
	Lookup(string, wire.ID, wire.ChainID, func(*gateway.LookupReply, *refusal.Error)) gateway.Cancel
	Confirm(no *refusal.Error, holds func() bool, done func(*refusal.Error)) gateway.Cancel
	CatchUp(done func(*refusal.Error)) gateway.Cancel
	Ending(any, *wire.Header, func(*gateway.Update, *refusal.Error)) gateway.Cancel
	Slices(string, wire.ChainID, wire.Slot, func(*wire.FoundSlices, *refusal.Error)) gateway.Cancel
	Read(gateway.ReadRequest, func(*gateway.ReadReply, *refusal.Error)) gateway.Cancel
	Blocks(string, wire.Slot, func(*gateway.Blocks, *refusal.Error)) gateway.Cancel
	FetchSlot(string, wire.Slot, func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel
	Fetch(string, wire.Place, []wire.ChainID, func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel
	FetchEveryShard(string, wire.Place, []wire.ChainID, func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel
	FetchMore(string, wire.ChainID, []wire.Place, func(*gateway.MoreReply, *refusal.Error)) gateway.Cancel
	Roots(string, wire.ChainID, wire.Slot, uint32, func([]*wire.Roots, *refusal.Error)) gateway.Cancel
	Status(fresh bool, done func(*gateway.Status, *refusal.Error)) gateway.Cancel
	Newest(func(wire.Slot, *refusal.Error)) gateway.Cancel
	Change(string, *wire.SignedChange, func(wire.Slot, *refusal.Error)) gateway.Cancel
	Span(gateway.SpanRequest, func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel
	Listing(string, wire.ChainID, wire.Selection, func(*gateway.ListingReply, *refusal.Error)) gateway.Cancel
	Slice(wire.ChainID, wire.Slot, func(*wire.ProvenSlice, *refusal.Error)) gateway.Cancel
	Pulse() *gateway.Pulse
	Recent(limit int, matches func(*gateway.Finished) bool) []gateway.Finished
}

type service struct {
	network  *wire.Network
	core     core
	do, post func(event func())
	seat     uint8
	outdated func(peer wire.NodeID) bool
	log      *slog.Logger
	metrics  *metrics

	// serving ends with Close, and draining with Drain too.
	serving, draining context.Context
	lastCall          atomic.Int64 // when it came, in nanoseconds since 1970

	guard   *access.Guard
	streams *streams
	hub     *watch.Hub
	// room is what the process has for clients, with the present registry.
	room func() access.Room
	// heavyCalls is for decoding large requests, checking changes, and showing large answers.
	watchers, heavyCalls, newcomers *budget
	showing                         chan struct{} // has a token for each further long span that may be made readable
}

// Config is what a Server needs beside its core.
type Config struct {
	Network *wire.Network
	Seat    uint8 // the gateway's
	// Do runs an event of the core, and returns when it has run.
	Do func(event func())
	// Post has an event run soon, in the order of the calls.
	Post func(event func())
	// Outdated reports whether a peer runs an older release. It is called outside events.
	Outdated func(peer wire.NodeID) bool
	Clients  access.Settings
	// Memory is how many bytes the process may fill.
	Memory uint64
	// ReadKeys, if it is set, gives the present API keys, which replace those of Clients.
	ReadKeys func() ([]access.Key, error)
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Server is a gateway's API.
type Server struct {
	plain, secure    *http.Server // the second serves only with a certificate
	handover         *handover
	guard            *access.Guard
	service          *service
	stop, beginDrain context.CancelFunc
}

// NewServer returns a server that is ready to Serve. It fails on a certificate that cannot be loaded.
func NewServer(core *gateway.Gateway, cfg Config) (*Server, error) { return newServer(core, cfg) }

// Serve serves the connections for which there is room, over TLS if there is a certificate.
func (s *Server) Serve(listener net.Listener) (err error) {
	defer context.AfterFunc(s.service.draining, func() { listener.Close() })()
	if s.secure.Protocols.HTTP2() {
		go func() { _ = s.plain.Serve(s.handover) }() // until Drain or Close
		err = s.secure.ServeTLS(s.guard.Listen(listener), "", "")
	} else {
		err = s.plain.Serve(backlogListener{s.guard.Listen(listener)})
	}
	if s.service.draining.Err() != nil {
		return http.ErrServerClosed
	}
	return err
}

// Close ends all calls and connections. Clients send what was open again, to another gateway.
func (s *Server) Close() error {
	// The HTTP server has let go of the WebSockets. They end last, or other calls would have time to answer "canceled".
	defer s.stop()
	return errors.Join(s.secure.Close(), s.plain.Close())
}

func newServer(c core, cfg Config) (*Server, error) {
	n, log := cfg.Network, cfg.Log
	s := &service{
		network: n, seat: cfg.Seat, core: c, do: cfg.Do, post: cfg.Post, outdated: cfg.Outdated, log: log, metrics: newMetrics(cfg.Metrics),
	}
	s.watchers, s.heavyCalls, s.newcomers = newBudget(watchCores), newBudget(callCores), newBudget(newcomerCores)
	s.showing = newShowing()
	descriptors := system.OpenFiles()
	s.room = func() access.Room { return roomFor(n, cfg.Memory, descriptors) }
	guard := access.New(cfg.Clients, s.room(), cfg.Metrics, s.metrics.limited)
	s.guard, s.hub = guard, watch.NewHub(n, watchSource{s})
	s.streams = newStreams(s.metrics, func() int { return guard.Room().Connections })
	secure, err := cfg.Clients.TLS(log, cfg.Metrics)
	if err != nil {
		return nil, err
	}
	packing := connect.WithHandlerOptions(message.Codecs(), connect.WithInterceptors(coding{}, metering{}))
	options := connect.WithHandlerOptions(packing, connect.WithCompression("gzip", nil, nil))
	reflector := grpcreflect.NewStaticReflector(
		harborlinev1connect.GatewayServiceName, harborlinev1connect.RegistryServiceName)
	mux := http.NewServeMux()
	mux.Handle(explainEncoding(harborlinev1connect.NewGatewayServiceHandler(s, options)))
	mux.Handle(explainEncoding(s.registryHandler(options, packing)))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	mux.HandleFunc("GET "+frame.Path, demandUpgrade)
	explorer.Mount(mux, n, cfg.Seat, explorerSource{s, guard.Internal("the explorer")}, nameOf,
		s.metrics.limited.WithLabelValues("searches").Inc)

	ctx, stop := context.WithCancel(context.Background())
	draining, beginDrain := context.WithCancel(ctx)
	s.serving, s.draining = ctx, draining
	go s.followRegistry(ctx)
	if cfg.Clients.RequireKey && len(cfg.Clients.Keys) == 0 {
		log.Warn(`require_key is set and there is no key, so nobody can call: add one with "harborline api-key"`)
	}
	if cfg.ReadKeys != nil {
		go guard.FollowKeys(ctx, cfg.ReadKeys, log)
	}
	handler := limitTransfers(s.allowBrowsers(s.noteCalls(s.limitCallers(s.limitMemory(s.routes(mux, options))))))
	newHTTP := func() *http.Server {
		server := &http.Server{
			Handler:           handler,
			BaseContext:       func(net.Listener) context.Context { return ctx },
			ConnContext:       connContext,
			ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
			ReadHeaderTimeout: transferTimeout,
			IdleTimeout:       2 * time.Minute,
			MaxHeaderBytes:    16 << 10,
			Protocols:         new(http.Protocols),
		}
		server.Protocols.SetHTTP1(true)
		return server
	}
	server := &Server{newHTTP(), newHTTP(), newHandover(), guard, s, stop, beginDrain}
	server.plain.HTTP2, server.secure.TLSConfig = http2Config(), secure
	server.plain.Protocols.SetUnencryptedHTTP2(true)
	server.secure.Protocols.SetHTTP2(secure != nil)
	server.secure.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": server.handover.pass}
	return server, nil
}

// start runs an event that starts something in the core. It returns the function that ends the caller's interest.
func (s *service) start(event func() gateway.Cancel) (cancel func()) {
	var cancelEvent gateway.Cancel
	s.do(func() { cancelEvent = event() })
	return func() {
		if cancelEvent != nil { // a stopped host runs no event
			s.do(cancelEvent)
		}
	}
}

// await starts a request in the core and waits for its one answer.
func await[T any](ctx context.Context, s *service, event func(done func(T, *refusal.Error)) gateway.Cancel) (T, error) {
	type answer struct {
		value   T
		refusal *refusal.Error
	}
	answers := make(chan answer, 1)
	cancel := s.start(func() gateway.Cancel {
		return event(func(value T, r *refusal.Error) { answers <- answer{value, r} })
	})
	select {
	case a := <-answers:
		if a.refusal != nil {
			return a.value, connectError(a.refusal)
		}
		return a.value, nil
	case <-ctx.Done():
		cancel()
		return *new(T), ctx.Err()
	}
}
