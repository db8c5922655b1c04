package transport_test

import (
	"bytes"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestWritesOnSeveralThreadsReachEachPeerInOrder(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(6))
	var listeners []net.Listener
	network := sim.NewNetwork(sim.FullShape, sim.Unique, func(g *wire.Genesis) {
		for i := range g.Sequencers {
			listeners = append(listeners, listen(t, "127.0.0.1:0"))
			g.Sequencers[i].Address = listeners[i].Addr().String()
		}
	})
	var ends []end
	for i, id := range network.Sequencers().Nodes {
		ends = append(ends, open(t, network, sim.Key(id), listeners[i]))
	}
	for round := range 20 {
		large := &wire.Push{Section: bytes.Repeat([]byte{byte(round)}, 300_000)}
		ends[0].Post(func() {
			ends[0].Send(large, network.Sequencers().Nodes...)
			for _, id := range network.Sequencers().Nodes {
				ends[0].Send(&wire.AskTip{Request: uint64(id.Index)}, id)
			}
		})
		for i := 1; i < len(ends); i++ {
			require.Equal(t, delivery{sender, large}, <-ends[i].inbox)
			require.Equal(t, delivery{sender, &wire.AskTip{Request: uint64(i)}}, <-ends[i].inbox)
		}
	}
}
