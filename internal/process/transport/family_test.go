package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestANodeThatListensOnOneIPv4AddressReachesAnIPv6Peer(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6:", err)
	}
	network := networkWithReceiverOn(listener)
	from, to := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0")), open(t, network, sim.Key(receiver), listener)
	require.Eventually(t, func() bool {
		from.send(&wire.Unfollow{})
		return len(to.inbox) > 0
	}, patience, 10*time.Millisecond)
}
