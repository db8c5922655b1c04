package frame

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// The library writes a pong from its reader, and ends the socket if that takes five seconds.
func TestAPongDoesNotWaitForASlowReply(t *testing.T) {
	near, far := net.Pipe()
	conn, sent := newBufferedConn(near), make(chan error)
	go func() {
		sent <- conn.together(func() error {
			_, err := conn.Write([]byte("a reply, "))
			return err
		})
	}()
	got := make([]byte, len("a reply, a pong"))
	_, err := far.Read(got[:1])
	require.NoError(t, err)
	_, err = conn.Write([]byte("a pong"))
	require.NoError(t, err)
	_, err = io.ReadFull(far, got[1:])
	require.NoError(t, err)
	require.Equal(t, "a reply, a pong", string(got))
	require.NoError(t, <-sent)
}
