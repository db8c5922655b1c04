package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// recorder is a node that keeps the slices that it is sent, and does nothing else.
func (c *cluster) recorder() (*sim.Node, *[]*wire.ProvenSlice) {
	n, got := c.Add(c.Network.Gateways().Nodes[1], nil), new([]*wire.ProvenSlice)
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to == n {
			*got = append(*got, p)
		}
		return m
	}
	return n, got
}

func TestSlowReaderGetsOneWindowAtATime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.gateway.sending = true
	c.Run(25 * time.Second)
	reader, got := c.recorder()
	for windows, after := 1, wire.Slot(0); windows <= 3; windows++ {
		reader.Send(&wire.Follow{Topic: 2, After: after}, c.sequencers[0].ID)
		c.Run(500 * ms)
		require.Len(t, *got, windows*wire.FollowWindow)
		for _, p := range (*got)[(windows-1)*wire.FollowWindow:] {
			require.Greater(t, p.Header.Slot, after)
			require.LessOrEqual(t, p.Slice.Prev, after)
			after = p.Header.Slot
		}
	}
	require.Positive(t, c.metric(c.sequencers[0], "page_reads_total"))
}

func TestQuietTopicIsSentOnlyWhatItAsksFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	reader, got := c.recorder()
	source, wake := c.sequencers[0].ID, c.gateway.follower.Head()+4
	reader.Send(&wire.Follow{Topic: 2, Wake: wake}, source)
	c.Run(2 * time.Second)
	require.Len(t, *got, 1)
	require.Equal(t, wake, (*got)[0].Header.Slot)
	require.NoError(t, (*got)[0].Verify(c.Network))

	c.Run(4 * time.Second)
	c.gateway.send()
	c.Run(100 * ms)
	require.Len(t, *got, 1, "the subscription has lapsed")
}
