package gateway_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *world) crash(ids ...wire.NodeID) {
	for _, id := range ids {
		w.Node(id).Crash()
	}
}

// start passes over those that are up.
func (w *world) start(ids ...wire.NodeID) {
	for _, id := range ids {
		require.NoError(w.t, w.Node(id).Start())
	}
}

func (w *world) nodesBut(ids ...wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(w.Network.Nodes(), func(id wire.NodeID) bool { return slices.Contains(ids, id) })
}

func (w *world) signers() (count float64) {
	for _, id := range w.Network.Sequencers().Nodes {
		if w.Node(id).Up() {
			count += w.metricOf(id, "sequencer_signing")
		}
	}
	return count
}

// blackOutAfterACommit cuts the power of all but some nodes as a call commits. It starts the sequencers on disks that lack the call, and
// storage on disks that do not know of its slot. The function gives the sequencers their own disks back.
func (w *world) blackOutAfterACommit(spared ...wire.NodeID) (mend func()) {
	rewind := w.backUp()
	w.commits(time.Second, w.send(add(1)))
	w.crash(w.nodesBut(spared...)...)
	own := w.backUp()
	rewind(wire.RoleSequencer, wire.RoleStorage)
	return func() { own(wire.RoleSequencer, wire.RoleStorage) }
}

func TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout(t *testing.T) {
	t.Parallel()
	forgets := func(pause time.Duration) bool {
		w := startWorld(t)
		restore := w.backUp()
		w.commits(time.Second, w.send(add(1)))
		w.Run(pause)
		others := w.nodesBut(w.Network.Sequencers().Nodes...)
		w.crash(others...)
		restore(wire.RoleSequencer)
		w.start(others...)
		w.Run(10 * time.Second)
		_, no := w.read(0, gateway.ReadRequest{}, 2) // the first chain's executors notice, and stop
		return no == nil && w.await(time.Second, w.send(add(2))).Stage == gateway.Final
	}
	require.False(t, forgets(3*time.Second))
	require.False(t, forgets(0))
}

// requireRecoveryIsTold requires that a witness proves a block past the sequencers' log, and that no sequencer denies it.
func (w *world) requireRecoveryIsTold() {
	var proven *wire.Decision
	var sequencers []*wire.LogState
	for _, n := range w.Nodes() {
		if n.Up() {
			node.Respond(n.Core, n.Network, new(wire.AskLogState), func(m wire.Message) {
				if state := m.(*wire.LogState); n.ID.Role == wire.RoleSequencer {
					sequencers = append(sequencers, state)
				} else {
					proven = wire.LaterDecision(proven, state.Finalization)
				}
			})
		}
	}
	require.NotNil(w.t, proven)
	require.Len(w.t, sequencers, w.Network.Sequencers().Size())
	for _, state := range sequencers {
		require.Greater(w.t, proven.Ballot.View, state.Tip.View())
		require.Equal(w.t, proven.Ballot.View, state.Notarized)
	}
}

func TestOneWitnessOfALaterSlotKeepsSequencersOnOldDisksWaiting(t *testing.T) {
	for name, stage := range map[string]func(w *world) (mend func()){
		"an executor that starts late, and loads for long": func(w *world) func() {
			mend := w.blackOutAfterACommit()
			w.Run(time.Second)
			n := w.Node(w.Network.Executors(1).Nodes[0])
			n.WorkTime = 600 * time.Millisecond
			w.start(n.ID)
			w.Run(time.Second)
			n.WorkTime = 0
			return mend
		},
		"a gateway that has stayed up": func(w *world) func() { return w.blackOutAfterACommit(w.Network.Gateways().Nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			var log strings.Builder
			w.Log = &log
			mend := stage(w)
			w.Run(15 * time.Second)
			require.Zero(t, w.signers())
			require.Contains(t, log.String(), "an executor or a gateway has read slots")
			w.requireRecoveryIsTold()

			mend()
			w.start(w.Network.Nodes()...)
			w.Run(3 * time.Second)
			w.commits(5*time.Second, w.send(add(1)))
			w.requireTotal(0, 1, 2)
		})
	}
}

