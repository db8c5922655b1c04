package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
)

func TestAWebSocketsOwnFramesCountAgainstTheQuota(t *testing.T) {
	const count = 100
	masked := func(kind ws.OpCode, last bool) []byte {
		return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(kind, last, nil)))
	}
	pongs, begin := bytes.Repeat(masked(ws.OpPong, true), count), masked(ws.OpBinary, false)
	for name, flood := range map[string][]byte{
		"pongs": pongs, "pongs within a message": slices.Concat(begin, pongs),
		"empty fragments": slices.Concat(begin, bytes.Repeat(masked(ws.OpContinuation, false), count)),
	} {
		f := serveTo(t, access.Settings{Quota: access.Quota{RequestsPerSecond: 1}})
		conn, _, _, err := ws.Dialer{Protocols: []string{frame.Protocol}}.Dial(t.Context(), "ws"+strings.TrimPrefix(f.url, "http")+frame.Path)
		require.NoError(t, err)
		defer conn.Close()
		began := time.Now()
		_, err = conn.Write(slices.Concat(flood, masked(ws.OpClose, true)))
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, conn) // until the gateway has come to the goodbye
		require.Greater(t, time.Since(began), count/2*frame.LeastPace, name)
	}
}

// pipes is a listener whose connections are in memory, so that time can be simulated.
type pipes struct {
	net.Listener
	conns chan net.Conn
	close func()
}

func (p pipes) Close() error { p.close(); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p.conns <- far
	return near, nil
}

// servePipes has a gateway that serves each caller one request a second.
func servePipes(t *testing.T) pipes {
	conns := make(chan net.Conn)
	p := pipes{conns: conns, close: sync.OnceFunc(func() { close(conns) })}
	serveOn(t, access.Settings{Quota: access.Quota{RequestsPerSecond: 1}}, p)
	return p
}

func TestAFloodPastAQuotaIsSlowedOverHTTP2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: servePipes(t).dial}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		flood := func(calls int) time.Duration {
			began := time.Now()
			for range calls {
				r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway/nothing", nil)
				require.NoError(t, err)
				reply, err := transport.RoundTrip(r)
				require.NoError(t, err)
				_, err = io.Copy(io.Discard, reply.Body)
				require.NoError(t, cmp.Or(err, reply.Body.Close()))
			}
			return time.Since(began)
		}
		require.Zero(t, flood(4000))
		require.Greater(t, flood(2000), time.Second)
	})
}

func TestAFloodPastAQuotaIsSlowedOnAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, err := frame.Dial(t.Context(), servePipes(t).dial, nil, "http://gateway", "")
		require.NoError(t, err)
		defer socket.Break()
		req := &frame.Request{Submits: []frame.Submit{{Submission: transaction(t, "chain-1", 0).Bytes()}}}
		flood := func(messages int) time.Duration {
			began := time.Now()
			for range messages {
				req.Submits[0].Tag++
				require.NoError(t, socket.Send(req))
			}
			return time.Since(began)
		}
		require.Zero(t, flood(4000))
		require.Greater(t, flood(2000), 500*time.Millisecond)
	})
}
