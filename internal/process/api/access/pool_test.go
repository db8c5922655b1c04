package access

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func newGuard(s Settings) *Guard {
	return New(s, Room{Connections: 16_384}, prometheus.NewRegistry(),
		prometheus.NewCounterVec(prometheus.CounterOpts{Name: "limited"}, []string{"limit"}))
}

func remote(address int) string { return fmt.Sprintf("192.0.2.%d:1", address) }

// fillCalls has an address start as many calls as it can, and returns their number.
func fillCalls(t *testing.T, g *Guard, address int) (calls int) {
	caller, _, no := g.Identify(&http.Request{RemoteAddr: remote(address)}, true)
	require.Nil(t, no)
	for caller.Calls.Take() == nil && caller.StartCall() {
		calls++
	}
	return calls
}

func TestAHundredAddressesLeaveANewcomerCallsAndConnections(t *testing.T) {
	g := newGuard(Settings{})
	for address := range 100 {
		require.GreaterOrEqual(t, fillCalls(t, g, address), lightHolder)
		connections := 0
		for _, no := g.connect(remote(address)); no == nil; _, no = g.connect(remote(address)) {
			connections++
		}
		require.GreaterOrEqual(t, connections, lightHolder)
	}
}

func TestCallersWithoutARequiredKeyTakeNoCallFromThoseWithOne(t *testing.T) {
	g := newGuard(Settings{RequireKey: true})
	for address := range 250 {
		fillCalls(t, g, address)
	}
	require.Greater(t, g.keylessCalls.used, MaxCalls-MaxCalls/reserveDivisor)
	require.Zero(t, g.calls.used)
}
