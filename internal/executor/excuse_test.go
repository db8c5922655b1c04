package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAQuorumChecksLargeSectionsForAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	all := w.load(time.Second, 10)
	w.requireSameRoots(1)
	var excused float64
	for index := range uint8(3) {
		n := w.executor(1, index)
		excused += w.metric(n, "excused_entries_total")
		require.Zero(t, w.metric(n, "excuses_missed_total"))
		require.EqualValues(t, len(all), w.metric(n, "outcomes_total"))
	}
	require.InDelta(t, 0.9*float64(len(all)), excused, 0.1*float64(len(all)),
		"one replica is spared nearly every check")
}

func TestOnePeersWordPassesNoForgery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 1)
	const rounds = 12
	liar := w.executor(1, 0)
	for range rounds {
		w.load(400*time.Millisecond, 10) // so that the replicas rely on each other again
		var batch []*wire.Submission
		var section []byte
		for i := range 10 {
			if batch = append(batch, w.pay(1)); i == 7 {
				batch[i].Legs[0].Signature[0]++
			}
			section = batch[i].AppendEntry(section, 0)
		}
		for range 2 {
			liar.Send(&wire.WellFormed{Root: dispersal.SectionRoot(w.Network.CodingFor(0), section)},
				w.Network.Executors(1).Nodes...)
		}
		w.submit(0, batch...)
		w.outcome(0, batch[9])
	}
	w.requireSameRoots(1)
	for index := range uint8(2) {
		n := w.executor(1, index+1)
		require.EqualValues(t, rounds, w.metric(n, "malformed_entries_total"))
		require.Positive(t, w.metric(n, "excuses_missed_total"), "it was never excused from a forgery")
	}
}

func TestALatePeerIsWaitedForOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Hour} {
		w := newWorld(t, 3, 1)
		w.load(400*time.Millisecond, 10)
		late, other := w.executor(1, 0), w.executor(1, 1)
		w.Distance = func(from, _ *sim.Node) time.Duration {
			if from == late {
				return delay
			}
			return 0
		}
		for _, s := range w.load(time.Second, 10) {
			w.outcome(0, s)
		}
		require.EqualValues(t, 1, w.metric(other, "excuses_missed_total"))
		if delay < time.Second {
			before := w.metric(other, "excused_entries_total")
			w.Distance = nil
			w.load(time.Second, 10)
			require.Greater(t, w.metric(other, "excused_entries_total"), before)
		}
	}
}
