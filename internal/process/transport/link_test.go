package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALostConnectionRequestIsNotWaitedFor(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	lose := make(chan struct{}, 1)
	lose <- struct{}{}
	socket, err := connect(t.Context(), func(ctx context.Context) (net.Conn, error) {
		select {
		case <-lose:
			<-ctx.Done()
			return nil, ctx.Err()
		default:
			return near, nil
		}
	})
	require.NoError(t, err)
	require.Same(t, near, socket)
}

func TestWhatTLSWritesByItselfIsBounded(t *testing.T) {
	c := &conn{link: &link{transport: new(Transport)}, scratch: new(scratch), backlog: make([]byte, maxQueuedBytes)}
	answer := func() error {
		_, err := c.Write(make([]byte, maxQueuedBytes*2/3))
		require.NoError(t, err)
		return c.sendRecords()
	}
	require.NoError(t, answer())
	require.Error(t, answer())
}
