package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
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
	t.Parallel()
	c := dial(t, newFakes(t, commits), patient)
	stages := make(chan string, 8)
	require.NoError(t, c.Send(build(t, "chain-3", "chain-1"), client.Watch{
		Saved:       func(client.Place) { stages <- "saved" },
		Provisional: func(p client.Provisional) { stages <- p.Chain },
		Final:       func(*client.Outcome, error) { stages <- "final" },
	}))
	for _, want := range []string{"saved", "chain-3", "chain-1", "final"} {
		require.Equal(t, want, <-stages)
	}
}

func TestUsualGatewaysShareZipfTraffic(t *testing.T) {
	t.Parallel()
	c := dial(t, newFakes(t, commits, commits), patient)
	var load [2]float64
	for rank, chain := range network.Genesis.Chains {
		load[c.UsualGateway(build(t, chain.Name))] += 1 / float64(rank+1)
	}
	require.InEpsilon(t, load[0], load[1], 0.1)
}

func TestDistancesAreKnownBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	c := dial(t, newFakes(t, commits, commits), patient)
	require.Eventually(t, c.KnowsDistances, 30*time.Second, 10*time.Millisecond)
}

func TestVia(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, commits, commits)
	c := dial(t, gateways, patient)
	mustCommit(t, c, build(t, "chain-1"), client.Via(1))
	require.Positive(t, gateways[1].received.Load())
	_, err := c.Submit(t.Context(), build(t, "chain-1"), client.Via(2))
	requireError(t, err, client.CodeMalformed, true)
}

func TestLeavesADeadGateway(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, swallows, commits)
	c := dial(t, gateways, client.Options{})
	// On a busy machine the first ones may all go to the other gateway, if that is heard from first.
	var waits []func() error
	for began := time.Now(); gateways[0].received.Load() == 0; time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(began), 30*time.Second, "the usual gateway is never used")
		waits = append(waits, sendAll(t, c, 20, "chain-1"))
	}
	gateways[0].kill()
	for _, wait := range waits {
		require.NoError(t, wait())
	}
}

func TestLeavesAFrozenGatewayAndReturns(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, commits, commits)
	s := build(t, "chain-1")
	gateways[0].lookup, gateways[1].lookup = commitOf(bodyOf(t, s))[0], commitOf(bodyOf(t, s))[0]
	c := dial(t, gateways, client.Options{Timeout: 10 * time.Second})
	returns := func() {
		gateways[0].frozen.Store(false)
		before := gateways[0].received.Load()
		for gateways[0].received.Load() < before+30 {
			mustCommit(t, c, build(t, "chain-1"))
		}
		gateways[0].frozen.Store(true)
	}
	returns()
	require.NoError(t, sendAll(t, c, 20, "chain-1")())
	returns()
	_, err := c.Lookup(t.Context(), s.ID(), "chain-1")
	require.NoError(t, err)
}

func TestLeavesAGatewayThatSwallows(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, swallows, commits)
	c := dial(t, gateways, client.Options{})
	eventually(t, func() bool { return c.Hears(0) })
	require.NoError(t, sendAll(t, c, 600, "chain-1")())
	require.Positive(t, gateways[0].received.Load())
}

func TestOutlastsAFalseSaved(t *testing.T) {
	t.Parallel()
	onlySaves := func(m *pb.StreamResponse, tag uint64, _ *wire.Submission) {
		m.Saved = append(m.Saved, &pb.StreamResponse_Saved{Tag: tag, Slot: 1})
	}
	outcome := mustCommit(t, dial(t, newFakes(t, onlySaves, commits), client.Options{}), build(t, "chain-1"))
	require.Equal(t, place, outcome.Place)
}

func TestNoStormWhenAllAreSlow(t *testing.T) {
	t.Parallel()
	const each, timeout = 1000, 2 * time.Second
	gateways := newFakes(t, swallows, swallows)
	c := dial(t, gateways, client.Options{Timeout: timeout})
	began := time.Now()
	first, second := sendAll(t, c, each, "chain-1"), sendAll(t, c, each, "chain-2")
	requireError(t, first(), client.CodeTimeout, false)
	requireError(t, second(), client.CodeTimeout, false)
	budget := 256 + int64(time.Since(began)/(10*time.Millisecond))
	require.LessOrEqual(t, gateways[0].received.Load()+gateways[1].received.Load(), 2*each+budget)
}

func TestHonoursRetryAfter(t *testing.T) {
	t.Parallel()
	const retryAfter = 100 * time.Millisecond
	var attempts atomic.Int64
	c := dial(t, newFakes(t, func(m *pb.StreamResponse, tag uint64, s *wire.Submission) {
		if attempts.Add(1) <= 2 {
			refuses(client.CodeChainLagging, retryAfter)(m, tag, s)
		} else {
			commits(m, tag, s)
		}
	}), client.Options{Slack: patient.Slack, RetryFor: time.Minute})
	began := time.Now()
	mustCommit(t, c, build(t, "chain-1"))
	require.GreaterOrEqual(t, time.Since(began), 2*retryAfter)
}

