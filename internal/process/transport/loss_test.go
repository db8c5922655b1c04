package transport

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOnlyHeavyLossThatGoesOnMakesALinkCongested(t *testing.T) {
	var l loss
	now := time.Now()
	send := func(hundreds int, percent uint32) {
		for range hundreds {
			now = now.Add(100 * time.Millisecond)
			l.add(100, percent, now)
		}
	}
	l.add(3, 3, now)
	require.False(t, l.heavy(now), "a few packets say nothing")
	send(20, 2)
	require.False(t, l.heavy(now))
	send(2, 10)
	require.True(t, l.heavy(now))
	require.False(t, l.heavy(now.Add(2*lossLife)))
	send(4, 0)
	require.False(t, l.heavy(now))
}

func TestOnlyAFarLinkIsCongested(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		p := newTestPath(t, roundTrip)
		p.state.packets, p.state.resent = 200, 40
		p.link.inspect(p.link.newest, p.now)
		require.Equal(t, roundTrip >= farRoundTrip, p.from.Congested(p.to.Self, p.now))
	}
}

func TestAProposalOfAnySizeIsUrgent(t *testing.T) {
	require.True(t, isUrgent(Prompt, new(wire.Proposal), 100*urgentBytes))
}

func TestAnExecutorDialsStorageOnlyOnceASequencerIsFar(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape)
	self := n.Executors(1).Nodes[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	links, err := New(Config{
		Network: n, Self: self, Key: sim.Key(self), Listener: listener, Metrics: prometheus.NewRegistry(),
	}, &testEnd{events: make(chan func(), 1024)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, links.Close()) })
	links.cancel() // so that its attempts reach no address
	for _, far := range []bool{false, true} {
		l := links.link(n.Sequencers().Nodes[0], Prompt)
		l.far = far
		l.prepare(time.Now())
		for _, class := range []Class{Prompt, Bulk} {
			require.Equal(t, far, links.link(n.Storage().Nodes[0], class).stopDialling != nil)
		}
	}
}
