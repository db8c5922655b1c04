package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// restingWorld returns chain 1's primaries and its standby, which has gone to rest.
func restingWorld(t *testing.T, seed uint64, chains int) (w *world, first, second, standby *sim.Node) {
	w = newWorld(t, seed, chains)
	require.True(t, w.Network.Executors(1).Standby(1))
	w.load(500*time.Millisecond, 10)
	standby = w.executor(1, 1)
	require.EqualValues(t, 1, w.metric(standby, "resting"))
	return w, w.executor(1, 0), w.executor(1, 2), standby
}

// await does a gateway's part: it calls the standbys once an outcome has had too few signatures for 20 ms. It returns
// how long the outcome took.
func (w *world) await(s *wire.Submission) time.Duration {
	began, key := w.Now(), outcomeKey{0, 1, s.Header.ID()}
	w.submit(0, s)
	require.True(w.t, w.RunUntil(time.Second, func() bool { return w.outcomes[key] != nil }))
	if !w.RunUntil(20*time.Millisecond, func() bool { return len(w.outcomes[key].by) >= 2 }) {
		w.gateway(0).Send(&wire.TakeOver{}, w.Network.Executors(1).Nodes...)
	}
	w.outcome(0, s)
	return w.Now().Sub(began)
}

func TestAStandbyRunsEveryCallButChecksAndSendsNothing(t *testing.T) {
	t.Parallel()
	w, primary, _, standby := restingWorld(t, 1, 2)
	w.Run(time.Second)
	outcomes, vouched := w.metric(standby, "outcomes_total"), w.metric(standby, "vouched_entries_total")
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.Results, *wire.ReportShare:
			require.NotEqual(t, standby, from)
		}
		return m
	}
	for _, s := range w.load(time.Second, 10) {
		w.outcome(0, s)
	}
	w.requireSameRoots(1)
	require.Equal(t, w.metric(primary, "outcomes_total"), w.metric(standby, "outcomes_total"))
	require.Equal(t, w.metric(standby, "outcomes_total")-outcomes, w.metric(standby, "vouched_entries_total")-vouched)
	require.Zero(t, w.metric(standby, "takeovers_total")+w.metric(standby, "sections_fetched_total"))
	require.Zero(t, w.metric(primary, "vouched_entries_total"))
}

func TestOnePeersWordPassesNoForgery(t *testing.T) {
	t.Parallel()
	w, liar, honest, standby := restingWorld(t, 2, 1)
	const rounds = 4
	for range rounds {
		w.load(2*time.Second, 10)
		require.EqualValues(t, 1, w.metric(standby, "resting"))
		var batch []*wire.Submission
		var section []byte
		for i := range 10 {
			if batch = append(batch, w.pay(1)); i == 7 {
				batch[i].Legs[0].Signature[0]++
			}
			section = batch[i].AppendEntry(section, 0)
		}
		word := dispersal.Digests(w.Network.CodingFor(0), section)
		liar.Send(&wire.WellFormed{Sections: []wire.SectionDigests{word, word}}, standby.ID, honest.ID)
		w.submit(0, batch...)
		w.outcome(0, batch[9])
	}
	w.requireSameRoots(1)
	require.EqualValues(t, rounds, w.metric(honest, "malformed_entries_total"))
	require.EqualValues(t, rounds, w.metric(standby, "malformed_entries_total"))
}

// A gateway pushes the standby other bytes under the ordered root, and a primary may vouch for them.
func TestAStandbyRunsOnlyTheBytesThatAQuorumVouchedFor(t *testing.T) {
	t.Parallel()
	for _, primaryLies := range []bool{false, true} {
		w, liar, _, standby := restingWorld(t, 2, 1)
		forged := map[sig.Hash]sig.Hash{}
		w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Push:
				if to == standby {
					other := *m
					other.Section = slices.Clone(m.Section)
					other.Section[len(other.Section)/2]++
					forged[m.Root] = dispersal.DataDigest(w.Network.CodingFor(0), other.Section)
					return &other
				}
			case *wire.WellFormed:
				if from == liar && primaryLies {
					word := new(wire.WellFormed)
					for _, s := range m.Sections {
						word.Sections = append(word.Sections, wire.SectionDigests{Root: s.Root, Data: forged[s.Root]})
					}
					return word
				}
			}
			return m
		}
		w.load(time.Second, 10)
		w.requireSameRoots(1)
		require.EqualValues(t, len(forged), w.metric(standby, "sections_fetched_total"))
	}
}

func TestAFailedPrimaryIsWaitedForOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{200 * time.Millisecond, time.Hour} {
		w, late, _, standby := restingWorld(t, 3, 1)
		w.Distance = func(from, to *sim.Node) time.Duration {
			if from == late && to.ID.Role != wire.RoleSequencer {
				return delay
			}
			return 0
		}
		require.Less(t, w.await(w.pay(1)), 60*time.Millisecond)
		for range 200 {
			require.Less(t, w.await(w.pay(1)), 30*time.Millisecond)
		}
		require.EqualValues(t, 1, w.metric(standby, "takeovers_total"))
		if delay < time.Second {
			w.Distance = nil
			w.load(time.Second, 10)
			require.EqualValues(t, 1, w.metric(standby, "resting"))
		}
	}
}

