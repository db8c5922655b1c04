package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/process/transport/stripe"
	"harborline.example/harborline/internal/protocol/wire"
)

// After the TLS handshake the dialler sends a greeting: the link's class, the newest rules that it knows, and its zone after that
// name's length. The other end returns the class, with its own rules and zone.
// In TLS 1.3 only such an answer shows the dialler that its own key was accepted.

// extraBit is set in the first byte for a connection that is added to a striped link.
const extraBit = 0x80

const (
	// TCP tries a lost connection request again only after a second, and so late would a link return after an
	// outage. So another request is made beside it every connectEvery.
	connectEvery   = 250 * time.Millisecond
	connectTimeout = time.Second
	// handshakeTimeout is long, since giving up on a peer that is short of CPU would only make it more work.
	handshakeTimeout = 10 * time.Second
	// Connections that are no link yet get one in strangerShare of the files, or one for each node if that is more, up to
	// maxStrangers. A gateway keeps so many from its clients.
	strangerShare, maxStrangers = 32, 4096
	// maxHandshakeBytes is what each of those may send. A node sends under 1 KiB, and crypto/tls would hold 256.
	maxHandshakeBytes = 8 << 10
)

// connect returns the outcome of the first of its attempts that has one.
func connect(ctx context.Context, attempt func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for first := make(chan outcome); ; {
		go func() {
			socket, err := attempt(ctx)
			select {
			case first <- outcome{socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.socket, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectEvery):
		}
	}
}

func (t *Transport) dialSocket(ctx context.Context, peer peerID) (*conn, error) {
	dialer := net.Dialer{Control: tuneDialler}
	if own, ok := t.Listener.Addr().(*net.TCPAddr); ok && !own.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: own.IP}
	}
	socket, err := connect(ctx, func(ctx context.Context) (net.Conn, error) {
		address := t.addressOf(peer)
		socket, err := dialer.DialContext(ctx, "tcp", address)
		if unfit := new(net.AddrError); errors.As(err, &unfit) { // the peer has no address of the listener's IP version
			return (&net.Dialer{Control: tuneDialler}).DialContext(ctx, "tcp", address)
		}
		return socket, err
	})
	if err != nil {
		return nil, err
	}
	return t.newConn(socket), nil
}

func (t *Transport) newConn(socket net.Conn) *conn {
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // it fails only for a closed socket
	return &conn{Conn: socket, release: context.AfterFunc(t.ctx, func() { socket.Close() })}
}

// abandon closes a connection that the loop has not been given.
func (c *conn) abandon() {
	c.release()
	c.Close()
}

// dial gives up with ctx only until TCP has connected. From then on the peer may come to rely on the connection.
func (t *Transport) dial(ctx context.Context, id linkID, extra bool) (*conn, error) {
	c, err := t.dialSocket(ctx, id.peer)
	if err != nil {
		return nil, err
	}
	watchHandshake(c.Conn)
	config := t.tlsConfig(func(seat wire.NodeID, as listing) error {
		if t.peerOf(seat) != id.peer {
			return errOtherNode
		}
		c.listed = as
		return nil
	})
	config.NextProtos = append(config.NextProtos, t.olderProtocols()...)
	c.tls = tls.Client(c, config)
	first, knows := byte(id.class), wire.Rules(0)
	if extra {
		c.markExtra()
		first |= extraBit
	}
	err = t.writeGreeting(c, first)
	if began := time.Now(); err == nil {
		_, knows, err = c.readGreeting()
		c.greeting = time.Since(began)
	}
	if err == nil {
		err = t.meet(c, knows)
	}
	if err != nil {
		c.abandon()
		return nil, err
	}
	return c, nil
}

// accept takes connections until Close.
func (t *Transport) accept() {
	var strangers socket.Lobby
	for t.ctx.Err() == nil {
		stranger, err := t.Listener.Accept()
		if err == nil {
			strangers.Enter(stranger, min(max(t.Network.ProcessCount(), system.OpenFiles()/strangerShare), maxStrangers))
			go func() {
				t.greet(t.newConn(stranger))
				strangers.Leave(stranger)
			}()
		} else if t.ctx.Err() == nil {
			t.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(redial.Least)
		}
	}
}

// greet finds out who has dialled, and hands the connection to the loop.
func (t *Transport) greet(c *conn) {
	var peer wire.NodeID
	config := t.tlsConfig(func(seat wire.NodeID, as listing) error {
		if t.isSelf(seat) {
			return errOwnKey
		}
		for _, peer = range t.Network.Seats(as.member.Key) {
			if t.pairingWith(peer).Allowed {
				c.listed = as
				return nil
			}
		}
		return errors.New("its role has no business with this node")
	})
	config.NextProtos = append(config.NextProtos, introduction(t.Network), questioning(t.Network))
	c.tls = tls.Server(c, config)
	began := time.Now()
	c.stranger = io.LimitReader(c.Conn, maxHandshakeBytes)
	err := c.tls.Handshake()
	c.stranger, c.greeting = nil, time.Since(began)
	if err == nil && c.tls.ConnectionState().NegotiatedProtocol == introduction(t.Network) {
		err = t.hearIntroduction(c)
	} else if err == nil && c.tls.ConnectionState().NegotiatedProtocol == questioning(t.Network) {
		err = t.hearQuestion(c)
	} else if err == nil {
		var class Class
		if class, err = t.answerGreeting(c); err == nil {
			t.loop.Post(func() {
				if peer.Role == wire.RoleExecutor && t.peerOf(peer).key != c.listed.member.Key { // it has lost that seat since
					c.abandon()
				} else if l := t.link(peer, class); c.extra {
					l.adoptExtra(c)
				} else {
					l.adopt(c, &l.accepted)
				}
			})
			return
		}
	}
	if err != nil && !errors.Is(err, errOwnKey) { // which is DialSelf
		t.refused.Inc()
		t.Log.Debug("refused a connection", "from", c.RemoteAddr(), "error", err)
	}
	c.abandon()
}

func (t *Transport) answerGreeting(c *conn) (Class, error) {
	first, knows, err := c.readGreeting()
	if err != nil {
		return 0, err
	}
	class := Class(first &^ extraBit)
	if class >= classes {
		return 0, errors.New("it asks for an unknown class of link")
	}
	if first&extraBit != 0 {
		c.markExtra()
	}
	return class, cmp.Or(t.writeGreeting(c, first), t.meet(c, knows))
}

func (t *Transport) writeGreeting(c *conn, first byte) error {
	_, err := c.tls.Write(append([]byte{first, byte(t.knows()), byte(len(t.Zone))}, t.Zone...))
	return err
}

// readGreeting notes the peer's zone.
func (c *conn) readGreeting() (first byte, knows wire.Rules, _ error) {
	var head [3]byte
	if _, err := io.ReadFull(c.tls, head[:]); err != nil {
		return 0, 0, err
	}
	zone := make([]byte, head[2])
	_, err := io.ReadFull(c.tls, zone)
	c.zone = string(zone)
	return head[0], wire.Rules(head[1]), err
}

func (c *conn) markExtra() { c.extra, c.frames.limit = true, stripe.MaxPieceBytes }
