package transport_test

import (
	"bufio"
	"io"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestDialSelfFindsOnlyTheNodesOwnKey(t *testing.T) {
	for _, holder := range []wire.NodeID{receiver, sender} {
		listener := listen(t, "127.0.0.1:0")
		network := networkWithReceiverOn(listener)
		running := open(t, network, sim.Key(holder), listener)
		err := transport.DialSelf(t.Context(), network, listener.Addr().String(), sim.Key(receiver))
		require.Equal(t, holder == receiver, err == nil, err)
		running.close()
		require.Error(t, transport.DialSelf(t.Context(), network, listener.Addr().String(), sim.Key(receiver)))
	}
}

func TestAPeerOfAnotherNetworkIsNamedInTheLog(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	open(t, sim.NewNetwork(sim.SmallShape), sim.Key(receiver), listener)
	lines, log := io.Pipe()
	h, err := host.Start(transport.Config{
		Network: networkWithReceiverOn(listener), Self: sender, Key: sim.Key(sender), Listener: listen(t, "127.0.0.1:0"),
		Log: slog.New(slog.NewTextHandler(log, nil)), Metrics: prometheus.NewRegistry(),
	}, t.TempDir(), func(node.Config) (node.Core, error) { return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Wait(t.Context())) })
	defer lines.Close()
	line, err := bufio.NewReader(lines).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "has another genesis file")
	require.Contains(t, line, "sequencer:1")
}
