package client_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

const overloadPause = 100 * time.Millisecond

// crowded refuses the submissions on "chain-1", in the name of a chain or of none.
func crowded(code client.Code, named string, retryAfter time.Duration) behaviour {
	return func(m *frame.Reply, tag uint64, s *wire.Submission) {
		if s.Header.Legs[0].Chain != 1 {
			commits(m, tag, s)
			return
		}
		refuses(code, retryAfter)(m, tag, s)
		m.Refused[len(m.Refused)-1].Refusal.Chain = named
	}
}

func TestAnOverloadedGatewayIsLeftAloneForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, crowded(client.CodeOverloaded, "", overloadPause))
		c := dial(t, gateways, client.Options{RetryFor: -1})
		require.NoError(t, c.Overloaded("chain-1"))
		s := build(t, "chain-1")
		_, err := c.Submit(t.Context(), s)
		requireDeclined(t, err, client.CodeOverloaded)

		require.Equal(t, &client.Error{
			Code: client.CodeOverloaded, Declined: true, Retryable: true, RetryAfter: overloadPause,
		}, c.Send(s, client.Watch{}))
		requireError(t, c.Overloaded("chain-2"), client.CodeOverloaded, true)
		_, err = c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "total"})
		require.NoError(t, err, "reads are paused apart")
		require.EqualValues(t, 1, gateways[0].received.Load())

		gateways[0].set(commits)
		time.Sleep(40 * time.Millisecond)
		require.NoError(t, sendAll(t, c, 200, "chain-1")())
	})
}

func TestWhatOneGatewayHasNoRoomForGoesToAnotherAfterItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c, s := dial(t, gateways, client.Options{}), build(t, "chain-1")
		gateways[c.UsualGateway(s)].set(crowded(client.CodeOverloaded, "", overloadPause))
		began := time.Now()
		_, err := c.Submit(t.Context(), s)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(began), overloadPause)
	})
}

func TestAPauseThatNamesAChainHoldsForItAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, crowded(client.CodeOverloaded, "chain-1", overloadPause)), client.Options{RetryFor: -1})
		require.ErrorContains(t, sendAll(t, c, 1, "chain-1")(), "chain-1")
		require.NoError(t, c.Overloaded("chain-2"))
		require.NoError(t, sendAll(t, c, 200, "chain-2")())
		require.Equal(t, client.CodeOverloaded, client.CodeOf(c.Overloaded("chain-2", "chain-1")))
		require.Equal(t, client.CodeUnknownChain, client.CodeOf(c.Overloaded("nowhere")))
	})
}

func TestWhatAPauseStopsIsRetriedLikeAnyRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, refuses(client.CodeOverloaded, overloadPause))
		c := dial(t, gateways, client.Options{})
		first := sendAll(t, c, 1, "chain-1")
		settle()
		second := sendAll(t, c, 200, "chain-1")
		require.NoError(t, c.Overloaded("chain-1"), "there is still room to wait")
		settle()
		require.EqualValues(t, 1, gateways[0].received.Load())
		gateways[0].set(commits)
		require.NoError(t, first())
		require.NoError(t, second())
	})
}

// The gateway serves 1,000 a second from a queue of at most 250, and is offered four times that.
func TestAFloodKeepsAGatewayBusyAndOffersItLittleMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 5
		var served atomic.Int64
		var drained time.Time
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			if time.Until(drained) > 250*time.Millisecond {
				refuses(client.CodeOverloaded, overloadPause)(m, tag, s)
				return
			}
			drained = time.Now().Add(max(time.Until(drained), 0) + time.Millisecond)
			served.Add(1)
			refuses(client.CodeMalformed, 0)(m, tag, s) // an end that takes no signing
		})
		c, s := dial(t, gateways, client.Options{}), build(t, "chain-1")
		for range seconds {
			for range 4000 {
				_ = c.Send(s, client.Watch{}) // most are refused
				time.Sleep(time.Second / 4000)
			}
			require.Less(t, gateways[0].received.Load(), served.Load()*5/4)
		}
		require.GreaterOrEqual(t, served.Load(), int64(seconds*1000))
	})
}

func TestRetriesHaveABudget(t *testing.T) {
	for code, budget := range map[client.Code]int64{
		client.CodeChainLagging: 4096, client.CodeOverloaded: 4096, client.CodeUnavailable: 8192,
	} {
		run(t, string(code), func(t *testing.T) {
			c := dial(t, newFakes(t, refuses(code, 30*time.Second)), client.Options{RetryFor: time.Hour})
			s := build(t, "chain-1")
			var waiting atomic.Int64
			end := func(_ *client.Outcome, err error) {
				if client.CodeOf(err) == code && client.IsDeclined(err) {
					waiting.Add(-1)
				}
			}
			flood := func() int64 {
				for range 2 * budget {
					waiting.Add(1)
					if err := c.Send(s, client.Watch{Final: end}); err != nil {
						end(nil, err)
					}
				}
				settle()
				return waiting.Load()
			}
			require.InDelta(t, budget, flood(), 1)
			time.Sleep(time.Second)
			require.InDelta(t, budget+100, flood(), 3, "a lasting flood is hardly retried")
		})
	}
}

func TestOneChainsRetriesLeaveAnothersBudgetAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, crowded(client.CodeChainLagging, "chain-1", time.Second))
		c := dial(t, gateways, client.Options{})
		// The flood is bob's, or alice's later submissions would wait behind it.
		s, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "call"}}}, bob)
		require.NoError(t, err)
		for range 2 * 4096 {
			_ = c.Send(s, client.Watch{}) // half are refused
		}
		settle()
		gateways[0].set(crowded(client.CodeChainLagging, "chain-2", overloadPause))
		time.Sleep(overloadPause)
		wait := sendAll(t, c, 20, "chain-1")
		settle()
		gateways[0].set(commits)
		require.NoError(t, wait())
	})
}

func TestALaggingChainIsPausedButForResends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits)
		c, earlier := dial(t, gateways, client.Options{RetryFor: -1}), build(t, "chain-1")
		mustCommit(t, c, earlier)
		gateways[0].set(crowded(client.CodeChainLagging, "chain-1", overloadPause))
		require.Error(t, sendAll(t, c, 1, "chain-1")())
		gateways[0].set(commits)
		requireError(t, c.Send(build(t, "chain-1"), client.Watch{}), client.CodeChainLagging, true)
		mustCommit(t, c, earlier)
	})
}

func TestALateRefusalBeginsALongerPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			time.Sleep(20 * time.Millisecond)
			refuses(client.CodeOverloaded, overloadPause)(m, tag, s)
		}), client.Options{RetryFor: -1})
		require.Error(t, sendAll(t, c, 1, "chain-1")())
		time.Sleep(79 * time.Millisecond)
		require.Error(t, c.Overloaded("chain-1"))
		time.Sleep(time.Millisecond)
		require.NoError(t, c.Overloaded("chain-1"))
	})
}
