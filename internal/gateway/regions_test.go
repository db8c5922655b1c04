package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const hop = 40 * time.Millisecond

// region deals the sequencers out as 2, 2, 2 and 1. Gateway 0 is in region 0.
func region(id wire.NodeID) int {
	if id.Role == wire.RoleSequencer {
		return int(id.Index / 2)
	}
	return (int(id.Index) + int(id.Chain)) % 4
}

func apart(region func(wire.NodeID) int) func(a, b wire.NodeID) time.Duration {
	return func(a, b wire.NodeID) time.Duration {
		if region(a) == region(b) {
			return 0
		}
		return hop
	}
}

// newRegions returns a network in four regions that has been idle for a while.
func newRegions(t *testing.T, edits ...func(*wire.Genesis)) *world {
	t.Helper()
	w := newWorld(t, append([]func(*wire.Genesis){func(g *wire.Genesis) {
		grow(&g.Sequencers, wire.RoleSequencer, 7)
		grow(&g.Storage, wire.RoleStorage, 12)
		g.Params.SlotMicros = wire.DefaultParams().SlotMicros
	}}, edits...)...)
	w.Apart = apart(region)
	w.sender = sim.Key(wire.NodeID{})
	w.Run(10 * time.Second)
	return w
}

// bundles sends one through gateway 0 every 13 ms for a while. A decider of 0 stands for none.
func (w *world) bundles(d time.Duration, decider wire.ChainID) []*attempt {
	return w.bundlesAt(0, d, decider)
}

func (w *world) bundlesAt(gateway int, d time.Duration, decider wire.ChainID) (attempts []*attempt) {
	const every = 13 * time.Millisecond
	for range d / every {
		attempts = append(attempts, w.submit(gateway, w.decidedBy(decider, add(1), add(2))))
		w.Run(every)
	}
	return attempts
}

func (w *world) decidedBy(decider wire.ChainID, calls ...call) *wire.Submission {
	s := w.sign(time.Minute, calls...)
	s.Header.Decider = decider
	for i := range s.Legs {
		s.Legs[i].Signature = w.sender.Sign(s.Header.ID())
	}
	return s
}

// slowest is the longest time that any of them takes to commit.
func (w *world) slowest(attempts []*attempt) time.Duration {
	w.t.Helper()
	w.commits(3*time.Second, attempts...)
	var waits []time.Duration
	for _, a := range attempts {
		waits = append(waits, a.last().Timing.Final)
	}
	slices.Sort(waits)
	w.t.Log(waits[0], waits[len(waits)/2], waits[len(waits)-1])
	return waits[len(waits)-1]
}

// A bundle takes 2 hops to be certified at the leader, 2 for each round of reports, and 3 to be final. Each of its
// waits for a proposal is an interval, or a hop while the lead moves. That holds from the first.
func TestHopsOfABundleAcrossRegions(t *testing.T) {
	t.Parallel()
	for decider, hops := range []time.Duration{7, 9} {
		t.Run(fmt.Sprint(int(hops), " hops"), func(t *testing.T) {
			w := newRegions(t)
			first, later := w.bundles(time.Second, wire.ChainID(decider)), w.bundles(time.Second, wire.ChainID(decider))
			require.Less(t, max(w.slowest(first), w.slowest(later)), (hops+3)*hop)
		})
	}
}

// Region 0 has the leader and another sequencer, and region 3 has one.
func TestARegionIsLostAndReturnsAtTheCostOfAFewHops(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{0, 2, 3} {
		t.Run(fmt.Sprint("region ", lost), func(t *testing.T) {
			w := newRegions(t)
			isolate := func(isolated bool) {
				for _, n := range w.Nodes() {
					n.Isolated = isolated && region(n.ID) == lost
				}
			}
			attempts := w.bundlesAt(1, time.Second, 1)
			isolate(true)
			attempts = append(attempts, w.bundlesAt(1, 3*time.Second, 1)...)
			isolate(false)
			attempts = append(attempts, w.bundlesAt(1, time.Second, 1)...)
			require.Positive(t, w.Harm.Lost)
			require.Less(t, w.slowest(attempts), 20*hop)
			w.awaitReady()
		})
	}
}

