package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
