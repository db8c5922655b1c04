package socket

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAQuietConnectionWaitsEndsAndTimesOutLikeAnyOther(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	from, to := Quiet(dialled), Quiet(accepted)
	defer to.Close()

	require.NoError(t, to.SetReadDeadline(time.Now()))
	_, err = to.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, to.SetReadDeadline(time.Time{}))

	sent := bytes.Repeat([]byte("more than a socket holds"), 1<<20)
	go func() {
		defer from.Close()
		n, err := from.Write(sent)
		assert.NoError(t, err)
		assert.Equal(t, len(sent), n)
	}()
	received, err := io.ReadAll(to)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}
