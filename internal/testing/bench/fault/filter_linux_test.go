package fault

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFiltersLeaveConnectionsHangingAndThenLetThemGoOn(t *testing.T) {
	if err := CanIsolate(); err != nil {
		t.Skip(err)
	}
	const cut, other = "127.0.0.2", "127.0.0.3"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}()
	dial := func(from string, wait time.Duration) (net.Conn, error) {
		dialer := net.Dialer{Timeout: wait, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		return dialer.Dial("tcp", listener.Addr().String())
	}
	echo := func(conn net.Conn, wait time.Duration) error {
		require.NoError(t, conn.SetDeadline(time.Now().Add(wait)))
		_, err := conn.Write([]byte{1})
		require.NoError(t, err)
		_, err = conn.Read([]byte{0})
		return err
	}
	old, err := dial(cut, time.Minute)
	require.NoError(t, err)
	defer old.Close()
	require.NoError(t, echo(old, time.Minute))

	require.NoError(t, filterSockets(os.Getpid(), rule{from: []netip.Addr{netip.MustParseAddr(cut)}}))
	require.ErrorIs(t, echo(old, probeTimeout), os.ErrDeadlineExceeded)
	_, err = dial(cut, probeTimeout)
	require.ErrorContains(t, err, "timeout")
	spared, err := dial(other, time.Minute)
	require.NoError(t, err)
	defer spared.Close()
	require.NoError(t, echo(spared, time.Minute))

	require.NoError(t, filterSockets(os.Getpid(), rule{}))
	require.NoError(t, echo(old, time.Minute))
}
