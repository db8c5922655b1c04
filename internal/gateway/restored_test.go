package gateway_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// backUp copies every disk. The function starts the nodes of some roles again from their copies.
func (w *world) backUp() (restore func(...wire.Role)) {
	disks := map[*sim.Node]*sim.Disk{}
	for _, n := range w.Nodes() {
		disks[n] = n.Backup()
	}
	return func(roles ...wire.Role) {
		for _, n := range w.Nodes() {
			if disks[n] != nil && slices.Contains(roles, n.ID.Role) {
				n.Rewind(disks[n])
				require.NoError(w.t, n.Start())
			}
		}
	}
}

func (w *world) gatewayNode(index int) *sim.Node { return w.Node(w.Network.Gateways().Nodes[index]) }

func TestAGatewayThatIsLeftRunningThroughARestoreStops(t *testing.T) {
	for name, cutOff := range map[string]time.Duration{"the log is behind": 0, "the log has passed it": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.commits(time.Second, w.send(add(1)))
			restore := w.backUp()
			w.commits(time.Second, w.stream(500*time.Millisecond, 20*time.Millisecond, add(1))...)
			w.isolate(w.Network.Gateways(), true)
			restore(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor)
			w.Run(cutOff + time.Second)
			w.isolate(w.Network.Gateways(), false)
			w.Run(2 * time.Second)
			for i := range 2 {
				require.ErrorIs(t, w.gatewayNode(i).Err, follower.ErrSecondLog)
				require.NoError(t, w.gatewayNode(i).Start())
			}
			w.Run(time.Second)
			w.commits(5*time.Second, w.send(add(1)))
			w.requireTotal(0, 1, 2)
		})
	}
}

func TestARestoredLogOrdersNoBatchWhoseShardsWereLost(t *testing.T) {
	for name, c := range map[string]struct{ down, deaf time.Duration }{
		"at once":                         {},
		"after a pause":                   {down: 2 * time.Second},
		"the gateway misses their starts": {down: 2 * time.Second, deaf: time.Second},
		"the log passes the gateway":      {down: 2 * time.Second, deaf: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			restore := w.backUp()
			w.Run(time.Second)
			w.isolate(w.Network.Sequencers(), true)
			w.send(add(1))
			w.Run(c.down + 30*time.Millisecond)
			w.isolate(w.Network.Sequencers(), false)
			heardAt := w.Elapsed() + c.deaf
			w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
				if to.ID.Role == wire.RoleGateway && w.Elapsed() < heardAt {
					return nil
				}
				return m
			}
			restore(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor)
			w.Run(c.deaf + 4*time.Second)
			require.ErrorIs(t, w.gatewayNode(0).Err, follower.ErrSecondLog)
			require.NoError(t, w.gatewayNode(0).Start())
			w.Run(time.Second)
			w.commits(5*time.Second, w.send(add(1)))
			w.requireTotal(0, 1, 1)
		})
	}
}

func TestACertificateFromBeforeARestoreStallsNoChain(t *testing.T) {
	for name, lose := range map[string]func(w *world, restore func()){
		"its gateway was frozen, and wakes to lost slots": func(w *world, restore func()) {
			w.gatewayNode(0).Pause()
			w.Run(time.Second)
			w.gatewayNode(0).Isolated = true // a frozen process takes no new link
			restore()
			w.Run(time.Second)
			w.gatewayNode(0).Isolated = false
			w.gatewayNode(0).Resume()
		},
		"its gateway has read no lost slot": func(_ *world, restore func()) { restore() },
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", a copy arrives late: ", late), func(t *testing.T) {
				w := newWorld(t)
				restore := w.backUp()
				var held wire.Message
				w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
					if _, is := m.(*wire.Certificate); is {
						held = m
						return nil
					}
					return m
				}
				w.send(add(1))
				require.True(t, w.RunUntil(time.Second, func() bool { return held != nil }))
				lose(w, func() {
					w.Filter = nil
					restore(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor)
					if late {
						w.gatewayNode(0).Send(held, w.Network.Sequencers().Nodes...)
					}
				})
				w.Run(4 * time.Second)
				w.gatewayNode(0).Kill()
				require.NoError(t, w.gatewayNode(0).Start())
				w.Run(time.Second)
				w.commits(5*time.Second, w.send(add(1)))
			})
		}
	}
}

func TestALyingGatewayHasNoBatchOrderedWhoseShardsARestoreHasLost(t *testing.T) {
	for name, lies := range map[string]bool{"it names the old starts": false, "it names the new starts": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			restore, liar := w.backUp(), w.gatewayNode(0)
			var held *wire.Certificate
			w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
				if certificate, is := m.(*wire.Certificate); is {
					held = certificate
					return nil
				}
				return m
			}
			w.send(add(1))
			require.True(t, w.RunUntil(time.Second, func() bool { return held != nil }))
			ordered := false
			w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.Store:
					if m.Header.Lane == held.Header.Lane { // it does not store the batch again
						return nil
					}
				case *wire.Started:
					if lies {
						held.Starts[from.ID.Index] = m.Start
					}
				case *wire.ProvenSlice:
					ordered = ordered || slices.ContainsFunc(m.Slice.Batches, func(b wire.OrderedBatch) bool { return b.Root == held.Header.Root() })
				}
				return m
			}
			restore(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor, wire.RoleGateway)
			w.Run(time.Second)
			liar.Send(held, w.Network.Sequencers().Nodes...)
			w.Run(time.Second)
			later := w.submit(1, w.sign(time.Minute, add(1)))
			if !ordered {
				w.commits(5*time.Second, later)
			}
			if !lies {
				require.False(t, ordered)
				return
			}
			var broken error
			if w.Run(20 * time.Second); later.last().Stage != gateway.Final {
				broken = errors.New("the batch was ordered on the receipts of lost disks, and its chain waits for the shards")
			}
			knownbug.Shows(t, broken)
		})
	}
}