func TestAStoppedLogWaitsForASequencerThatStartsASecondLate(t *testing.T) {
	w := newWorld(t)
	late, chain := w.Node(w.Network.Sequencers().Nodes[0]), w.Network.Executors(1).Nodes
	rewind := w.backUp()
	w.commits(time.Second, w.send(add(1)))
	w.Run(100 * time.Millisecond) // so that each has the slot
	w.crash(w.Network.Nodes()...)
	own := late.Backup()
	rewind(wire.RoleSequencer, wire.RoleExecutor)
	late.Rewind(own)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if head, ok := m.(*wire.Head); ok {
			head.Slot = 0
		}
		return m
	}
	w.start(w.nodesBut(late.ID)...)
	w.Run(time.Second)
	w.start(late.ID)
	w.Run(3 * time.Second)
	require.True(t, w.Node(chain[0]).Up())
	w.requireTotal(0, 1, 1)
}

func TestNeitherADeadChainNorALiarKeepsAStoppedLogFromGoingOn(t *testing.T) {
	forge := func(edit func(*wire.Decision)) func(*world) []wire.NodeID {
		return func(w *world) []wire.NodeID {
			w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
				if f, ok := m.(*wire.Finalization); ok && f.Decision != nil {
					edit(f.Decision)
				}
				return m
			}
			return nil
		}
	}
	for name, c := range map[string]struct {
		stage  func(*world) (down []wire.NodeID)
		within time.Duration
	}{
		"all answer":      {func(*world) []wire.NodeID { return nil }, 100 * time.Millisecond},
		"a chain is dead": {func(w *world) []wire.NodeID { return w.Network.Executors(2).Nodes }, 2100 * time.Millisecond},
		"a later view":    {forge(func(d *wire.Decision) { d.Ballot.View += 100 }), 100 * time.Millisecond},
		"a later epoch":   {forge(func(d *wire.Decision) { d.Ballot.View += 1 << 60 }), 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.commits(time.Second, w.send(add(1), add(2)))
			w.crash(w.Network.Nodes()...)
			w.start(w.nodesBut(c.stage(w)...)...)
			require.True(t, w.RunUntil(c.within, func() bool { return w.signers() >= float64(w.Network.Sequencers().Quorum) }))
			w.Run(time.Second)
			w.commits(time.Second, w.send(add(1)))
			w.requireTotal(0, 1, 2)
		})
	}
}

// This is a limit: the sequencers see just what they would after an earlier blackout in which that chain died.
func TestOldDisksBeginASecondLogIfEveryWitnessIsAwayAndThoseStopOnTheirReturn(t *testing.T) {
	w := newWorld(t)
	w.blackOutAfterACommit()
	witnesses := w.Network.Executors(1).Nodes
	w.start(w.nodesBut(witnesses...)...)
	w.Run(3 * time.Second)
	w.commits(time.Second, w.send(add(2)))
	w.start(witnesses...)
	w.Run(5 * time.Second)
	stopped := 0
	for _, id := range witnesses {
		if n := w.Node(id); !n.Up() {
			require.ErrorIs(t, n.Err, follower.ErrSecondLog)
			stopped++
		}
	}
	require.GreaterOrEqual(t, stopped, w.Network.Executors(1).Quorum)
	knownbug.Shows(t, errors.New("a second log has taken back a confirmed call"))
}

// The power fails after the client is told, and before any executor has noted the slot. An outcome that was signed ahead has the same gap.
func TestOldDisksBeginNoSecondLogJustAfterACallIsSaved(t *testing.T) {
	w := newWorld(t)
	w.Run(time.Second)
	rewind := w.backUp()
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if to.ID.Role == wire.RoleExecutor {
			return nil
		}
		return m
	}
	a := w.send(add(1))
	require.True(t, w.RunUntil(time.Second, func() bool { return a.last().Stage == gateway.Saved }))
	w.crash(w.Network.Nodes()...)
	w.Run(time.Second) // until no message is on its way
	w.Filter = nil
	rewind(wire.RoleSequencer, wire.RoleStorage)
	w.start(w.Network.Nodes()...)
	w.Run(3 * time.Second)
	var broken error
	if w.signers() > 0 {
		broken = errors.New("the sequencers go on from before a saved call")
	}
	knownbug.Shows(t, broken)
}