func TestPassesOverAnUnavailableGateway(t *testing.T) {
	t.Parallel()
	c := dial(t, newFakes(t, refuses(client.CodeUnavailable, time.Hour), commits), patient)
	mustCommit(t, c, build(t, "chain-1"))
}

func TestAsksAnotherGatewayBeforeBelievingAnUnprovenFate(t *testing.T) {
	t.Parallel()
	submit := func(first, second behaviour) error {
		c := dial(t, newFakes(t, first, second), patient)
		eventually(t, func() bool { return c.Hears(0) && c.Hears(1) })
		_, err := c.Submit(t.Context(), build(t, "chain-1"), client.Via(0))
		return err
	}
	unknown := refuses(client.CodeOutcomeUnknown, 0)
	require.NoError(t, submit(unknown, commits))
	requireError(t, submit(unknown, unknown), client.CodeOutcomeUnknown, false)
}

func TestRefusedOrUnknown(t *testing.T) {
	t.Parallel()
	overloaded := refuses(client.CodeOverloaded, 10*time.Millisecond)
	options := client.Options{RetryFor: 100 * time.Millisecond, Timeout: 2 * time.Second, Slack: patient.Slack}
	submit := func(gateways []*fakeGateway) error {
		c := dial(t, gateways, options)
		if len(gateways) > 1 { // so that the first gets the first attempt
			eventually(t, func() bool { return c.Hears(0) })
		}
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		return err
	}
	requireDeclined(t, submit(newFakes(t, overloaded)), client.CodeOverloaded)
	requireDeclined(t, submit(newFakes(t, refuses(client.CodeExpiryTooFar, 0))), client.CodeExpiryTooFar)
	requireError(t, submit(newFakes(t, refuses(client.CodeOutcomeUnknown, 0))), client.CodeOutcomeUnknown, false)
	options.Slack, options.Timeout = 0, time.Minute
	// The first gateway may yet have its copy ordered, whatever the second says.
	requireError(t, submit(newFakes(t, swallows, refuses(client.CodeMalformed, 0))), client.CodeMalformed, false)

	dead := newFakes(t, commits)
	dead[0].kill()
	requireError(t, submit(dead), client.CodeUnavailable, true)
}

func TestPendingIsBounded(t *testing.T) {
	t.Parallel()
	gateways := newFakes(t, swallows)
	c := dial(t, gateways, client.Options{MaxPending: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := c.Submit(ctx, build(t, "chain-1"))
	require.ErrorIs(t, err, context.DeadlineExceeded)

	wait := sendAll(t, c, 3, "chain-1")
	requireError(t, c.Send(build(t, "chain-1"), client.Watch{}), client.CodeBufferFull, true)
	eventually(t, func() bool { return gateways[0].received.Load() >= 4 })
	require.NoError(t, c.Close())
	requireError(t, wait(), client.CodeClosed, false)
	requireError(t, c.Send(build(t, "chain-1"), client.Watch{}), client.CodeClosed, true)
}

func TestRetriesOfShedLoadAreBounded(t *testing.T) { requireHeldBack(t, client.CodeChainLagging, 2048) }

func TestRetriesInAnOutageAreBounded(t *testing.T) { requireHeldBack(t, client.CodeUnavailable, 8192) }

// requireHeldBack sends until a refusal comes back. On a slow machine some requests become overdue first, and those
// are pursued outside the bound.
func requireHeldBack(t *testing.T, code client.Code, heldBack int64) {
	t.Parallel()
	gateways := newFakes(t, refuses(code, 30*time.Second))
	c := dial(t, gateways, client.Options{RetryFor: time.Hour})
	s, ends := build(t, "chain-1"), make(chan error, 2*heldBack)
	var sent int64
	for len(ends) == 0 {
		require.Less(t, sent, 2*heldBack)
		for range 256 {
			require.NoError(t, c.Send(s, client.Watch{Final: func(_ *client.Outcome, err error) { ends <- err }}))
			sent++
		}
		require.Eventually(t, func() bool { return gateways[0].received.Load() >= sent }, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool {
		resent := gateways[0].received.Load() - sent
		return resent >= 0 && sent-int64(len(ends)) <= heldBack+resent
	}, time.Minute, time.Millisecond, "all others are refused")
	requireDeclined(t, <-ends, code)
	require.NoError(t, c.Close())
	var waited int64
	for range sent - 1 {
		if client.CodeOf(<-ends) == client.CodeClosed {
			waited++
		}
	}
	require.GreaterOrEqual(t, waited, heldBack)
}

func TestAnOutageCostsOneAttemptForEachSubmission(t *testing.T) {
	t.Parallel()
	out := refuses(client.CodeUnavailable, 30*time.Second)
	gateways := newFakes(t, out, out)
	c := dial(t, gateways, patient)
	const submissions = 10
	for range submissions {
		_, err := c.Submit(t.Context(), build(t, "chain-1"), client.Via(0)) // slow pings could move its usual gateway
		requireDeclined(t, err, client.CodeUnavailable)
	}
	require.EqualValues(t, submissions, gateways[0].received.Load())
	require.EqualValues(t, 1, gateways[1].received.Load(), "only the first tries both")
}
