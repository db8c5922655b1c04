package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func split(attempts []*attempt) (accepted []*attempt, refused []*refusal.Error) {
	for _, a := range attempts {
		if no := a.last().Refusal; no != nil {
			refused = append(refused, no)
		} else {
			accepted = append(accepted, a)
		}
	}
	return accepted, refused
}

func TestLossyLinks(t *testing.T) {
	w := newWorld(t)
	w.Conditions.Loss, w.Conditions.Duplicate, w.Conditions.Reorder = 0.05, 0.05, 0.05
	attempts := w.stream(2*time.Second, 10*time.Millisecond, add(1))
	w.commits(3*time.Second, attempts...)
	w.requireTotal(1, 1, len(attempts))
	require.Positive(t, w.metric("resent_stores_total"))
}

func TestLongLinksCauseFewResends(t *testing.T) {
	w := newWorld(t)
	w.Conditions.Delay = 40 * time.Millisecond
	w.commits(5*time.Second, w.stream(4*time.Second, 50*time.Millisecond, add(1))...)
	before := w.metric("resent_stores_total") + w.metric("resent_certificates_total")
	attempts := w.stream(2*time.Second, 20*time.Millisecond, add(1))
	w.commits(2*time.Second, attempts...)
	require.Less(t, w.metric("resent_stores_total")+w.metric("resent_certificates_total")-before, 10.0)
	w.requireTotal(1, 1, 80+len(attempts))
}

func TestBlackoutEndsWithoutAStorm(t *testing.T) {
	t.Parallel()
	for name, layer := range map[string]func(*wire.Network) *wire.Committee{
		"storage": (*wire.Network).Storage, "sequencers": (*wire.Network).Sequencers,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.commits(time.Second, w.send(add(1)))
			w.isolate(layer(w.Network), true)
			accepted, refused := split(w.stream(10*time.Second, 20*time.Millisecond, add(1)))
			require.Less(t, len(accepted), 60)
			require.Equal(t, refusal.Unavailable, refused[0].Code)
			require.True(t, refused[0].Retryable())
			require.Less(t, w.metric("resent_stores_total")+w.metric("resent_certificates_total"), 150.0)

			w.isolate(layer(w.Network), false)
			w.commits(2*time.Second, accepted...)
			w.commits(time.Second, w.send(add(1)))
			w.requireTotal(0, 1, len(accepted)+2)
		})
	}
}

func TestLittlePilesUpWhileALayerIsDownAndItIsSavedAsSoonAsThatIsBack(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.commits(time.Second, w.send(add(1)))
	layers := slices.Concat(w.Network.Sequencers().Nodes, w.Network.Storage().Nodes)
	for _, down := range [][]wire.NodeID{layers, w.Network.Sequencers().Nodes, w.Network.Storage().Nodes} {
		for _, id := range down {
			w.Node(id).Kill()
		}
		accepted, refused := split(w.stream(5*time.Second, 10*time.Millisecond, add(1)))
		require.Less(t, len(accepted), 15)
		require.Equal(t, refusal.Unavailable, refused[0].Code)
		for _, id := range down {
			require.NoError(t, w.Node(id).Start())
		}
		w.commits(300*time.Millisecond, accepted...)
	}
}

func TestSlowStorageIsNotReadAsWell(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	reads, slow := 0, true
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.AskShards:
			if to.ID.Role == wire.RoleStorage {
				reads++
			}
		case *wire.Receipt:
			if slow && to.ID.Index == 0 {
				return nil
			}
		}
		return m
	}
	held := w.send(add(1))
	for end := w.Elapsed() + wire.PushLife + 200*time.Millisecond; w.Elapsed() < end; {
		w.commits(time.Second, w.submit(1, w.sign(time.Minute, add(1)))) // the chain goes on, and forgets old pushes
		w.Run(50 * time.Millisecond)
	}
	slow = false
	w.commits(2*time.Second, held)
	require.Zero(t, reads)
}

func TestHiccupRefusesNothing(t *testing.T) {
	w := newWorld(t)
	var attempts []*attempt
	for _, layer := range []*wire.Committee{w.Network.Sequencers(), w.Network.Storage(), w.Network.Executors(1)} {
		attempts = append(attempts, w.stream(300*time.Millisecond, 10*time.Millisecond, add(1), add(2))...)
		for _, id := range layer.Nodes {
			w.Node(id).Pause()
			w.After(200*time.Millisecond, w.Node(id).Resume)
		}
		attempts = append(attempts, w.stream(500*time.Millisecond, 10*time.Millisecond, add(1), add(2))...)
	}
	w.commits(time.Second, attempts...)
}

