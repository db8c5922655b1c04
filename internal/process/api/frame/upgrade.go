package frame

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/gobwas/ws"
)

const (
	// Path is where a gateway serves the stream.
	Path = "/stream"
	// Protocol is the WebSocket subprotocol.
	Protocol = "harborline.v1"
	// keyPrefix begins a further subprotocol, which carries an API key in hex. A browser can set no other header.
	keyPrefix = "key."
)

// ErrNoUpgrade says that an HTTP server answered, but not with a WebSocket.
var ErrNoUpgrade = errors.New("the stream needs a WebSocket, and the upgrade did not pass: " +
	"a proxy on the way must pass the headers Upgrade and Connection on")

// Dialer makes connections.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Dial opens a stream to the gateway with an http or https URL. It follows no redirect. The socket breaks when ctx ends.
func Dial(ctx context.Context, dial Dialer, secure *tls.Config, url, apiKey string) (*Socket, error) {
	counted, dialer := new(countedConn), ws.Dialer{Protocols: []string{Protocol}, TLSConfig: secure.Clone()}
	if apiKey != "" {
		dialer.Protocols = append(dialer.Protocols, keyPrefix+hex.EncodeToString([]byte(apiKey)))
	}
	if secure != nil {
		dialer.TLSConfig.NextProtos = nil
	}
	dialer.NetDial = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		counted.Conn, err = dial(ctx, network, address)
		return counted, err
	}
	var answer handshake
	dialer.WrapConn = func(conn net.Conn) net.Conn {
		answer = handshake{Conn: conn, lines: bufio.NewReader(conn)}
		return &answer
	}
	_, _, _, err := dialer.Dial(ctx, "ws"+strings.TrimPrefix(strings.TrimSuffix(url, "/"), "http")+Path)
	// A proxy whose gateway is down answers with a server's error.
	status, answered := errors.AsType[ws.StatusError](err)
	if answered && status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
		return nil, fmt.Errorf("%w (HTTP status %d)", ErrNoUpgrade, int(status))
	} else if _, spoilt := errors.AsType[*ws.ConnectionRejectedError](err); spoilt {
		return nil, fmt.Errorf("%w (%v)", ErrNoUpgrade, err) //nolint:errorlint // the library's errors are no part of this package's
	} else if err != nil {
		return nil, err
	}
	counted.upgraded = true
	s := &Socket{side: ws.StateClientSide, in: reader{conn: answer.Conn, unread: bufferedIn(answer.lines)}, counted: counted}
	context.AfterFunc(ctx, s.Break)
	return s, nil
}

// handshake gives the library a server's answer line by line. The library takes no header Connection but exactly "Upgrade",
// though RFC 6455 allows a list, as some proxies send.
type handshake struct {
	net.Conn
	lines *bufio.Reader
	line  []byte // what is left of it
}

func (h *handshake) Read(p []byte) (n int, err error) {
	if len(h.line) == 0 {
		if h.line, err = h.lines.ReadSlice('\n'); len(h.line) == 0 {
			return 0, err
		}
		if upgradeInAList.Match(h.line) {
			h.line = []byte("Connection: Upgrade\r\n")
		}
	}
	n = copy(p, h.line)
	h.line = h.line[n:]
	return n, nil
}

var upgradeInAList = regexp.MustCompile(`(?i)^connection:(.*,)?[ \t]*upgrade[ \t]*[,\r\n]`)

func bufferedIn(r *bufio.Reader) []byte {
	if r == nil || r.Buffered() == 0 {
		return nil
	}
	early, _ := r.Peek(r.Buffered()) // which cannot fail
	return bytes.Clone(early)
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
	conn, buffered, _, err := ws.HTTPUpgrader{Timeout: stall, Protocol: func(name string) bool { return name == Protocol }}.Upgrade(r, w)
	if err != nil {
		if conn != nil {
			conn.Close()
		}
		return nil, err
	}
	return &Socket{side: ws.StateServerSide, in: reader{conn: conn, unread: bufferedIn(buffered.Reader)}, stall: stall}, nil
}