func TestAPrimaryThatOnlyVouchesIsTrustedLessAndLess(t *testing.T) {
	t.Parallel()
	w, mute, _, standby := restingWorld(t, 4, 1)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, results := m.(*wire.Results); results && from == mute {
			return nil
		}
		return m
	}
	for began := w.Now(); w.Now().Sub(began) < 15*time.Second; {
		require.Less(t, w.await(w.pay(1)), 60*time.Millisecond)
	}
	require.LessOrEqual(t, w.metric(standby, "takeovers_total"), 8.0, "each rest is twice as far off")
}

func TestAPrimaryCallsTheStandbyForAMissingReport(t *testing.T) {
	t.Parallel()
	w, dead, _, _ := restingWorld(t, 5, 2)
	dead.Kill()
	bundle, began := w.sign("pay", payment{0, 1, 0}, 1, 2), w.Now()
	w.submit(0, bundle)
	require.Equal(t, wire.Committed, w.outcome(0, bundle).Reason.Cause)
	require.Less(t, w.Now().Sub(began), 90*time.Millisecond, "30 ms are usual")
}

// Shares count together only on one basis. Otherwise the chain's bundles would wait for the primary's resend.
func TestAStandbyMatchesTheShareThatWaitsForIt(t *testing.T) {
	t.Parallel()
	w, mute, primary, standby := restingWorld(t, 5, 2)
	first := map[*sim.Node]*wire.ReportShare{}
	bundle, called := w.sign("pay", payment{0, 1, 0}, 1, 2), false
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.TakeOver:
			if !called {
				return nil
			}
		case *wire.ReportShare:
			if first[from] == nil {
				first[from] = m
			}
			if from == mute {
				return nil
			}
		}
		return m
	}
	w.submit(0, bundle)
	w.load(200*time.Millisecond, 1) // in which the standby runs that slot at rest
	require.Nil(t, first[standby])
	called = true
	w.gateway(0).Send(&wire.TakeOver{}, w.Network.Executors(1).Nodes...)
	w.Run(5 * time.Millisecond)
	require.False(t, first[primary].Basis.Final())
	require.Equal(t, first[primary].Report.Slot, first[standby].Report.Slot)
	require.Equal(t, first[primary].Basis, first[standby].Basis)
}

func TestNoStandbyRestsAcrossRegions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	standby := w.executor(1, 1)
	w.Apart = func(a, b wire.NodeID) time.Duration {
		if a.Role == b.Role && (a == standby.ID || b == standby.ID) {
			return 10 * time.Millisecond
		}
		return 0
	}
	w.load(2*time.Second, 10)
	require.Zero(t, w.metric(standby, "resting")+w.metric(standby, "takeovers_total"))
}

func TestProvisionalResultsComeOnlyOnRequest(t *testing.T) {
	t.Parallel()
	for _, asked := range []bool{false, true} {
		w := newWorld(t, 7, 2)
		w.provisional = asked
		bundle := w.pay(1, 2)
		w.submit(0, bundle)
		w.outcome(0, bundle)
		require.Equal(t, asked, slices.ContainsFunc(w.heard, func(h heard) bool {
			results, ok := h.m.(*wire.Results)
			return ok && len(results.Provisional) > 0
		}))
	}
}

func TestAStandbyAtRestLeavesADeadSequencer(t *testing.T) {
	t.Parallel()
	w, primary, _, standby := restingWorld(t, 8, 1)
	for _, s := range w.log.follows {
		if s.executor == standby.ID {
			w.Node(s.sequencer).Kill()
		}
	}
	w.load(600*time.Millisecond, 10)
	require.InDelta(t, w.metric(primary, "outcomes_total"), w.metric(standby, "outcomes_total"), 100)
}

// A third replica at work would not make the answers come sooner, and would take CPU time from a machine that lacks it.
func TestAStandbyRestsWhileBothPrimariesLagAlike(t *testing.T) {
	t.Parallel()
	w, first, second, standby := restingWorld(t, 9, 1)
	var lag time.Duration
	w.Distance = func(from, to *sim.Node) time.Duration {
		if (from == first || from == second) && to == standby {
			return lag
		}
		return 0
	}
	for ; lag < 600*time.Millisecond; lag += 20 * time.Millisecond {
		w.load(100*time.Millisecond, 10)
	}
	require.Zero(t, w.metric(standby, "takeovers_total"))
	w.gateway(0).Send(&wire.TakeOver{}, standby.ID)
	w.load(3*time.Second, 10)
	require.EqualValues(t, 1, w.metric(standby, "takeovers_total"))
	require.EqualValues(t, 1, w.metric(standby, "resting"))
}

// muteShares keeps a primary vouching and answering, so that only its peer can notice that reports lack a quorum.
func muteShares(primary *sim.Node, from *sim.Node, m wire.Message) wire.Message {
	if _, share := m.(*wire.ReportShare); share && from == primary {
		return nil
	}
	return m
}

