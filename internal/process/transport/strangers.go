package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxVisits bounds the connections of one kind from unknown keys that are being served. Past it the oldest is closed.
const maxVisits = 4

// strangers bounds what keys without a seat can cost: the frames of maxVisits, and the decoding of one.
type strangers struct {
	decoding chan struct{} // holds a token while one is decoded

	mu     sync.Mutex
	places [maxVisits]context.CancelFunc // of the latest, oldest first
}

// admit returns a context that ends when later visits have taken the place.
func (s *strangers) admit(ctx context.Context) context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if oldest := s.places[0]; oldest != nil {
		oldest()
	}
	copy(s.places[:], s.places[1:])
	ctx, s.places[maxVisits-1] = context.WithCancel(ctx)
	return ctx
}

// read takes one frame, and decodes it in its turn.
func (s *strangers) read(place context.Context, r io.Reader, decode func(frame []byte) error) error {
	frame, err := new(frameReader).next(r)
	if err != nil {
		return err
	}
	select {
	case s.decoding <- struct{}{}:
		defer func() { <-s.decoding }()
	case <-place.Done():
		return place.Err()
	}
	return decode(frame)
}

// visit talks to a node as a stranger. The node proves its key.
func visit(ctx context.Context, node wire.Member, protocol string, talk func(*tls.Conn) error) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	identity, err := newIdentity((*sig.Key)(key))
	if err != nil {
		return err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	err = talk(tls.Client(socket, newTLSConfig(identity, protocol, func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != protocol || keyOf(state) != node.Key {
			return errOtherNode
		}
		return nil
	})))
	if errors.Is(err, net.ErrClosed) && ctx.Err() != nil {
		return fmt.Errorf("%s does not answer: %w", node.Address, ctx.Err())
	}
	return err
}
