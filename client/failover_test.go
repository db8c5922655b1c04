package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// sendAll starts transactions on a chain, and returns a function that waits for their errors.
func sendAll(t *testing.T, c *client.Client, count int, chain string) (wait func() error) {
	var all sync.WaitGroup
	errs := make([]error, count)
	all.Add(count)
	for i := range count {
		watch := client.Watch{Final: func(_ *client.Outcome, err error) { errs[i] = err; all.Done() }}
		require.NoError(t, c.Send(build(t, chain), watch))
	}
	return func() error { all.Wait(); return errors.Join(errs...) }
}

func TestStagesComeInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, commits), client.Options{})
		stages := make(chan string, 8)
		require.NoError(t, c.Send(build(t, "chain-3", "chain-1"), client.Watch{
			Saved:       func(client.Place) { stages <- "saved" },
			Provisional: func(p client.Provisional) { stages <- p.Chain },
			Final:       func(*client.Outcome, error) { stages <- "final" },
		}))
		for _, want := range []string{"saved", "chain-3", "chain-1", "final"} {
			require.Equal(t, want, <-stages)
		}
	})
}

func TestUsualGatewaysShareZipfTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, commits, commits), client.Options{})
		var load [2]float64
		for rank, chain := range network.Genesis.Chains {
			load[c.UsualGateway(build(t, chain.Name))] += 1 / float64(rank+1)
		}
		require.InEpsilon(t, load[0], load[1], 0.1)
	})
}

func TestDistancesAreKnownBeforeTheFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, commits, commits), client.Options{AllGateways: true})
		settle()
		require.True(t, c.KnowsDistances())
	})
}

func TestVia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c := dial(t, gateways, client.Options{})
		mustCommit(t, c, build(t, "chain-1"), client.Via(1))
		require.Positive(t, gateways[1].received.Load())
		_, err := c.Submit(t.Context(), build(t, "chain-1"), client.Via(2))
		requireError(t, err, client.CodeMalformed, true)
	})
}

func TestLeavesADeadGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, swallows, commits)
		wait := sendAll(t, dial(t, gateways, client.Options{}), 20, "chain-1")
		settle()
		require.EqualValues(t, 20, gateways[0].received.Load())
		gateways[0].server.kill()
		began := time.Now()
		require.NoError(t, wait())
		require.Less(t, time.Since(began), 10*time.Millisecond)
	})
}

func TestALightClientLeavesAFrozenGateway(t *testing.T) {
	frozenHome := func(t *testing.T) (*client.Client, client.ID) {
		gateways, s := newFakes(t, commits, commits), build(t, "chain-1")
		gateways[0].lookup, gateways[1].lookup = commitOf(bodyOf(t, s))[0], commitOf(bodyOf(t, s))[0]
		c := dial(t, gateways, client.Options{Timeout: 10 * time.Second})
		mustCommit(t, c, build(t, "chain-1"))
		require.Equal(t, []int64{1, 0}, streamsOf(gateways))
		gateways[0].frozen.Store(true)
		return c, s.ID()
	}
	run(t, "with its submissions", func(t *testing.T) {
		c, _ := frozenHome(t)
		began := time.Now()
		require.NoError(t, sendAll(t, c, 20, "chain-1")())
		require.Less(t, time.Since(began), 200*time.Millisecond)
	})
	run(t, "with a lookup", func(t *testing.T) {
		c, id := frozenHome(t)
		began := time.Now()
		_, err := c.Lookup(t.Context(), id, "chain-1")
		require.NoError(t, err)
		require.Less(t, time.Since(began), 400*time.Millisecond)
	})
}

func TestLeavesAFrozenGatewayAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		s := build(t, "chain-1")
		gateways[0].lookup, gateways[1].lookup = commitOf(bodyOf(t, s))[0], commitOf(bodyOf(t, s))[0]
		c := dial(t, gateways, client.Options{AllGateways: true, Timeout: 10 * time.Second})
		returns := func() {
			gateways[0].frozen.Store(false)
			time.Sleep(5 * time.Second) // for which it might pause again
			settle()
			before := gateways[0].received.Load()
			mustCommit(t, c, build(t, "chain-1"))
			require.Equal(t, before+1, gateways[0].received.Load())
			gateways[0].frozen.Store(true)
		}
		returns()
		began := time.Now()
		require.NoError(t, sendAll(t, c, 20, "chain-1")())
		require.Less(t, time.Since(began), 200*time.Millisecond)
		returns()
		began = time.Now()
		_, err := c.Lookup(t.Context(), s.ID(), "chain-1")
		require.NoError(t, err)
		require.Less(t, time.Since(began), 400*time.Millisecond, "one false alarm has made it more patient")
	})
}

func TestLeavesAGatewayThatSwallows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, swallows, commits)
		c := dial(t, gateways, client.Options{})
		began := time.Now()
		require.NoError(t, sendAll(t, c, 600, "chain-1")())
		require.EqualValues(t, 600, gateways[0].received.Load())
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestSlackKeepsAClientWithAGatewayThatPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c := dial(t, gateways, client.Options{Slack: 10 * time.Second})
		settle()
		gateways[0].frozen.Store(true)
		time.AfterFunc(5*time.Second, func() { gateways[0].frozen.Store(false) })
		mustCommit(t, c, build(t, "chain-1"))
		require.Zero(t, gateways[1].received.Load())
	})
}

func TestOutlastsAFalseSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onlySaves := func(m *frame.Reply, tag uint64, _ *wire.Submission) {
			m.Saved = append(m.Saved, frame.Saved{Place: client.Place{Slot: 1}, Tags: []uint64{tag}})
		}
		outcome := mustCommit(t, dial(t, newFakes(t, onlySaves, commits), client.Options{}), build(t, "chain-1"))
		require.Equal(t, place, outcome.Place)
	})
}

func TestNoStormWhenAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, timeout = 1000, 2 * time.Second
		gateways := newFakes(t, swallows, swallows)
		c := dial(t, gateways, client.Options{Timeout: timeout})
		began := time.Now()
		first, second := sendAll(t, c, each, "chain-1"), sendAll(t, c, each, "chain-2")
		requireError(t, first(), client.CodeTimeout, false)
		requireError(t, second(), client.CodeTimeout, false)
		budget := 256 + int64(time.Since(began)/(10*time.Millisecond))
		require.LessOrEqual(t, gateways[0].received.Load()+gateways[1].received.Load(), 2*each+budget)
	})
}

func TestHonoursRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retryAfter = 100 * time.Millisecond
		var attempts atomic.Int64
		c := dial(t, newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			if attempts.Add(1) <= 2 {
				refuses(client.CodeChainLagging, retryAfter)(m, tag, s)
			} else {
				commits(m, tag, s)
			}
		}), client.Options{RetryFor: time.Minute})
		began := time.Now()
		mustCommit(t, c, build(t, "chain-1"))
		require.GreaterOrEqual(t, time.Since(began), 2*retryAfter)
	})
}

func TestPassesOverAnUnavailableGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, newFakes(t, refuses(client.CodeUnavailable, time.Hour), commits), client.Options{})
		mustCommit(t, c, build(t, "chain-1"))
	})
}

func TestAsksAnotherGatewayBeforeBelievingAnUnprovenFate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		submit := func(first, second behaviour) error {
			c := dial(t, newFakes(t, first, second), client.Options{})
			_, err := c.Submit(t.Context(), build(t, "chain-1"), client.Via(0))
			return err
		}
		unknown := refuses(client.CodeOutcomeUnknown, 0)
		require.NoError(t, submit(unknown, commits))
		requireError(t, submit(unknown, unknown), client.CodeOutcomeUnknown, false)
	})
}

func TestRefusedOrUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := refuses(client.CodeOverloaded, 10*time.Millisecond)
		options := client.Options{RetryFor: 100 * time.Millisecond, Timeout: 2 * time.Second}
		submit := func(gateways []*fakeGateway) error {
			c := dial(t, gateways, options)
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			return err
		}
		requireDeclined(t, submit(newFakes(t, overloaded)), client.CodeOverloaded)
		requireDeclined(t, submit(newFakes(t, refuses(client.CodeExpiryTooFar, 0))), client.CodeExpiryTooFar)
		requireError(t, submit(newFakes(t, refuses(client.CodeOutcomeUnknown, 0))), client.CodeOutcomeUnknown, false)
		options.Timeout = time.Minute
		// The first gateway may yet have its copy ordered, whatever the second says.
		requireError(t, submit(newFakes(t, swallows, refuses(client.CodeMalformed, 0))), client.CodeMalformed, false)

		dead := newFakes(t, commits)
		dead[0].server.kill()
		requireError(t, submit(dead), client.CodeUnavailable, true)
	})
}

func TestPendingIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, swallows)
		c := dial(t, gateways, client.Options{MaxPending: 3})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := c.Submit(ctx, build(t, "chain-1"))
		require.ErrorIs(t, err, context.DeadlineExceeded)

		wait := sendAll(t, c, 3, "chain-1")
		requireError(t, c.Send(build(t, "chain-1"), client.Watch{}), client.CodeBufferFull, true)
		settle()
		require.EqualValues(t, 4, gateways[0].received.Load())
		require.NoError(t, c.Close())
		requireError(t, wait(), client.CodeClosed, false)
		requireError(t, c.Send(build(t, "chain-1"), client.Watch{}), client.CodeClosed, true)
	})
}

func TestAnOutageCostsOneAttemptForEachSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := refuses(client.CodeUnavailable, 30*time.Second)
		gateways := newFakes(t, out, out)
		c := dial(t, gateways, client.Options{AllGateways: true})
		const submissions = 10
		for range submissions {
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			requireDeclined(t, err, client.CodeUnavailable)
		}
		require.EqualValues(t, submissions, gateways[0].received.Load())
		require.EqualValues(t, 1, gateways[1].received.Load(), "only the first tries both")
	})
}

func TestAnOutageCostsALightClientNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := refuses(client.CodeUnavailable, 30*time.Second)
		gateways := newFakes(t, out, out)
		c := dial(t, gateways, client.Options{})
		const submissions = 10
		for range submissions {
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			requireDeclined(t, err, client.CodeUnavailable)
		}
		require.EqualValues(t, submissions+1, gateways[0].received.Load()+gateways[1].received.Load(), "only the first tries both")
	})
}

func TestACallEndsWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits, commits)
		c := dial(t, gateways, client.Options{Timeout: time.Second})
		for _, g := range gateways {
			g.frozen.Store(true)
		}
		began := time.Now()
		_, err := c.Lookup(t.Context(), client.ID{1}, "chain-1")
		require.LessOrEqual(t, time.Since(began), time.Second)
		require.Contains(t, []client.Code{client.CodeTimeout, client.CodeUnavailable}, client.CodeOf(err))
	})
}
