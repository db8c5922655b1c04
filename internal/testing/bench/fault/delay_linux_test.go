package fault

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneHostsPacketsAreDelayedOrLost(t *testing.T) {
	if os.Getenv(namespaceMark) == "" {
		_, err := delayPackets(t.Context(), "127.0.9.1", time.Second, 0)
		require.ErrorContains(t, err, "own network namespace")
		if tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil {
			t.Skip(err)
		} else {
			require.NoError(t, tun.Close())
		}
		args := os.Args
		defer func() { os.Args = args }()
		os.Args = []string{args[0], "-test.run=^" + t.Name() + "$"}
		ran, err := RunInNamespace(t.Context(), true)
		if !ran {
			t.Skip(err)
		}
		require.NoError(t, err)
		return
	}
	require.NoError(t, raiseLoopback())
	listen := func(host string) net.PacketConn {
		conn, err := net.ListenPacket("udp4", host+":0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	slow, lossy, well, sink := listen("127.0.9.1"), listen("127.0.9.2"), listen("127.0.9.3"), listen("127.0.9.4")
	// firstOf sends from each in turn, and returns the sender of the first packet that arrives.
	firstOf := func(senders ...net.PacketConn) string {
		for _, sender := range senders {
			_, err := sender.WriteTo([]byte{1}, sink.LocalAddr())
			require.NoError(t, err)
		}
		require.NoError(t, sink.SetDeadline(time.Now().Add(time.Minute)))
		_, from, err := sink.ReadFrom(make([]byte, 1))
		require.NoError(t, err)
		return from.String()
	}
	const by = 500 * time.Millisecond
	endDelay, err := delayPackets(t.Context(), "127.0.9.1", by, 0)
	require.NoError(t, err)
	endLoss, err := delayPackets(t.Context(), "127.0.9.2", 0, 1)
	require.NoError(t, err)

	began := time.Now()
	require.Equal(t, well.LocalAddr().String(), firstOf(lossy, slow, well))
	require.Equal(t, slow.LocalAddr().String(), firstOf())
	require.GreaterOrEqual(t, time.Since(began), by)

	require.NoError(t, endDelay())
	require.NoError(t, endLoss())
	require.Equal(t, lossy.LocalAddr().String(), firstOf(lossy))
	require.Equal(t, slow.LocalAddr().String(), firstOf(slow))
}
