package api

import (
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// leaveUnread calls Status on an HTTP/2 connection that has no window for a reply's body. It returns once all replies have begun,
// and goes on counting those that the server still keeps.
func leaveUnread(t *testing.T, url string, calls uint32) (kept *atomic.Int64) {
	const headersFrame, resetFrame, settingsFrame, initialWindow, wholeRequest = 1, 3, 4, 4, 5
	out := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	put := func(kind, flags byte, stream uint32, payload []byte) {
		out = append(binary.BigEndian.AppendUint32(append(out, 0, 0, byte(len(payload)), kind, flags), stream), payload...)
	}
	var headers []byte
	for _, field := range [][]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", harborlinev1connect.GatewayServiceStatusProcedure}, {"content-type", "application/json"},
	} {
		headers = append(headers, 0)
		for _, text := range field {
			headers = append(append(headers, byte(len(text))), text...)
		}
	}
	put(settingsFrame, 0, 0, []byte{0, initialWindow, 0, 0, 0, 0})
	for i := range calls {
		put(headersFrame, wholeRequest, 2*i+1, headers)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write(out)
	require.NoError(t, err)
	nextFrame := func() (kind byte, err error) {
		head := make([]byte, 9)
		if _, err = io.ReadFull(conn, head); err == nil {
			_, err = io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(head)>>8))
		}
		return head[3], err
	}
	kept = new(atomic.Int64)
	for begun := uint32(0); begun < calls; {
		kind, err := nextFrame()
		require.NoError(t, err)
		switch kind {
		case headersFrame:
			begun++
			kept.Add(1)
		case resetFrame:
			kept.Add(-1)
		}
	}
	go func() {
		defer kept.Store(0)
		for kind, err := nextFrame(); err == nil; kind, err = nextFrame() {
			if kind == resetFrame {
				kept.Add(-1)
			}
		}
	}()
	return kept
}

func TestUnreadRefusalsAreBounded(t *testing.T) {
	const each = 1000
	f := serveTo(t, access.Settings{RequireKey: true})
	const fitting = access.MaxUnplaced / each
	conns := make([]*atomic.Int64, fitting+3)
	for _, wave := range [][]*atomic.Int64{conns[:fitting], conns[fitting:]} { // one by one, the first would run out of time
		var begun sync.WaitGroup
		for i := range wave {
			begun.Go(func() { wave[i] = leaveUnread(t, f.url, each) })
		}
		begun.Wait()
	}
	require.False(t, t.Failed())
	require.Eventually(t, func() bool {
		var sum int64
		for _, kept := range conns {
			sum += kept.Load()
		}
		return sum <= access.MaxUnplaced
	}, 10*time.Second, time.Millisecond)
	_, reply := f.post(t, "Status", "{}")
	require.Contains(t, reply, "API key")
}

func TestACallKeepsItsPlaceUntilItsReplyIsTaken(t *testing.T) {
	f := serveTo(t, access.Settings{Quota: access.Quota{Calls: 1}})
	leaveUnread(t, f.url, 1)
	_, reply := f.post(t, "Status", "{}")
	require.Contains(t, reply, "calls at once")
}

func TestEveryKindOfRefusalSlowsItsConnection(t *testing.T) {
	const calls, leastEach = 100, 4 * time.Millisecond
	for refusal, settings := range map[string]access.Settings{"API key": {RequireKey: true}, "calls at once": {Quota: access.Quota{Calls: 1}}} {
		f := serveTo(t, settings)
		leaveUnread(t, f.url, 1)
		began := time.Now()
		for range calls {
			_, reply := f.post(t, "Status", "{}")
			require.Contains(t, reply, refusal)
		}
		require.Greater(t, time.Since(began), calls*leastEach, refusal)
	}
}

// On HTTP/2 a delay would hold up the calls within the quota too, and ever longer while the caller keeps its pace.
func TestCallsOverAQuotaDelayNoOthersOfTheirConnection(t *testing.T) {
	const calls, delay = 200, 5 * time.Millisecond
	f := serveTo(t, access.Settings{Quota: access.Quota{Calls: 1}})
	leaveUnread(t, f.url, 1)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	var ends []time.Time
	quickest := time.Hour
	for i := range calls {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+harborlinev1connect.GatewayServiceStatusProcedure, nil)
		require.NoError(t, err)
		r.Header.Set("Content-Type", "application/json")
		reply, err := transport.RoundTrip(r)
		require.NoError(t, err)
		reply.Body.Close()
		require.Equal(t, http.StatusTooManyRequests, reply.StatusCode)
		if ends = append(ends, time.Now()); i >= 3 { // a read that has begun is not delayed, so one call proves nothing
			quickest = min(quickest, ends[i].Sub(ends[i-3]))
		}
	}
	require.Less(t, quickest, delay)
}