func TestABatchThatWasCertifiedBeforeABlackoutIsOrderedSoonAfter(t *testing.T) {
	for name, lost := range map[string]bool{"at once": false, "the gateway misses their starts": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for _, id := range w.Network.Sequencers().Nodes {
				w.Node(id).Crash()
			}
			waiting := w.stream(100*time.Millisecond, 25*time.Millisecond, add(1))
			w.gatewayNode(0).Isolated = lost
			for _, id := range w.Network.Sequencers().Nodes {
				require.NoError(t, w.Node(id).Start())
			}
			w.Run(10 * time.Millisecond)
			w.gatewayNode(0).Isolated = false
			w.commits(2*time.Second, waiting...)
			require.Zero(t, w.metric("stuck_lanes_total"))
		})
	}
}

func TestNoFinalReadIsOfSlotsThatARestoreHasTakenBack(t *testing.T) {
	w := newWorld(t)
	restore := w.backUp()
	w.commits(time.Second, w.stream(time.Second, 20*time.Millisecond, add(1))...)
	deaf := []wire.Role{wire.RoleGateway} // to all of the sequencers' messages but the barrier's answers
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, isTip := m.(*wire.Tip); from.ID.Role == wire.RoleSequencer && slices.Contains(deaf, to.ID.Role) && !isTip {
			return nil
		}
		return m
	}
	w.Run(4 * time.Second)
	deaf = append(deaf, wire.RoleExecutor)
	restore(wire.RoleSequencer)
	w.Run(time.Second)
	_, no := w.read(0, gateway.ReadRequest{}, 1)
	require.NotNil(t, no)
	require.Equal(t, refusal.Unavailable, no.Code)
}

// A process keeps the registry in a file beside its data, which a restore of that leaves as it is.
func TestANodeThatKnowsALostChangeOfTheRegistryStops(t *testing.T) {
	w := newChanging(t)
	restore := w.backUp()
	_, no := w.propose(registration(), owner, admin)
	require.Nil(t, no)
	w.Filter, w.gatewayNode(0).Network = nil, w.Network.Clone()
	restore(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor, wire.RoleGateway)
	w.Run(3 * time.Second)
	require.ErrorIs(t, w.gatewayNode(0).Err, follower.ErrSecondLog)
	require.ErrorContains(t, w.gatewayNode(0).Err, "file named registry")
	require.NoError(t, w.gatewayNode(1).Err)
}

// loseACommit takes the log back to before a commit, while no sequencer reaches the nodes of the roles that run on.
func (w *world) loseACommit(runOn ...wire.Role) *wire.Submission {
	restore, s := w.backUp(), w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.Run(4 * time.Second)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleSequencer && slices.Contains(runOn, to.ID.Role) {
			return nil
		}
		return m
	}
	restore(slices.DeleteFunc([]wire.Role{wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway}, func(r wire.Role) bool {
		return slices.Contains(runOn, r)
	})...)
	w.Run(2 * time.Second)
	return s
}

func (w *world) findsOutcome(s *wire.Submission) bool {
	reply, _ := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
		g.Lookup("", s.Header.ID(), 1, done)
	})
	return reply != nil && reply.Outcome != nil
}

func TestExecutorsThatAreCutOffThroughARestoreTellANewGatewayNothing(t *testing.T) {
	w := newWorld(t)
	s := w.loseACommit(wire.RoleExecutor)
	_, no := w.read(0, gateway.ReadRequest{}, 1)
	require.NotNil(t, no)
	require.False(t, w.findsOutcome(s))
	resent := w.submit(0, s)
	w.Run(5 * time.Second)
	require.NotEqual(t, gateway.Final, resent.last().Stage)
}

func TestExecutorsThatAreCutOffAnswerAGatewayThatJoinedBefore(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.Run(time.Second)
	w.gatewayNode(0).Kill()
	require.NoError(t, w.gatewayNode(0).Start())
	w.awaitReady()
	began := w.Elapsed()
	require.True(t, w.findsOutcome(s))
	require.Less(t, w.Elapsed()-began, 20*time.Millisecond, "idle executors ask for the slot that they lack")
	w.isolate(w.Network.Sequencers(), true)
	w.Run(time.Minute)
	require.True(t, w.findsOutcome(s))
}

func TestAGatewayThatIsCutOffWithItsExecutorsTellsNoLostOutcome(t *testing.T) {
	w := newWorld(t)
	var broken error
	if w.findsOutcome(w.loseACommit(wire.RoleExecutor, wire.RoleGateway)) {
		broken = errors.New("to them the restore looks like sequencers that are down, and lookups go on")
	}
	knownbug.Shows(t, broken)
}
