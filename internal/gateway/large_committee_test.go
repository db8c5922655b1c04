package gateway_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

const operators = 31

// newLargeWorld has many sequencers, of which one is down, and no machine with time to spare.
func newLargeWorld(t *testing.T) *world {
	t.Helper()
	w := newWorld(t, func(g *wire.Genesis) {
		grow(&g.Sequencers, wire.RoleSequencer, operators)
		g.Params = wire.DefaultParams()
	})
	for _, n := range w.Nodes() {
		n.Busy = true
	}
	w.Node(w.Network.Sequencers().Nodes[5]).Kill()
	w.commits(time.Second, w.stream(200*time.Millisecond, 8*time.Millisecond, add(1), add(2))...)
	return w
}

// receivers has the sequencers that were given each certificate, and each executor's share of a report.
type receivers struct{ certificates, shares map[any]wire.MemberSet }

func (w *world) noteReceivers() receivers {
	r := receivers{map[any]wire.MemberSet{}, map[any]wire.MemberSet{}}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		note := func(sets map[any]wire.MemberSet, key any) {
			set := sets[key]
			set.Add(to.ID.Index)
			sets[key] = set
		}
		switch m := m.(type) {
		case *wire.Certificate:
			note(r.certificates, m.Header.Root())
		case *wire.ReportShare:
			note(r.shares, [2]any{from.ID, m.Report.Slot})
		}
		return m
	}
	return r
}

// toMost is the part of some messages that went to over half of the sequencers.
func toMost(sets map[any]wire.MemberSet) float64 {
	count := 0
	for _, set := range sets {
		if 2*set.Count() > operators {
			count++
		}
	}
	return float64(count) / float64(len(sets))
}

func TestALargeCommitteeWithOneDownHasNoMACsAndNoCertificateForAll(t *testing.T) {
	w := newLargeWorld(t)
	r := w.noteReceivers()
	w.Watch = func(_ *sim.Node, m wire.Message) {
		switch m := m.(type) {
		case *wire.VoteMACs:
			require.Fail(t, "a vote has MACs")
		case *wire.Receipt:
			require.Empty(t, m.MACs)
		case *wire.ReportShare:
			require.Empty(t, m.MACs)
		}
	}
	w.commits(150*time.Millisecond, w.stream(300*time.Millisecond, 8*time.Millisecond, add(1), add(2))...)
	require.Zero(t, toMost(r.certificates))
}

func TestSlowSlotsDoNotHaveAllSentToAllOfALargeCommittee(t *testing.T) {
	w := newLargeWorld(t)
	r := w.noteReceivers()
	var attempts []*attempt
	for range 8 { // the sequencers get a processor for a fiftieth of the time
		w.onSequencers((*sim.Node).Pause)
		attempts = append(attempts, w.stream(400*time.Millisecond, 16*time.Millisecond, add(1), add(2))...)
		w.onSequencers((*sim.Node).Resume)
		w.Run(8 * time.Millisecond)
	}
	served, _ := split(attempts)
	w.commits(5*time.Second, served...)
	require.Less(t, toMost(r.certificates), 0.7)
	require.Less(t, toMost(r.shares), 0.1)
}

func TestAReportReachesALargeCommitteeThoughAllWhoMayLieIgnoreIt(t *testing.T) {
	w := newLargeWorld(t)
	deaf := map[wire.NodeID]map[wire.NodeID]bool{} // by executor: the first that it turns to
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.ReportShare); !ok {
			return m
		}
		if deaf[from.ID] == nil {
			deaf[from.ID] = map[wire.NodeID]bool{w.Network.Sequencers().Nodes[5]: true}
		}
		if len(deaf[from.ID]) < w.Network.Sequencers().Liars {
			deaf[from.ID][to.ID] = true
		}
		if deaf[from.ID][to.ID] {
			return nil
		}
		return m
	}
	w.commits(3*time.Second, w.send(add(1), add(2)))
}

func (w *world) onSequencers(do func(*sim.Node)) {
	for _, id := range w.Network.Sequencers().Nodes {
		if n := w.Node(id); n.Up() {
			do(n)
		}
	}
}

// A gateway that hears of slots late sends its certificates to members whose turns have passed.
func TestInALargeCommitteeACertificateReachesALeaderThoughItsGatewayHearsLate(t *testing.T) {
	w := newLargeWorld(t)
	const late = 130 * time.Millisecond
	sent, longest := map[sig.Hash]time.Duration{}, time.Duration(0)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Certificate:
			sent[m.Header.Root()] = cmp.Or(sent[m.Header.Root()], w.Elapsed())
		case *wire.Proposal:
			for i := range m.Block.Body.Batches {
				root := m.Block.Body.Batches[i].Header.Root()
				if at := sent[root]; at > 0 {
					longest, sent[root] = max(longest, w.Elapsed()-at), -1
				}
			}
		}
		if from.ID.Role == wire.RoleSequencer && to.ID.Role == wire.RoleGateway {
			w.After(late, func() { to.Deliver(from.ID, m) })
			return nil
		}
		return m
	}
	served, _ := split(w.stream(500*time.Millisecond, 16*time.Millisecond, add(1), add(2)))
	w.commits(5*time.Second, served...)
	var broken error
	if longest > 4*w.Network.Params.SlotInterval() {
		broken = fmt.Errorf("a certified batch has waited %v for its block", longest)
	}
	knownbug.Shows(t, broken)
}
