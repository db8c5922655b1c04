package api

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func (f *fakeCore) socket(t *testing.T, apiKey string) *frame.Socket {
	socket, err := frame.Dial(t.Context(), new(net.Dialer).DialContext, nil, f.url, apiKey)
	require.NoError(t, err)
	t.Cleanup(socket.Break)
	return socket
}

// awaitReply returns the first reply that is wanted, or that ends the stream.
func awaitReply(t *testing.T, socket *frame.Socket, wanted func(*frame.Reply) bool) *frame.Reply {
	for {
		reply := new(frame.Reply)
		require.NoError(t, socket.Receive(frame.MaxReplyBytes, nil,
			func(message []byte) error { return codec.Decode(bytes.Clone(message), reply) }))
		if reply.End != nil || wanted(reply) {
			return reply
		}
	}
}

func never(*frame.Reply) bool { return false }

func ping(t *testing.T, socket *frame.Socket) *frame.Reply {
	require.NoError(t, socket.Send(&frame.Request{Ping: 1}))
	return awaitReply(t, socket, func(r *frame.Reply) bool { return r.Pong == 1 })
}

func TestASocketSaysEachThingOnce(t *testing.T) {
	f := serve(t)
	socket := f.socket(t, "")
	const count = 64
	for round := range 2 {
		req := new(frame.Request)
		for tag := range uint64(count) {
			req.Submits = append(req.Submits, frame.Submit{Tag: tag, Submission: transaction(t, "chain-1", 0).Bytes()})
		}
		require.NoError(t, socket.Send(req))
		f.awaitOpen(t, count)
		f.finish()
		headers, endings := 0, 0
		awaitReply(t, socket, func(r *frame.Reply) bool {
			require.LessOrEqual(t, max(len(r.Saved), len(r.Groups), len(r.Timings)), 1)
			if endings += len(r.Endings); len(r.FinalHeader) > 0 {
				headers++
			}
			return endings == count
		})
		require.Equal(t, 1-round, headers)
	}
}

func TestAFramePastALimitEndsItsStreamAndSaysWhy(t *testing.T) {
	f := serve(t)
	many := frame.Read{Questions: make([]frame.Question, frame.MaxQuestions/2+1)}
	for _, c := range []struct {
		request codec.Value
		code    refusal.Code
	}{
		{&frame.Request{Submits: []frame.Submit{{Submission: make([]byte, frame.MaxRequestBytes)}}}, refusal.TooLarge},
		{&frame.Request{Submits: make([]frame.Submit, frame.MaxItems+1)}, refusal.Malformed},
		{&frame.Request{Reads: []frame.Read{many, many}}, refusal.Malformed},
		{&frame.Request{Reads: []frame.Read{{Mode: frame.Newest + 1}}}, refusal.Malformed},
		{codec.Func(func(*codec.Coder) {}), refusal.Malformed},
	} {
		socket := f.socket(t, "")
		for range access.MemoryBytes / frame.MaxRequestBytes / 8 { // together they are over the caller's share
			require.NoError(t, socket.Send(&frame.Request{
				Submits: []frame.Submit{{Submission: make([]byte, frame.MaxRequestBytes-100)}},
			}))
		}
		require.NoError(t, socket.Send(c.request))
		require.Equal(t, c.code, awaitReply(t, socket, never).End.Code)
	}
}

func TestAPageOfAnyOriginIsToldWhyItIsRefused(t *testing.T) {
	secret, entry := access.NewKey("shop")
	f := serveTo(t, access.Settings{RequireKey: true, Keys: []access.Key{entry}})
	for key, admitted := range map[string]bool{secret: true, "wrong": false} {
		ws, _, err := websocket.Dial(t.Context(), f.url+frame.Path, &websocket.DialOptions{ //nolint:bodyclose // Dial does
			Subprotocols: []string{frame.Protocol, fmt.Sprintf("key.%x", key)},
			HTTPHeader:   http.Header{"Origin": {"https://shop.test"}},
		})
		require.NoError(t, err)
		require.Equal(t, frame.Protocol, ws.Subprotocol(), "and never the key")
		_, message, err := ws.Read(t.Context())
		var reply frame.Reply
		require.NoError(t, errors.Join(err, codec.Decode(message, &reply), ws.CloseNow()))
		require.Equal(t, admitted, reply.End == nil)
		require.True(t, admitted || reply.End.Code == refusal.Unauthorized)
	}
}

