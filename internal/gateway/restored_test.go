package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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
			w.Run(cutOff + 3*time.Second) // or the sequencers would hear its proof, and wait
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

func (w *world) findsOutcome(s *wire.Submission) bool {
	reply, _ := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
		g.Lookup("", s.Header.ID(), 1, done)
	})
	return reply != nil && reply.Outcome != nil
}

func TestExecutorsAnswerLookupsWhileTheSequencersAreCutOff(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.Run(time.Second)
	w.gatewayNode(0).Kill()
	require.NoError(t, w.gatewayNode(0).Start())
	w.awaitReady()
	began := w.Elapsed()
	require.True(t, w.findsOutcome(s))
	require.Less(t, w.Elapsed()-began, 20*time.Millisecond)
	w.isolate(w.Network.Sequencers(), true)
	w.Run(time.Minute)
	require.True(t, w.findsOutcome(s))
}
