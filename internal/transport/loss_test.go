package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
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
