package frame

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
)

func keep(into *[]byte) func([]byte) error {
	return func(message []byte) error {
		*into = bytes.Clone(message)
		return nil
	}
}

func sendFrames(conn net.Conn, frames ...ws.Frame) {
	for _, f := range frames {
		_ = ws.WriteFrame(conn, ws.MaskFrame(f)) // the receiver tells of a failure
	}
}

func TestAPingDoesNotWaitForASlowReply(t *testing.T) {
	near, far := net.Pipe()
	s, sent := &Socket{side: ws.StateServerSide, in: reader{conn: near}}, make(chan error)
	go func() { sent <- s.Send(&Reply{Pong: 7}) }()
	header, err := ws.ReadHeader(far)
	require.NoError(t, err)
	go sendFrames(far,
		ws.NewFrame(ws.OpBinary, false, []byte("a req")), ws.NewPingFrame([]byte("a ping")), ws.NewFrame(ws.OpContinuation, true, []byte("uest")))
	var got []byte
	require.NoError(t, s.Receive(100, nil, keep(&got)))
	require.Equal(t, "a request", string(got))

	got = make([]byte, header.Length)
	_, err = far.Read(got)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(&Reply{Pong: 7}), got)
	require.NoError(t, <-sent)
	pong := make([]byte, 8)
	_, err = far.Read(pong)
	require.NoError(t, err)
	require.Equal(t, "\x8a\x06a ping", string(pong))
}

func TestAMessageThatIsCutOffIsNotReceived(t *testing.T) {
	var whole bytes.Buffer
	for _, f := range []ws.Frame{ws.NewFrame(ws.OpBinary, false, []byte("a")), ws.NewPongFrame([]byte("b")), ws.NewFrame(ws.OpContinuation, true, []byte("c"))} {
		require.NoError(t, ws.WriteFrame(&whole, ws.MaskFrame(f)))
	}
	for length := range whole.Len() + 1 {
		near, far := net.Pipe()
		far.Close()
		var got []byte
		err := (&Socket{side: ws.StateServerSide, in: reader{conn: near, unread: whole.Bytes()[:length]}}).Receive(100, nil, keep(&got))
		require.Equal(t, length == whole.Len(), err == nil, "%d bytes gave %q", length, got)
	}
}

// The client is another library's.
func TestAParkedSocketResumes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux parks sockets")
	}
	for name, start := range map[string]func(http.Handler) *httptest.Server{"plain": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			accepted := make(chan *Socket)
			server := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				s, _ := Accept(w, r, time.Minute)
				accepted <- s
			}))
			defer server.Close()
			client, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{HTTPClient: server.Client()}) //nolint:bodyclose // Dial does
			require.NoError(t, err)
			s, resumed := <-accepted, make(chan bool, 1)
			defer s.Break()
			park := func(after time.Duration) bool { return s.ParkIfIdle(after, func() { resumed <- true }) }
			for _, size := range []int{1, smallRead - 8, smallRead, 100_000} {
				require.True(t, park(time.Millisecond))
				require.Empty(t, resumed)
				sent := bytes.Repeat([]byte{byte(size)}, size)
				for range 2 {
					go func() { _ = client.Write(t.Context(), websocket.MessageBinary, sent) }()
				}
				<-resumed
				for range 2 {
					require.False(t, park(time.Minute))
					var got []byte
					require.NoError(t, s.Receive(size, nil, keep(&got)))
					require.Equal(t, sent, got)
				}
			}
			require.True(t, park(time.Millisecond))
			closed := make(chan error)
			go func() { closed <- client.Close(websocket.StatusNormalClosure, "") }()
			<-resumed
			require.ErrorIs(t, s.Receive(1, nil, nil), net.ErrClosed)
			require.NoError(t, <-closed)
		})
	}
}
