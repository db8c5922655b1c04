package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

const nextRules = wire.NewestRules + 1

// newUpgrading returns a network that has done some work. Its sequencers have the usual patience with an upgrade, unless one is given.
func newUpgrading(t *testing.T, patience time.Duration) *world {
	t.Parallel()
	w := startShaped(t, sim.SmallShape, func(n *sim.Node) { n.UpgradePatience = patience })
	w.commits(time.Second, w.send(add(1)))
	return w
}

// upgradeAllBut gives the next release to all nodes but some, one at a time.
func (w *world) upgradeAllBut(late ...wire.NodeID) {
	for _, id := range w.nodesBut(late...) {
		n := w.Node(id)
		n.Kill()
		n.Knows = nextRules
		w.start(id)
		require.True(w.t, w.RunUntil(20*time.Second, n.Core.Ready), "%v", n)
	}
}

func (w *world) switchesWithin(limit time.Duration) bool {
	first := w.Node(w.Network.Sequencers().Nodes[0])
	return w.RunUntil(limit, func() bool { return first.Learnt().Rules() == nextRules })
}

// The sequencers cannot tell it from one that is cut off, and that a switch would stop.
func TestADeadNodeDoesNotPutOffASwitchOfTheRules(t *testing.T) {
	w := newUpgrading(t, 0)
	dead := w.Network.Storage().Nodes[0]
	w.upgradeAllBut(dead)
	w.crash(dead)
	var broken error
	if !w.switchesWithin(5 * time.Second) {
		broken = errors.New("the log waits for a node that is dead")
		w.Node(dead).Knows = nextRules
		w.start(dead)
		require.True(t, w.switchesWithin(20*time.Second))
	}
	knownbug.Shows(t, broken)
}

// One honest sequencer is late for longer than the patience. A liar makes up the quorum for the switch, and then falls silent.
func TestALiarCannotStopTheLogAfterASwitchOfTheRules(t *testing.T) {
	w := newUpgrading(t, time.Second)
	late, liar := w.Network.Sequencers().Nodes[2], w.Network.Sequencers().Nodes[3]
	w.upgradeAllBut(late)
	w.switchesWithin(20 * time.Second)
	w.Run(time.Second)
	w.Node(liar).Isolated = true
	first := w.Network.Sequencers().Nodes[0]
	goesOn := func() bool {
		slot := w.metricOf(first, "sequencer_slot")
		return w.RunUntil(5*time.Second, func() bool { return w.metricOf(first, "sequencer_slot") > slot+5 })
	}
	var broken error
	if !goesOn() {
		broken = errors.New("the log stands with one faulty sequencer of four")
		w.Node(late).Kill()
		w.Node(late).Knows = nextRules
		w.start(late)
		require.True(t, goesOn(), "once the honest one is upgraded")
	}
	knownbug.Shows(t, broken)
}

// A change to what bundles share could split one with that chain.
func TestALateChainDoesNotHoldBackTheRulesThatChainsShare(t *testing.T) {
	w := newUpgrading(t, time.Second)
	w.upgradeAllBut(w.Network.Executors(2).Nodes...)
	require.True(t, w.switchesWithin(20*time.Second))
	first := w.Node(w.Network.Sequencers().Nodes[0])
	require.True(t, w.RunUntil(20*time.Second, func() bool { return len(first.Learnt().LateChains()) < 2 }))
	w.Run(time.Second)
	var broken error
	if first.Learnt().SharedRulesAt(w.status().Slot) != nextRules {
		broken = errors.New("the other chain's bundles still have the old rules")
	}
	knownbug.Shows(t, broken)
}