func shortBatchLife(g *wire.Genesis) { g.Params.BatchLife = 20 }

func TestStuckLaneIsBatchedAgain(t *testing.T) {
	w := newWorld(t, shortBatchLife)
	var lost *wire.Lane
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if c, ok := m.(*wire.Certificate); ok {
			if lost == nil {
				lost = &c.Header.Lane
			}
			if c.Header.Lane == *lost && c.Header.Sequence == 0 {
				return nil
			}
		}
		return m
	}
	attempts := w.stream(100*time.Millisecond, 20*time.Millisecond, add(1))
	w.commits(10*time.Second, attempts...)
	require.Equal(t, 1.0, w.metric("stuck_lanes_total"))
	w.requireTotal(0, 1, len(attempts))
}

func TestIdleLaneIsNotUsedOnceItMayBeForgotten(t *testing.T) {
	w := newWorld(t, shortBatchLife)
	for _, idle := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second, 0} {
		w.commits(100*time.Millisecond, w.send(add(1)))
		w.Run(idle)
	}
	require.Zero(t, w.metric("stuck_lanes_total"))
}

func TestLostResultsArePolled(t *testing.T) {
	w := newWorld(t)
	until := w.Elapsed() + 500*time.Millisecond
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Results); ok && w.Elapsed() < until {
			return nil
		}
		return m
	}
	w.commits(2*time.Second, w.send(add(1), add(2)))
	require.InDelta(t, 2*3, w.metric("polls_total"), 2, "about three polls of each leg")
}

// Excerpts count by their bytes, so neither their number nor the messages that they lie in may be without bound.
func TestALiarCannotHaveUncountedExcerptsKept(t *testing.T) {
	w := newWorld(t)
	liar, to := w.Node(w.Network.Executors(1).Nodes[1]), w.Network.Gateways().Nodes[0]
	list := make(wire.Outcomes, 1)
	lie := wire.Results{
		Attestation: wire.Attestation{Chain: 1, Slot: 1, Outcomes: list.Tree().Root(), Count: 1},
		Excerpt:     list.Excerpt(list.Tree(), []uint32{0}),
	}
	padded := lie
	padded.Provisional = make([]wire.Provisional, 1)
	liar.Send(&padded, to)
	w.Run(10 * time.Millisecond)
	require.EqualValues(t, 1, w.metric("dropped_results_total"))
	for range 1000 {
		liar.Send(&lie, to)
	}
	w.commits(time.Second, w.send(add(1)))
	require.Greater(t, w.metric("dropped_results_total"), 900.0)
}

func TestLiarsAreOutvoted(t *testing.T) {
	t.Parallel()
	garble := func(b []byte) []byte { return append(slices.Clone(b), '0') }
	for name, lie := range map[string]func(wire.Message) wire.Message{
		"signatures": func(m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Receipt:
				m.Signature[0]++
			case *wire.Results:
				m.Signature.Signature[0]++
			case *wire.Answers:
				for i := range m.Answers {
					m.Answers[i].Signature.Signature[0]++
				}
			}
			return m
		},
		"omissions": func(m wire.Message) wire.Message {
			if m, ok := m.(*wire.Results); ok && len(m.Indexes) > 1 {
				first := m.Open(&m.Attestation)[0]
				m.Excerpt = wire.Excerpt{
					Indexes: m.Indexes[:1], Outcomes: codec.Encode(&wire.Outcomes{first.Outcome}), Siblings: first.Proof,
				}
			}
			return m
		},
		"contents": func(m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Results:
				m.Outcomes = garble(m.Outcomes)
			case *wire.Answers:
				for i := range m.Answers {
					m.Answers[i].Reading.Result = garble(m.Answers[i].Reading.Result)
				}
			case *wire.Tip:
				m.View += 1000
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.Distance = func(from, _ *sim.Node) time.Duration { // the liars always speak first
				if from.ID.Index == 1 {
					return 0
				}
				return time.Millisecond
			}
			lies := 0
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if from.ID.Index != 1 || to.ID.Role != wire.RoleGateway {
					return m
				}
				own, err := wire.DecodeMessage(wire.AppendMessage(nil, m))
				require.NoError(t, err)
				lies++
				return lie(own)
			}
			attempts := w.stream(200*time.Millisecond, 10*time.Millisecond, add(1), add(2))
			w.commits(time.Second, attempts...)
			w.requireTotal(0, 1, len(attempts))
			reply, no := w.read(1, gateway.ReadRequest{}, 1)
			require.Nil(t, no)
			require.NoError(t, reply.Readings[0].Verify(w.Network))
			require.Positive(t, lies)
			require.Zero(t, w.metric("polls_total"))
		})
	}
}

