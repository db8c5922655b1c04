package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

const (
	readBufferBytes = 32 << 10
	// trustedLength is as much as a frame's length alone can make a node allocate.
	trustedLength = 1 << 20
	// maxStrangers bounds the connections whose key is not proven yet. Past it the oldest is closed, so that silent
	// ones cannot keep a peer out.
	maxStrangers = 4096
)

// Serve takes connections until Close, and calls deliver for each message, in order for each peer. adopt is
// given a copy of the Network that an introduction may have taught.
func (t *Transport) Serve(deliver func(from wire.NodeID, m wire.Message), adopt func(*wire.Network)) {
	var dismiss [maxStrangers]context.CancelFunc // ends the handshakes of the latest connections
	for turn := 0; t.ctx.Err() == nil; turn = (turn + 1) % maxStrangers {
		socket, err := t.Listener.Accept()
		if err == nil {
			handshake, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
			if dismiss[turn] != nil {
				dismiss[turn]()
			}
			dismiss[turn] = cancel
			go t.serve(handshake, socket, deliver, adopt)
		} else if t.ctx.Err() == nil {
			t.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(redialPause)
		}
	}
}

func (t *Transport) serve(
	handshake context.Context, socket net.Conn, deliver func(wire.NodeID, wire.Message), adopt func(*wire.Network),
) {
	defer socket.Close()
	defer context.AfterFunc(t.ctx, func() { socket.Close() })()
	var peer wire.NodeID
	var listed listing
	direct := newSocketReader(socket)
	buffered := &bufferedConn{Conn: socket, reader: direct, raw: direct.raw}
	config := t.tlsConfig(func(seat wire.NodeID, as listing) error {
		if peer, listed = seat, as; !arePeers(t.Self, peer) {
			return errors.New("its role has no business with this node")
		}
		return nil
	})
	config.NextProtos = append(config.NextProtos, t.introduction())
	conn := tls.Server(buffered, config)
	err := conn.HandshakeContext(handshake)
	if err == nil && conn.ConnectionState().NegotiatedProtocol == t.introduction() {
		if err = t.hearIntroduction(socket, conn, adopt); err == nil {
			return
		}
	}
	if err != nil {
		t.refused.Inc()
		t.Log.Debug("refused a connection", "from", socket.RemoteAddr(), "error", err)
		return
	}
	buffered.reader = bufio.NewReaderSize(direct, readBufferBytes)
	t.replaceInbound(peer, socket)
	defer t.forgetInbound(peer, socket)
	t.connect(peer)
	for {
		m, err := readMessage(conn)
		if errors.Is(err, codec.ErrMalformed) {
			t.Log.Warn("a peer sent a malformed message", "peer", t.Network.Name(peer), "error", err)
		}
		if err != nil || !listed.stands(peer) {
			return
		}
		deliver(peer, m)
	}
}

// replaceInbound keeps one connection from each peer.
func (t *Transport) replaceInbound(peer wire.NodeID, socket net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.inbound[peer]; old != nil {
		old.Close()
	}
	t.inbound[peer] = socket
}

func (t *Transport) forgetInbound(peer wire.NodeID, socket net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.inbound[peer] == socket {
		delete(t.inbound, peer)
	}
}

func (t *Transport) hasInbound(peer wire.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inbound[peer] != nil
}

// readMessage answers pings until a message comes.
func readMessage(conn io.ReadWriter) (wire.Message, error) {
	for {
		if frame, err := readFrame(conn); err != nil {
			return nil, err
		} else if len(frame) > 0 {
			return wire.DecodeMessage(frame)
		}
		if _, err := conn.Write([]byte{0}); err != nil {
			return nil, err
		}
	}
}

func readFrame(r io.Reader) (frame []byte, err error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(length[:]))
	if uint(size) > wire.MaxFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", codec.ErrMalformed, size)
	}
	for have := 0; have < size; have = len(frame) {
		more := min(size-have, max(have, trustedLength))
		frame = slices.Grow(frame, more)[:have+more]
		if _, err := io.ReadFull(r, frame[have:]); err != nil {
			return nil, err
		}
	}
	return frame, nil
}

// bufferedConn lets TLS read many records with one system call, once the peer is known.
type bufferedConn struct {
	net.Conn
	reader io.Reader
	raw    syscall.RawConn
}

func (c *bufferedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

// Write sends the handshake and pongs, which an open socket has room for unless the peer misbehaves.
func (c *bufferedConn) Write(p []byte) (n int, err error) {
	closed := c.raw.Write(func(fd uintptr) bool {
		n, err = writeNow(fd, p)
		return true
	})
	if n < len(p) {
		return n, errors.Join(closed, err, io.ErrShortWrite)
	}
	return n, nil
}
