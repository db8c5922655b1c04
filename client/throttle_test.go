package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// crowded serves every fourth submission on "chain-1", and all others. Its refusals name the chain that is given.
func crowded(named string) behaviour {
	var seen atomic.Int64
	return func(m *pb.StreamResponse, tag uint64, s *wire.Submission) {
		if s.Header.Legs[0].Chain != 1 || seen.Add(1)%4 == 0 {
			commits(m, tag, s)
			return
		}
		refuses(client.CodeOverloaded, time.Millisecond)(m, tag, s)
		m.Refused[len(m.Refused)-1].Refusal.Chain = named
	}
}

// floodUntilThrottled sends on "chain-1" until the client itself refuses.
func floodUntilThrottled(t *testing.T, c *client.Client) *client.Error {
	s := build(t, "chain-1")
	var no *client.Error
	eventually(t, func() bool {
		for range 100 {
			if err := c.Send(s, client.Watch{}); err != nil {
				require.ErrorAs(t, err, &no)
				return true
			}
		}
		return false
	})
	return no
}

func TestAFloodIsRefusedInTheClientUntilTheGatewayHasRoom(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, crowded(""))
	c := dial(t, gateways, client.Options{Slack: time.Minute, RetryFor: -1})
	require.NoError(t, c.Overloaded("chain-1"))
	require.Equal(t, &client.Error{
		Code: client.CodeOverloaded, Declined: true, Retryable: true, RetryAfter: time.Millisecond,
	}, floodUntilThrottled(t, c))
	eventually(t, func() bool {
		_ = floodUntilThrottled(t, c)
		return client.CodeOf(c.Overloaded("chain-2")) == client.CodeOverloaded
	})
	_, err := c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "total"})
	require.NoError(t, err, "reads have a throttle of their own")

	gateways[0].set(commits)
	eventually(t, func() bool { return !c.Throttles() })
	require.NoError(t, sendAll(t, c, 200, "chain-1")())
}

func TestAThrottleThatNamesAChainHoldsForItAlone(t *testing.T) {
	t.Parallel()
	c := dial(t, newFakes(t, crowded("chain-1")), client.Options{Slack: time.Minute, RetryFor: -1})
	require.Equal(t, "chain-1", floodUntilThrottled(t, c).Chain)
	require.NoError(t, c.Overloaded("chain-2"))
	require.NoError(t, sendAll(t, c, 200, "chain-2")())
	eventually(t, func() bool {
		_ = floodUntilThrottled(t, c)
		return client.CodeOf(c.Overloaded("chain-2", "chain-1")) == client.CodeOverloaded
	})
	require.Equal(t, client.CodeUnknownChain, client.CodeOf(c.Overloaded("nowhere")))
}

func TestWhatAThrottleStopsIsRetriedLikeAnyRefusal(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, refuses(client.CodeOverloaded, 20*time.Millisecond))
	c := dial(t, gateways, client.Options{Slack: time.Minute, RetryFor: time.Hour})
	first := sendAll(t, c, 200, "chain-1")
	eventually(t, c.Throttles)
	second := sendAll(t, c, 200, "chain-1")
	require.NoError(t, c.Overloaded("chain-1"), "there is still room to wait")
	gateways[0].set(commits)
	require.NoError(t, first())
	require.NoError(t, second())
}

func TestWhatWaitsForAnOverloadedGatewayIsBounded(t *testing.T) {
	t.Parallel()
	const heldBack = 2048
	c := dial(t, newFakes(t, refuses(client.CodeOverloaded, 10*time.Minute)),
		client.Options{Slack: time.Minute, RetryFor: time.Hour})
	s := build(t, "chain-1")
	var waiting atomic.Int64
	for range 2 * heldBack {
		if c.Send(s, client.Watch{Final: func(*client.Outcome, error) { waiting.Add(-1) }}) == nil {
			waiting.Add(1)
		}
	}
	eventually(t, func() bool { return waiting.Load() <= heldBack })
	require.Greater(t, waiting.Load(), int64(heldBack/2))
}