func TestIdleStreamsKeepNoNewcomerOut(t *testing.T) {
	secret, entry := access.NewKey("shop")
	f := serveTo(t, access.Settings{Connections: maxStreams, Keys: []access.Key{entry}})
	service := f.grpc(t)
	for range maxStreams - 1 {
		require.NoError(t, openStream(t, service))
	}
	newest := f.socket(t, "")
	require.Nil(t, ping(t, newest).End)
	require.Nil(t, ping(t, f.socket(t, secret)).End)
	require.Equal(t, refusal.Overloaded, awaitReply(t, newest, never).End.Code)
	require.NotNil(t, awaitReply(t, f.socket(t, ""), never).End, "it cannot take the place back")
}

func TestOnlyATrustedProxyIsBelievedAboutTheCaller(t *testing.T) {
	for proxies, want := range map[string]int{"127.0.0.0/8": http.StatusOK, "192.0.2.0/24": http.StatusTooManyRequests} {
		f := serveTo(t, access.Settings{
			Quota: access.Quota{Calls: 1}, TrustedProxies: []netip.Prefix{netip.MustParsePrefix(proxies)},
		})
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("X-Forwarded-For", "198.51.100.1")
		_, err := f.grpc(t).Follow(ctx, &pb.FollowRequest{Submission: transaction(t, "chain-1", 0).Bytes()})
		require.NoError(t, err)
		f.awaitOpen(t, 1)
		status := func(forwarded string) int {
			req, err := http.NewRequest(http.MethodPost, f.url+"/harborline.v1.GatewayService/Status", strings.NewReader("{}"))
			require.NoError(t, err)
			req.Header = http.Header{"Content-Type": {"application/json"}, "X-Forwarded-For": {forwarded}}
			resp, err := http.DefaultClient.Do(req)
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
			return resp.StatusCode
		}
		require.Equal(t, want, status("198.51.100.2"))
		require.Equal(t, http.StatusTooManyRequests, status("198.51.100.2, 198.51.100.1"), "a caller's own claim")
	}
}

func TestASocketGreetsWithTheTimeOfALogThatRuns(t *testing.T) {
	f := serve(t)
	first := func(*frame.Reply) bool { return true }
	socket := f.socket(t, "")
	require.NoError(t, socket.Send(&frame.Request{Ping: 1}))
	require.Equal(t, f.header, awaitReply(t, socket, first).FinalHeader)

	stopped := wire.FinalHeader{Header: wire.BlockHeader{Slot: 1, View: 1, Time: wire.TimeOf(time.Now().Add(-time.Hour))}}
	require.False(t, isCurrent(codec.Encode(&stopped)), "a client would take the outage for a fault of its clock")
}

func TestAStreamThatBeganInAnOutageTakesNoSubmissionAfterIt(t *testing.T) {
	f := serve(t)
	submit := func(socket *frame.Socket) *frame.Reply {
		require.NoError(t, socket.Send(&frame.Request{Submits: []frame.Submit{{Submission: transaction(t, "chain-1", 0).Bytes()}}}))
		return awaitReply(t, socket, func(r *frame.Reply) bool { return len(r.Saved) > 0 })
	}
	f.joining.Store(true)
	early := f.socket(t, "")
	ping(t, early)
	f.joining.Store(false)
	reply := submit(early)
	require.Empty(t, reply.Saved)
	require.Positive(t, reply.End.RetryAfter)
	require.NotEmpty(t, submit(f.socket(t, "")).Saved)
}
