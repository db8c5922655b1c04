package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

type waits []time.Duration

func (w waits) at(percent int) time.Duration {
	return slices.Sorted(slices.Values(w))[(len(w)-1)*percent/100].Round(time.Millisecond)
}

func (w waits) log(t *testing.T, name string) {
	t.Logf("%-34s least %6v  median %6v  p99 %6v", name, w.at(0), w.at(50), w.at(99))
}

// stages follows batches and reports from one proposal to the next.
type stages struct {
	announced            map[sig.Hash]time.Time
	proposed             map[wire.Slot]time.Time
	toProposal, toReport waits
}

func (w *world) watchStages() *stages {
	s := &stages{announced: map[sig.Hash]time.Time{}, proposed: map[wire.Slot]time.Time{}}
	w.Watch = func(_ *sim.Node, m wire.Message) {
		switch m := m.(type) {
		case *wire.Announcement:
			s.announced[m.Root()] = w.Now()
		case *wire.Proposal:
			s.proposed[m.Block.Header.Slot] = w.Now()
			for _, batch := range m.Block.Body.Batches {
				if at, ok := s.announced[batch.Header.Root()]; ok {
					s.toProposal = append(s.toProposal, w.Now().Sub(at))
				}
			}
			for _, report := range m.Block.Body.Reports {
				if at, ok := s.proposed[report.Slot]; ok {
					s.toReport = append(s.toReport, w.Now().Sub(at))
				}
			}
		}
	}
	return s
}

// mixedKinds are peak's kinds of submission. Chain 1 is the hot one, and its transactions depend on its deciding legs.
var mixedKinds = []struct {
	name    string
	decider wire.ChainID
	calls   []call
	p99     time.Duration
}{
	{"transaction", 0, []call{add(2)}, 270 * time.Millisecond},
	{"transaction on the hot chain", 0, []call{{chain: 1, method: "trade"}}, 340 * time.Millisecond},
	{"bundle", 0, []call{add(1), add(2)}, 370 * time.Millisecond},
	{"bundle with a deciding leg", 1, []call{{chain: 1, method: "trade"}, add(2)}, 460 * time.Millisecond},
}

func newFourGateways(t *testing.T) *world {
	return newRegions(t, func(g *wire.Genesis) {
		for i := len(g.Gateways); i < 4; i++ {
			gateway := g.Gateways[0]
			gateway.Key = sim.Key(wire.NodeID{Role: wire.RoleGateway, Index: uint8(i)}).Public()
			g.Gateways = append(g.Gateways, gateway)
		}
	})
}

// mix sends each kind through each of some gateways in turn, and returns the attempts by kind.
func (w *world) mix(d time.Duration, gateways ...int) [][]*attempt {
	const every = 2300 * time.Microsecond
	attempts := make([][]*attempt, len(mixedKinds))
	for i := range int(d / every) {
		at := i / len(gateways) % len(mixedKinds)
		w.sender = sim.Key(wire.NodeID{Index: uint8(i)})
		s := w.decidedBy(mixedKinds[at].decider, mixedKinds[at].calls...)
		attempts[at] = append(attempts[at], w.submit(gateways[i%len(gateways)], s))
		w.Run(every)
	}
	return attempts
}

// requireWaits holds each kind to its p99 and some slack.
func (w *world) requireWaits(byKind [][]*attempt, slack time.Duration) {
	for i, attempts := range byKind {
		w.commits(3*time.Second, attempts...)
		var final waits
		for _, a := range attempts {
			final = append(final, a.last().Timing.Final)
		}
		final.log(w.t, mixedKinds[i].name)
		assert.Less(w.t, final.at(99), mixedKinds[i].p99+slack, mixedKinds[i].name)
	}
}

// With a replica of each chain beside the leader, every kind takes 5 hops.
func TestWaitsOfMixedTrafficWithASeatOfEachChainAtHome(t *testing.T) {
	skipIfShort(t)
	w := newFourGateways(t)
	w.Apart = apart(func(id wire.NodeID) int {
		if id.Role == wire.RoleExecutor && id.Index == 0 {
			return 0
		}
		return region(id)
	})
	w.mix(2*time.Second, 0, 1, 2, 3)
	for i, attempts := range w.mix(3*time.Second, 0, 1, 2, 3) {
		require.Less(t, w.slowest(attempts), 7*hop, mixedKinds[i].name)
	}
}

// With -v this prints where the time goes.
func TestWaitsOfMixedTrafficAcrossRegions(t *testing.T) {
	skipIfShort(t)
	w := newFourGateways(t)
	w.mix(time.Second, 0, 1, 2, 3)
	s := w.watchStages()
	attempts := w.mix(3*time.Second, 0, 1, 2, 3)
	w.requireWaits(attempts, 0)
	var toSeal, toSaved waits
	for _, a := range slices.Concat(attempts...) {
		toSeal, toSaved = append(toSeal, a.last().Timing.Sealed), append(toSaved, a.last().Timing.Saved)
	}
	toSeal.log(t, "until sealed")
	s.toProposal.log(t, "from then until proposed")
	require.Less(t, s.toProposal.at(80), 2*hop+hop/4, "only a move of the lead may make a batch miss its slot")
	s.toReport.log(t, "from a proposal to its report's")
	toSaved.log(t, "until saved")
}

func TestWaitsOfMixedTrafficWhileTheLeadersRegionIsLost(t *testing.T) {
	skipIfShort(t)
	w := newFourGateways(t)
	w.mix(time.Second, 1, 2, 3)
	w.After(time.Second, func() {
		for _, n := range w.Nodes() {
			n.Isolated = region(n.ID) == 0
		}
	})
	w.requireWaits(w.mix(5*time.Second, 1, 2, 3), 4*hop)
	require.Positive(t, w.Harm.Lost)
}

// One batch's bad luck must not hold up the others.
func TestWaitsOfMixedTrafficWhileShardsAreLate(t *testing.T) {
	skipIfShort(t)
	w := newFourGateways(t)
	w.mix(time.Second, 0, 1, 2, 3)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Store); ok && region(from.ID) != region(to.ID) && w.Chance(0.01) {
			w.After(3*hop, func() { to.Deliver(from.ID, m) }) // as if a packet was sent again
			return nil
		}
		return m
	}
	w.requireWaits(w.mix(3*time.Second, 0, 1, 2, 3), 0)
}

func TestWaitsOfMixedTrafficWhileAGatewayFails(t *testing.T) {
	skipIfShort(t)
	w := newFourGateways(t)
	w.mix(2*time.Second, 0, 1, 2, 3)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Store); ok && from.ID.Index == 1 {
			return nil
		}
		return m
	}
	w.submit(1, w.sign(time.Minute, add(2)))
	w.requireWaits(w.mix(3*time.Second, 0, 2, 3), 0)
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
}