// Three storage nodes spoil their signatures or their MACs, and the gateway's own certificates are lost.
func TestForgedReceiptsDoNotCostTheHopThatRelayingSaves(t *testing.T) {
	w := newRegions(t)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Receipt); ok && from.ID.Index == 1 {
			clear(r.MACs)
		} else if ok && from.ID.Index%4 == 0 && from.ID.Index > 0 {
			r.Signature[0]++
		} else if _, ok := m.(*wire.Certificate); ok {
			return nil
		}
		return m
	}
	require.Less(t, w.slowest(w.bundles(time.Second, 0)), 10*hop)
}

func TestAGatewayThatReturnsTakesNothingUntilItHasCaughtUp(t *testing.T) {
	w := newRegions(t)
	returning := w.Node(w.Network.Gateways().Nodes[1])
	returning.Isolated = true
	w.bundles(3*time.Second, 0)
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to == returning && w.Now().Sub(p.Header.Time.Std()) < 2*time.Second {
			return nil
		}
		return m
	}
	returning.Isolated = false
	w.bundles(time.Second, 0)
	require.Equal(t, refusal.Unavailable, w.await(0, w.submit(1, w.sign(time.Minute, add(1)))).Refusal.Code)

	w.Filter = nil
	w.Run(2 * time.Second)
	w.commits(10*hop, w.submit(1, w.sign(time.Minute, add(1))))
}

func TestDistanceIsNotTakenForAChainsLag(t *testing.T) {
	w := newRegions(t)
	var attempts []*attempt
	for _, late := range []bool{false, true, false, false, false, false} {
		w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
			if share, ok := m.(*wire.ReportShare); ok && late {
				w.After(5*hop, func() { to.Deliver(from.ID, share) })
				return nil
			}
			return m
		}
		attempts = append(attempts, w.stream(300*time.Millisecond, 5*time.Millisecond, add(1))...)
	}
	w.commits(time.Second, attempts...)
}

// A sequencer that lacks the last slots cannot propose, and casts no vote that would suggest it could.
func TestASequencerThatIsCatchingUpIsNotGivenTheLead(t *testing.T) {
	w := newRegions(t)
	behind := w.Node(w.Network.Sequencers().Nodes[2])
	behind.Isolated = true
	w.bundles(2*time.Second, 0)
	behind.Isolated = false
	withheld, votes := 0, 0
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.History:
			withheld++
			return nil
		case *wire.Vote:
			if from == behind && withheld > 0 {
				votes++
			}
		}
		return m
	}
	require.Less(t, w.slowest(w.bundles(3*time.Second, 0)), 10*hop)
	require.Positive(t, withheld)
	require.Zero(t, votes)
}

// It gets slots only once they are final, so it cannot propose. Its other votes must not pass for a sign that it can.
func TestASequencerThatMissesProposalsIsNotGivenTheLead(t *testing.T) {
	w := newRegions(t)
	behind := w.Node(w.Network.Sequencers().Nodes[2])
	votes := 0
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if to == behind {
				return nil
			}
		case *wire.Views:
			if to == behind {
				m.Blocks = nil
			}
		case *wire.Vote:
			if from == behind && m.Ballot.Kind != wire.Notarize {
				votes++
			}
		}
		return m
	}
	require.Less(t, w.slowest(w.bundles(3*time.Second, 0)), 10*hop)
	require.Positive(t, votes)
}

// A resend that is alone in its section makes the same section twice, and far apart both pushes wait at once.
func TestASectionThatIsOrderedTwiceNeedsNoFetch(t *testing.T) {
	w := newRegions(t)
	w.Watch = func(from *sim.Node, m wire.Message) {
		_, fetches := m.(*wire.AskShards)
		require.False(t, fetches, "%v", from)
	}
	s := w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, s), w.submit(1, s))
	w.Run(time.Second)
}

// Far apart, steady reads leave no moment without a round of the barrier.
func TestAClockThatJumpsUnderSteadyReadsClosesNoGatewayForLong(t *testing.T) {
	w := newRegions(t)
	total := gateway.ReadRequest{Questions: []gateway.Question{{Chain: 1, Question: wire.Question{Query: "total"}}}}
	read := func(d time.Duration) {
		for range d / (10 * time.Millisecond) {
			w.on(0, func(g *gateway.Gateway) { g.Read(total, func(*gateway.ReadReply, *refusal.Error) {}) })
			w.Run(10 * time.Millisecond)
		}
	}
	for _, skew := range []time.Duration{-1500 * time.Millisecond, 0} {
		w.Node(w.Network.Gateways().Nodes[0]).Skew = skew
		read(2 * time.Second)
	}
	w.commits(20*hop, w.send(add(1)))
}

