package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestNeitherEndOfALinkRunsBBRAndBothKnowTheirWindows(t *testing.T) {
	p := newTestPath(t, 0)
	for _, c := range []*conn{p.link.newest, p.to.link(p.from.Self, Prompt).newest} {
		name, err := unix.GetsockoptString(c.fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.NotContains(t, name, "bbr")
		state := inspect(c.fd)
		require.Positive(t, state.room)
		require.GreaterOrEqual(t, state.window, state.room)
		require.False(t, state.vanished)
	}
}

// TCP would retry for as long again as the outage has lasted, and the link makes no other attempt meanwhile.
func TestAHandshakeThatIsCutOffDoesNotWaitForItsDeadline(t *testing.T) {
	t.Parallel()
	cutOff, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer cutOff.Close()
	from := newTestPath(t, 0, func(g *wire.Genesis) { g.Storage[2].Address = cutOff.Addr().String() }).from
	failed := make(chan error, 1)
	go func() {
		_, err := from.dial(t.Context(), linkID{from.peerOf(from.Network.Storage().Nodes[2]), Prompt}, false)
		failed <- err
	}()
	socket, err := cutOff.AcceptTCP()
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetKeepAlive(false))
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	require.NoError(t, err)
	require.ErrorIs(t, <-failed, unix.ETIMEDOUT)
}
