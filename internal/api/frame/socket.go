package frame

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"harborline.example/harborline/internal/codec"
)

const (
	// Path is where a gateway serves the stream.
	Path = "/stream"
	// Protocol is the WebSocket subprotocol.
	Protocol = "harborline.v1"
	// keyPrefix begins a further subprotocol, which carries an API key in hex. A browser can set no other header.
	keyPrefix = "key."
)

var (
	// ErrNoUpgrade says that an HTTP server answered, but not with a WebSocket.
	ErrNoUpgrade = errors.New("the stream needs a WebSocket, and the upgrade did not pass: " +
		"a proxy on the way must pass the headers Upgrade and Connection on")
	// ErrTooLarge says that a message is past the receiver's limit.
	ErrTooLarge = errors.New("the message is too large")
)

// buffers holds the messages that are being read or encoded, so that an idle socket has none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Socket carries frames. One goroutine may send while another receives.
type Socket struct {
	ws   *websocket.Conn
	conn *bufferedConn
}

// Dialer makes connections.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Dial opens a stream to the gateway with an http or https URL. It follows no redirect. The socket breaks when ctx ends.
func Dial(ctx context.Context, dial Dialer, secure *tls.Config, url, apiKey string) (*Socket, error) {
	s, protocols := new(Socket), []string{Protocol}
	if apiKey != "" {
		protocols = append(protocols, keyPrefix+hex.EncodeToString([]byte(apiKey)))
	}
	if secure = secure.Clone(); secure != nil {
		secure.NextProtos = nil
	}
	transport := &http.Transport{TLSClientConfig: secure}
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		s.conn = newBufferedConn(conn)
		return s.conn, nil
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	ws, resp, err := websocket.Dial(ctx, strings.TrimSuffix(url, "/")+Path, &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient: &http.Client{Transport: transport, CheckRedirect: stay}, Subprotocols: protocols,
	})
	// A proxy whose gateway is down answers with a server's error.
	if err != nil && resp != nil && resp.StatusCode < http.StatusInternalServerError {
		return nil, fmt.Errorf("%w (HTTP status %d)", ErrNoUpgrade, resp.StatusCode)
	} else if err != nil {
		return nil, err
	}
	ws.SetReadLimit(-1) // Receive has its own
	s.ws = ws
	return s, nil
}

// Offer returns whether a request asks for the stream, and the API key that its subprotocols carry, if any.
func Offer(r *http.Request) (offered bool, apiKey string) {
	for protocol := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		protocol = strings.TrimSpace(protocol)
		if inHex, isKey := strings.CutPrefix(protocol, keyPrefix); isKey {
			apiKey = inHex // which no gateway knows
			if key, err := hex.DecodeString(inHex); err == nil {
				apiKey = string(key)
			}
		}
		offered = offered || protocol == Protocol
	}
	return offered && strings.EqualFold(r.Header.Get("Upgrade"), "websocket"), apiKey
}

// Accept upgrades a request, or answers it with an error. Pages of any origin may connect, since a browser adds neither
// a signature nor an API key by itself. A message that falls behind Extend breaks the socket. One that is received starts
// with the time given, and one that is sent with MaxStall. Zero sets no limits.
func Accept(w http.ResponseWriter, r *http.Request, stall time.Duration) (*Socket, error) {
	h := &hijacker{ResponseWriter: w}
	ws, err := websocket.Accept(h, r, &websocket.AcceptOptions{Subprotocols: []string{Protocol}, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	ws.SetReadLimit(-1) // Receive has its own
	h.conn.stall = stall
	return &Socket{ws, h.conn}, nil
}

// hijacker gives the library a bufferedConn.
type hijacker struct {
	http.ResponseWriter
	conn *bufferedConn
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.conn = newBufferedConn(conn)
	if buffered.Reader.Buffered() == 0 {
		buffered.Reader = bufio.NewReaderSize(h.conn, smallBuffer)
	}
	return h.conn, bufio.NewReadWriter(buffered.Reader, bufio.NewWriterSize(h.conn, smallBuffer)), nil
}

// Send writes one message.
func (s *Socket) Send(message codec.Value) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = codec.Append((*buffer)[:0], message)
	return s.conn.together(func() error { return s.ws.Write(context.Background(), websocket.MessageBinary, *buffer) })
}

// Receive reads one message of at most limit bytes, and lends it to use. It calls grow, if that is not nil, before it
// makes room for so many more bytes.
func (s *Socket) Receive(limit int, grow func(bytes int) error, use func(message []byte) error) error {
	_, r, err := s.ws.Reader(context.Background())
	if err != nil {
		return err
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	s.conn.expectMessage(true)
	for *buffer = (*buffer)[:0]; err == nil; {
		size := len(*buffer)
		step := min(max(size, firstStep), largestStep, limit+1-size)
		if grow != nil {
			if err := grow(step); err != nil {
				return err
			}
		}
		*buffer = slices.Grow(*buffer, step)
		var n int
		for n < step && err == nil {
			var more int
			more, err = r.Read((*buffer)[size+n : size+step])
			n += more
		}
		if *buffer = (*buffer)[:size+n]; size+n > limit {
			return ErrTooLarge
		}
	}
	s.conn.expectMessage(false)
	if err != io.EOF { //nolint:errorlint // a wrapped one is the end of the connection, and not of the message
		return err
	}
	return use(*buffer)
}

// Received counts the bytes that have arrived, also those of a message that is not whole yet.
func (s *Socket) Received() uint64 { return s.conn.received.Load() }

// Close says goodbye, and waits some seconds for the peer to do so, so that no reset overtakes the last message.
func (s *Socket) Close() { _ = s.ws.Close(websocket.StatusNormalClosure, "") } // the socket is closed in any case

// Break closes the socket at once.
func (s *Socket) Break() { _ = s.ws.CloseNow() } // it fails only if the socket is closed already
