package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestABatchNeverFillsUpInTheMiddleOfABundle(t *testing.T) {
	w := newWorld(t)
	var attempts []*attempt
	for i := range 300 {
		attempts = append(attempts, w.send(call{1, "add", 3000 + 7*i}, call{2, "add", 5000}))
	}
	w.commits(2*time.Second, attempts...)
	places := map[wire.Place]bool{}
	for _, a := range attempts {
		outcomes := a.last().Outcomes
		require.Equal(t, outcomes[0].Outcome.Place, outcomes[1].Outcome.Place)
		places[outcomes[0].Outcome.Place] = true
	}
	require.Greater(t, len(places), 2, "sent at one moment, they were cut by size alone")
}

func TestOldVerdictsChangeNothingForAResentBundle(t *testing.T) {
	w := newWorld(t)
	var echoes []func()
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.ReportShare, *wire.RelayedShares, *wire.ProvenSlice:
			again, err := wire.DecodeMessage(wire.AppendMessage(nil, m))
			require.NoError(t, err)
			echoes = append(echoes, func() { to.Do(func() { to.Core.Receive(from.ID, again) }) })
		}
		return m
	}
	bundles := []*wire.Submission{w.sign(time.Minute, add(1), add(2)), w.sign(time.Minute, add(1), call{2, "fail", 0})}
	var first []gateway.Update
	for _, s := range bundles {
		first = append(first, w.await(time.Second, w.submit(0, s)))
	}
	w.Filter = nil
	for i, s := range bundles {
		again := w.submit(1, s)
		for range 10 {
			for _, echo := range echoes {
				echo()
			}
			w.Run(5 * time.Millisecond)
		}
		require.Equal(t, first[i].Outcomes[0].Outcome, w.await(time.Second, again).Outcomes[0].Outcome)
	}
	w.requireTotal(0, 1, 1)
	w.requireTotal(0, 2, 1)
}

func TestNothingExpiredRunsAfterAnOutage(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	w.isolate(w.Network.Sequencers(), true)
	brief, lasting := w.submit(0, w.sign(2*time.Second, add(1), add(2))), w.send(add(1))
	w.Run(5 * time.Second)
	w.isolate(w.Network.Sequencers(), false)
	w.commits(3*time.Second, lasting)
	require.Equal(t, gateway.Expired, w.await(3*time.Second, brief).Stage)
	require.NotContains(t, brief.stages(), gateway.Saved, "its entry came too late to be its place")
	w.requireTotal(0, 1, 2)
	w.requireTotal(0, 2, 0)
}

func TestReportsAreResentWithinAShortReportAge(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) {
		g.Params.Deadline, g.Params.ReportAge, g.Params.Patience, g.Params.Heartbeat = 21, 9, 8, 2
		g.Params.SlotMicros = 10_000
	})
	// Shares miss each leader that they are relayed to, so only resends get reports in. At first those are lost too.
	mended := w.Elapsed() + time.Second
	w.Conditions.Delay = 5 * time.Millisecond
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		_, relayed := m.(*wire.RelayedShares)
		if _, share := m.(*wire.ReportShare); relayed || (share && w.Elapsed() < mended) {
			return nil
		}
		return m
	}
	w.stream(3*time.Second, 100*time.Millisecond, add(1), add(2))
	w.commits(time.Second, w.stream(time.Second, 100*time.Millisecond, add(1), add(2))...)
}

func TestReportsSkipTheRelayWhenTheirAgeLeavesNoTimeForIt(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) {
		g.Params.Deadline, g.Params.ReportAge, g.Params.Patience, g.Params.Heartbeat = 13, 8, 3, 2
		g.Params.SlotMicros = 30_000
	})
	w.Conditions.Delay = 40 * time.Millisecond
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, push := m.(*wire.Push); push {
			return nil
		}
		return m
	}
	w.stream(10*time.Second, time.Second, add(1), add(2))
	w.commits(2*time.Second, w.stream(5*time.Second, time.Second, add(1), add(2))...)
}

func TestALiveChainAnswersForAnExpiredBundleWhileAnotherIsShed(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Second, add(1), add(2))
	w.isolate(w.Network.Executors(1), true)
	w.send(add(1))
	w.Run(3 * time.Second)
	require.Equal(t, refusal.ChainLagging, w.await(time.Second, w.send(add(1), add(2))).Refusal.Code)
	require.Equal(t, gateway.Expired, w.await(time.Second, w.submit(0, s)).Stage)
}