func TestAPrimaryRepeatsItsCallForTheStandby(t *testing.T) {
	t.Parallel()
	w, mute, _, _ := restingWorld(t, 10, 2)
	began := w.Now()
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, call := m.(*wire.TakeOver); call && w.Now().Sub(began) < 200*time.Millisecond {
			return nil
		}
		return muteShares(mute, from, m)
	}
	bundle := w.sign("pay", payment{0, 1, 0}, 1, 2)
	w.submit(0, bundle)
	w.load(400*time.Millisecond, 2)
	require.Equal(t, wire.Committed, w.outcome(0, bundle).Reason.Cause)
	require.Less(t, w.Now().Sub(began), 500*time.Millisecond)
}

func TestTheStandbyIsCalledWithinAShortReportAge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11, 2, func(g *wire.Genesis) {
		g.Params.ReportAge, g.Params.Deadline, g.Params.Patience, g.Params.Heartbeat = 12, 20, 4, 4
	})
	w.load(500*time.Millisecond, 2)
	// A stall teaches the primaries that reports can take long.
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message { return muteShares(from, from, m) }
	w.load(700*time.Millisecond, 2)
	w.Filter = nil
	w.load(time.Second, 2)
	require.EqualValues(t, 1, w.metric(w.executor(1, 1), "resting"))
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message { return muteShares(w.executor(1, 0), from, m) }
	bundle := w.sign("pay", payment{0, 1, 0}, 1, 2)
	w.submit(0, bundle)
	w.load(400*time.Millisecond, 2)
	require.Equal(t, wire.Committed, w.outcome(0, bundle).Reason.Cause)
}

func TestAStandbyKeepsServingWhileAPrimaryIsUneven(t *testing.T) {
	t.Parallel()
	for name, halfSecond := range map[string]func(*world, *sim.Node){
		"pauses": func(w *world, primary *sim.Node) {
			primary.Pause()
			w.load(100*time.Millisecond, 10)
			primary.Resume()
			w.load(400*time.Millisecond, 10)
		},
		"a slow disk": func(w *world, primary *sim.Node) {
			w.slowNotes = primary.ID
			w.load(500*time.Millisecond, 10)
			w.slowNotes = wire.NodeID{}
		},
		"a slow source": func(w *world, primary *sim.Node) {
			w.Distance = func(from, to *sim.Node) time.Duration {
				if from.ID.Role == wire.RoleSequencer && to == primary {
					return 80 * time.Millisecond
				}
				return 0
			}
			w.load(500*time.Millisecond, 10)
			w.Distance = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, primary, _, standby := restingWorld(t, 11, 1)
			halfSecond(w, primary)
			for range 10 {
				halfSecond(w, primary)
				require.Zero(t, w.metric(standby, "resting"))
			}
			require.EqualValues(t, 1, w.metric(standby, "takeovers_total"), "though no gateway has called")
			w.load(5*time.Second, 10)
			require.EqualValues(t, 1, w.metric(standby, "resting"))
		})
	}
}

func TestAStandbyRestsThroughPausesThatBothPrimariesShare(t *testing.T) {
	t.Parallel()
	w, first, second, standby := restingWorld(t, 12, 1)
	for i := range 10 {
		first.Pause()
		second.Pause()
		w.load(100*time.Millisecond, 10)
		first.Resume()
		second.Resume()
		w.load(time.Duration(400+20*i)*time.Millisecond, 10)
	}
	require.Zero(t, w.metric(standby, "takeovers_total"))
}

// notingEnv delays the direct writes of the world's slowNotes.
type notingEnv struct {
	node.Env
	slow func() bool
}

func (e notingEnv) WriteDirect(file vfs.File, data []byte, offset int64, done func(error)) {
	if e.slow() {
		e.After(300*time.Millisecond, func() { e.Env.WriteDirect(file, data, offset, done) })
	} else {
		e.Env.WriteDirect(file, data, offset, done)
	}
}

// A standby that is called only since the chain is busy must not add a third check of each signature to the machine's load.
func TestAServingStandbyTakesTheWordThatComesWhileItsCallsRun(t *testing.T) {
	t.Parallel()
	w, _, _, standby := restingWorld(t, 9, 1)
	standby.WorkTime = 30 * time.Millisecond
	w.Distance = func(from, to *sim.Node) time.Duration { // so that the word comes after its slot
		if from.ID.Role == wire.RoleExecutor && to == standby {
			return 25 * time.Millisecond
		}
		return 0
	}
	outcomes, vouched := w.metric(standby, "outcomes_total"), w.metric(standby, "vouched_entries_total")
	for range 200 {
		batch := make([]*wire.Submission, 64) // for which a primary vouches at once
		for i := range batch {
			batch[i] = w.pay(1)
		}
		w.submit(0, batch...)
		w.gateway(0).Send(&wire.TakeOver{}, standby.ID)
		w.Run(5 * time.Millisecond)
	}
	outcomes, vouched = w.metric(standby, "outcomes_total")-outcomes, w.metric(standby, "vouched_entries_total")-vouched
	require.Greater(t, vouched, outcomes/3, "it was none")
	w.requireSameRoots(1)
}
