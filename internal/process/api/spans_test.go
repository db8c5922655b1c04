package api

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// noOutcomes has the size of a short span, and takes no real time to show.
var noOutcomes = bytes.Repeat([]byte{0xff}, wire.ShortSpanBytes)

// longPast is a core that always has a next span of its past.
type longPast struct{ core }

const present = 1 << 20

func (longPast) FinalHeader() []byte {
	return codec.Encode(&wire.FinalHeader{Header: wire.BlockHeader{Slot: present}})
}

func (longPast) Span(req gateway.SpanRequest, done func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel {
	if req.From < present {
		done(&gateway.SpanReply{Data: noOutcomes}, nil)
	}
	return func() {}
}

func serviceOf(t *testing.T, c core) (*service, *access.Caller) {
	registry := prometheus.NewRegistry()
	s := &service{
		network: network, core: c, do: func(event func()) { event() }, metrics: newMetrics(registry),
		watchers: &budget{cores: 2 * budgetShare}, showing: newShowing(),
	}
	s.hub, s.draining = watch.NewHub(network, watchSource{s}), t.Context()
	return s, access.New(access.Settings{}, access.Room{}, registry, s.metrics.limited).Internal("neighbour")
}

// slowCodec encodes spans on one simulated processor, which takes so many times their estimated cost, in order of arrival.
type slowCodec struct {
	slowdown time.Duration

	mu      sync.Mutex
	free    time.Time
	spans   int
	longest time.Duration // that the core would have waited for its turn
}

func (*slowCodec) Name() string { return "proto" }
func (*slowCodec) Unmarshal(data []byte, m any) error {
	return proto.Unmarshal(data, m.(proto.Message))
}

func (c *slowCodec) Marshal(m any) ([]byte, error) {
	if span, ok := m.(*pb.WatchResponse); ok && len(span.GetData()) > 0 {
		c.mu.Lock()
		wait := max(time.Until(c.free), 0) + c.slowdown*costOfSpan(len(span.GetData()), true)
		c.free, c.spans, c.longest = time.Now().Add(wait), c.spans+1, max(c.longest, wait)
		c.mu.Unlock()
		time.Sleep(wait)
	}
	return nil, nil
}

// The budget counts on cores that a busy machine does not give. A gateway is unavailable once it has saved nothing for a second.
func TestOneCallersWatchersLeaveAStarvedGatewayItsTurns(t *testing.T) {
	request, err := proto.Marshal(&pb.WatchRequest{Chain: "chain-1", FromSlot: 1})
	require.NoError(t, err)
	body := append([]byte{0, 0, 0, 0, byte(len(request))}, request...)
	longestWait := func(watchers int, slowdown time.Duration) time.Duration {
		codec := &slowCodec{slowdown: slowdown}
		synctest.Test(t, func(t *testing.T) {
			s, caller := serviceOf(t, longPast{})
			_, handler := harborlinev1connect.NewGatewayServiceHandler(s, connect.WithCodec(codec))
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, caller), 5*time.Second)
			defer cancel()
			var all sync.WaitGroup
			for range watchers {
				r := httptest.NewRequestWithContext(ctx, http.MethodPost, harborlinev1connect.GatewayServiceWatchProcedure, bytes.NewReader(body))
				r.Header.Set("Content-Type", "application/connect+proto")
				all.Go(func() { s.limitMemory(handler).ServeHTTP(httptest.NewRecorder(), r) })
			}
			all.Wait()
		})
		require.Greater(t, codec.spans, watchers)
		return codec.longest
	}
	require.Less(t, longestWait(100, 1), 50*time.Millisecond, "with a whole core")
	require.Less(t, longestWait(1, 8), 50*time.Millisecond, "with one span at a time")
	require.Less(t, longestWait(100, 8), 50*time.Millisecond, "with an eighth of a core")
}

// stalledWriter is a client that takes no reply.
type stalledWriter struct {
	*httptest.ResponseRecorder
	begun func()
	gone  <-chan struct{}
}

func (w stalledWriter) Write([]byte) (int, error) {
	w.begun()
	<-w.gone
	return 0, context.Canceled
}

func TestWatchersThatDoNotReadKeepNoOthersSpanFromBeingShown(t *testing.T) {
	request, err := proto.Marshal(&pb.WatchRequest{Chain: "chain-1", FromSlot: 1})
	require.NoError(t, err)
	body := append([]byte{0, 0, 0, 0, byte(len(request))}, request...)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // stopped watches wait for their spans
		const watchers = 10
		s, caller := serviceOf(t, longPast{})
		_, handler := harborlinev1connect.NewGatewayServiceHandler(s)
		ctx := context.WithValue(t.Context(), callerKey{}, caller)
		var shown atomic.Int64
		for range watchers {
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, harborlinev1connect.GatewayServiceWatchProcedure, bytes.NewReader(body))
			r.Header.Set("Content-Type", "application/connect+proto")
			go s.limitMemory(handler).ServeHTTP(stalledWriter{httptest.NewRecorder(), func() { shown.Add(1) }, ctx.Done()}, r)
		}
		time.Sleep(watchHeartbeat / 2)
		require.EqualValues(t, watchers, shown.Load())
	})
}

// firstChainDown has the past of all other chains.
type firstChainDown struct{ longPast }

func (c firstChainDown) Span(req gateway.SpanRequest, done func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel {
	if req.Chain == 1 {
		return func() {}
	}
	return c.longPast.Span(req, done)
}

func TestWatchesOfAChainThatIsDownHoldUpNoneOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // stopped watches wait for their spans
		s, caller := serviceOf(t, firstChainDown{})
		start := func(chain wire.ChainID) <-chan *watch.Piece {
			w := &callWatcher{payer: payer{service: s, caller: caller}, fail: func(err error) { t.Error(err) }, pieces: make(chan *watch.Piece)}
			started, err := s.startWatch(watch.Request{Chain: chain, From: 1}, w)
			require.NoError(t, err)
			t.Cleanup(started.Stop)
			synctest.Wait()
			return w.pieces
		}
		for range 100 {
			start(1)
		}
		select {
		case <-start(2):
		case <-time.After(10 * time.Millisecond):
			t.Fatal("the watch of the chain that runs got nothing")
		}
	})
}