// Every replica signs the outcomes of a block, but the votes for it are lost.
func TestOutcomesOfADroppedBlockAreNotRelayed(t *testing.T) {
	w := newRegions(t)
	var dropped wire.BlockHeader
	var signers wire.MemberSet
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if dropped.Slot == 0 && len(m.Block.Body.Batches) > 0 {
				dropped = m.Block.Header
			}
		case *wire.Vote:
			if m.Ballot.Kind == wire.Notarize && dropped.Slot != 0 && m.Ballot.View-dropped.View <= 10 { // or its descendants
				return nil
			}
		case *wire.Results:
			if m.Attestation.Block == dropped.Hash() {
				signers.Add(from.ID.Index)
			}
		}
		return m
	}
	a := w.submit(0, w.sign(time.Minute, add(1)))
	w.commits(3*time.Second, a)
	require.GreaterOrEqual(t, signers.Count(), 2)
	signed := a.last().Outcomes[0].Attestation
	require.NotEqual(t, dropped.Hash(), signed.Statement.Block)
	require.NoError(t, signed.Verify(w.Network))
}

func TestOutcomesComeWhenOnlyOneReplicaSignsAhead(t *testing.T) {
	w := newRegions(t)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Results); ok && (from.ID.Index == 2 || (from.ID.Index == 1 && r.Attestation.Ahead())) {
			return nil
		}
		return m
	}
	require.Less(t, w.slowest(w.bundles(time.Second, 0)), 11*hop)
}

// The leader and sequencer 1 are in the region. Whenever it is lost, only one of them may cost a timeout.
func TestALostRegionCostsOneTimeout(t *testing.T) {
	t.Parallel()
	for views := range time.Duration(7) {
		t.Run(fmt.Sprint(int(views)), func(t *testing.T) {
			w := newRegions(t)
			attempts := w.bundlesAt(1, 500*time.Millisecond, 1)
			var nullified []time.Time
			w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
				if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind == wire.Nullify && !from.Isolated {
					nullified = append(nullified, w.Now())
				}
				return m
			}
			w.Watch = func(_ *sim.Node, m wire.Message) {
				if p, ok := m.(*wire.Proposal); ok && p.Block.Header.View%7 == 0 {
					w.Watch = nil
					w.After(hop+views*w.Network.Params.SlotInterval(), func() {
						for _, n := range w.Nodes() {
							n.Isolated = region(n.ID) == 0
						}
					})
				}
			}
			attempts = append(attempts, w.bundlesAt(1, 2*time.Second, 1)...)
			require.Less(t, w.slowest(attempts), 20*hop)
			require.Less(t, nullified[len(nullified)-1].Sub(nullified[0]), 3*hop, "a view that is skipped takes one")
		})
	}
}

// The leader's own replica of a chain signs false reports, which are then the first to reach it.
func TestAFalseFirstSignatureGetsNoVoteAndCostsLessAndLess(t *testing.T) {
	w := newRegions(t)
	liar := w.Network.Executors(2).Nodes[2]
	require.Zero(t, region(liar))
	lies, spoilt := map[sig.Hash]bool{}, map[wire.View]bool{}
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.ReportShare:
			if from.ID == liar && len(m.Report.Verdicts) > 0 {
				m.Report.Verdicts[0].Reason.Cause, m.MACs = wire.Busy, nil
				m.Endorsement.Signature = sim.Key(liar).Sign(m.Digest(w.Network))
			}
		case *wire.Proposal:
			if slices.ContainsFunc(m.Block.Body.Reports, func(r wire.Report) bool {
				return len(r.Verdicts) > 0 && r.Verdicts[0].Reason.Cause == wire.Busy
			}) || lies[m.Block.Header.Parent] {
				lies[m.Block.Header.Hash()] = true
			}
		case *wire.Vote:
			require.False(t, lies[m.Ballot.Block])
			if m.Ballot.Kind == wire.Abandon {
				spoilt[m.Ballot.View] = true
			}
		}
		return m
	}
	spoiltIn := func(d time.Duration) int {
		clear(spoilt)
		w.commits(5*time.Second, w.bundles(d, 0)...)
		return len(spoilt)
	}
	first := spoiltIn(5 * time.Second)
	require.Positive(t, first)
	require.LessOrEqual(t, spoiltIn(10*time.Second), first, "twice the time has no more failures")
}