func TestCutOffChainIsShedAloneAndComesBack(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	bundles, refused := split(w.stream(time.Second, 10*time.Millisecond, add(2), add(1)))
	require.Less(t, len(bundles), 45)
	require.Equal(t, refusal.ChainLagging, refused[0].Code)
	require.Equal(t, "chain-1", refused[0].Chain)
	require.True(t, refused[0].Retryable())
	w.commits(100*time.Millisecond, w.send(add(2)))
	for _, a := range bundles {
		require.Equal(t, wire.TimedOut, w.await(3*time.Second, a).Outcomes[0].Outcome.Reason.Cause)
	}
	status := w.status()
	require.True(t, status.Chains[0].Flagged)
	require.Equal(t, []float64{1, 0}, []float64{status.Chains[0].Shed, status.Chains[1].Shed})
	for _, n := range status.Nodes {
		require.Equal(t, n.Node.Chain != 1, n.Answering, w.Network.Name(n.Node))
	}

	w.isolate(w.Network.Executors(1), false)
	w.stream(2*time.Second, 10*time.Millisecond, add(2), add(1))
	w.commits(time.Second, w.stream(200*time.Millisecond, 10*time.Millisecond, add(2), add(1))...)
}

func TestQuotaIsRefusedBeforeItBlocksTheLane(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Chains[0].Quota = 100_000 })
	var flood, others []*attempt
	for range 300 {
		flood, others = append(flood, w.send(call{1, "add", 5000})), append(others, w.send(add(2)))
		w.Run(10 * time.Millisecond)
	}
	w.Run(2 * w.Network.Params.SlotInterval())
	accepted, refused := split(flood)
	w.commits(time.Second, slices.Concat(accepted, others)...)
	require.InDelta(t, 4*100_000/5200, len(accepted), 5, "three seconds of quota, and the burst")
	require.Equal(t, refusal.OverQuota, refused[0].Code)
	require.Equal(t, "chain-1", refused[0].Chain)
	for _, a := range others {
		require.Less(t, a.last().Timing.Saved, 60*time.Millisecond)
	}
}

// Neither gateway can see what the other has accepted, so together they overdraw the chain's quota.
func TestOverdrawnQuotaBlocksNoLane(t *testing.T) {
	t.Parallel()
	for _, quota := range []uint64{1, 10_000, 100_000} {
		t.Run(fmt.Sprint(quota), func(t *testing.T) {
			w := newWorld(t, func(g *wire.Genesis) { g.Chains[0].Quota = quota })
			var flood, others []*attempt
			for range 25 {
				for via := range 2 {
					send := func(c call) *attempt { return w.submit(via, w.sign(time.Minute, c)) }
					flood = append(flood, send(call{1, "add", 250_000}), send(add(1)))
					others = append(others, send(call{2, "add", 50_000}), send(add(2)))
				}
				w.Run(40 * time.Millisecond)
			}
			accepted, refused := split(flood)
			require.GreaterOrEqual(t, len(accepted), 2)
			require.Equal(t, refusal.OverQuota, refused[0].Code)
			w.commits(time.Second, slices.Concat(accepted, others)...)
			for _, a := range others {
				require.Less(t, a.last().Timing.Saved, 100*time.Millisecond)
			}
		})
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	run := func() uint64 {
		w := startWorld(t)
		w.Conditions.Loss = 0.1
		w.stream(500*time.Millisecond, 10*time.Millisecond, add(1), add(2))
		_, no := w.read(0, gateway.ReadRequest{}, 1, 2)
		require.Nil(t, no)
		w.status()
		return w.Trace()
	}
	require.Equal(t, run(), run())
}
