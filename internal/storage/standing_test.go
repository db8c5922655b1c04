package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// cutOff drops what passes between a node and the nodes of some roles.
func (r *rig) cutOff(i int, roles ...wire.Role) {
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if (to == r.nodes[i] && slices.Contains(roles, from.ID.Role)) ||
			(from == r.nodes[i] && slices.Contains(roles, to.ID.Role)) {
			return nil
		}
		return m
	}
}

// redundancy is the highest figure of any node, by which the alerts go.
func (r *rig) redundancy() (highest int) {
	for i, n := range r.nodes {
		if n.Up() {
			figure, _ := r.findMetric(i, "least_redundancy")
			highest = max(highest, figure)
		}
	}
	return highest
}

// fit is the first node's answer to a gateway that asks about a slot.
func (r *rig) fit(slot wire.Slot) bool {
	r.fitness = nil
	r.gateway.Send(&wire.AskFitness{Slot: slot}, r.nodes[0].ID)
	require.True(r.t, r.RunUntil(time.Second, func() bool { return r.fitness != nil }))
	return r.fitness.Fit
}

func TestANodeThatLostAnUnorderedBatchDoesNotCountUntilItsFateIsKnown(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Node, *sim.Disk){
		"emptied":           func(n *sim.Node, _ *sim.Disk) { n.Wipe() },
		"old":               func(n *sim.Node, old *sim.Disk) { n.Rewind(old) },
		"as it was created": func(n *sim.Node, _ *sim.Disk) { n.Rewind(sim.NewDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.Run(time.Second)
			r.stalled = true // so that the batch outlives the wait below
			old, b := r.nodes[0].Backup(), r.seal(1000)
			b.withheld = true
			r.send(b, span(0, 9)...)
			r.Run(100 * time.Millisecond)
			lose(r.nodes[0], old)
			require.NoError(t, r.nodes[0].Start())
			r.awaitSigning(time.Second, 0)
			r.stalled = false
			require.False(t, r.RunUntil((batchLife-4)*slotEvery, r.core(0).Ready))
			require.False(t, r.fit(1))

			r.certified = append(r.certified, b)
			r.awaitReady(2*windowLives*batchLife*slotEvery, 0)
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestAnEmptiedNodeDoesNotCountWhileTheLogStandsButSigns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(500 * time.Millisecond)
	r.Run(time.Second)
	r.stalled = true
	r.send(r.seal(100))
	r.Run(100 * time.Millisecond)
	r.nodes[0].Wipe()
	require.NoError(t, r.nodes[0].Start())
	require.False(t, r.RunUntil(time.Minute, r.core(0).Ready))
	require.Less(t, r.redundancy(), 12)
	b := r.send(r.seal(100))
	r.Run(100 * time.Millisecond)
	require.Len(t, b.receipts, 12)
	r.stalled = false
	require.True(t, r.RunUntil(15*time.Second, func() bool { return r.redundancy() == 12 && r.core(0).Ready() }))
}

func TestARestartedNodeSignsSoonAndIsReadyOnceItsOldReceiptsHaveExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.awaitReady(time.Second, span(0, 12)...)
	r.load(2 * time.Second)
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	r.awaitStarted(time.Second, 0)
	require.True(t, r.fit(1))
}

func TestANodeOnItsFirstDiskIsNotReadyInAnOldNetwork(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(3 * time.Second)
	r.nodes[0].Rewind(sim.NewDisk())
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, old := m.(*wire.ProvenSlice); old && to == r.nodes[0] {
			return nil
		}
		return m
	}
	require.NoError(t, r.nodes[0].Start())
	require.False(t, r.RunUntil(10*time.Second, r.core(0).Ready))
	r.load(time.Second)
	require.Zero(t, r.metric(0, "receipts_total"))
	require.Equal(t, 11, r.redundancy())
	r.Filter = nil
	r.awaitReady(5*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestARestartDoesNotEndARebuild(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.nodes[0].Kill() // so that no certificate names it
	r.load(3 * time.Second)
	r.nodes[0].Wipe()
	r.cutRepair()
	for range 3 {
		require.NoError(t, r.nodes[0].Start())
		r.load(flushEvery + time.Second)
		r.requireSignsUncounted()
		r.nodes[0].Crash()
	}
	r.Filter = nil
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(10*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestABatchThatIsLostDoesNotStopItsSigners(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.send(r.seal(1000), span(0, 9)...)
	r.Run(100 * time.Millisecond)
	for _, n := range r.nodes[:9] {
		n.Wipe()
		require.NoError(t, n.Start())
	}
	r.Run(10 * time.Second)
	r.requireAllSign()
	require.False(t, r.core(0).Ready())
	require.Equal(t, 1, r.metric(0, "lost_batches"))
	require.Zero(t, r.redundancy())
	require.Equal(t, wire.StorageCatchingUp, r.ask(0, r.sent[0]).Cause)
}

func TestANodeThatIsCutOffFromTheLogIsNotReadyAndGivesNoFigure(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(2 * time.Second)
	require.True(t, r.fit(0))
	r.cutOff(0, wire.RoleSequencer)
	r.load(follower.Lately(network.Params) + 2*time.Second)
	require.False(t, r.core(0).Ready())
	require.False(t, r.fit(0))
	require.Equal(t, 11, r.redundancy())
	r.Filter = nil
	r.load(3 * time.Second)
	require.True(t, r.core(0).Ready())
	require.Equal(t, 12, r.redundancy())
}

func TestAnAddedSeatIsJudgedByItsOwnBatches(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(2 * time.Second)
	n := r.core(0)
	grown := network.Clone()
	for seat := uint8(12); seat < 21; seat++ {
		added := wire.SeatChange{Role: wire.RoleStorage, Index: seat}
		added.Key = sim.Key(added.ID()).Public()
		grown = grown.Amended(wire.Amendment{Slot: wire.Slot(seat), Change: wire.Change{Seat: &added}})
		n.peers.all[seat] = n.peers.all[1]
	}
	n.cfg.Network = grown
	figures := func(down int) redundancy {
		for i := range down {
			n.peers.all[20-i].vouches = false
		}
		figures, known := n.redundancy()
		require.True(t, known)
		return figures
	}
	require.Equal(t, redundancy{least: 12}, figures(0))
	require.Equal(t, redundancy{least: 12, lacking: 1}, figures(1))
	require.Equal(t, redundancy{least: 12, lacking: 9, critical: true}, figures(9), "a batch of 21 shards needs 7")
}

// Its peers cannot tell of a batch that only it has signed for so far.
func TestAnEmptiedNodeIsReadyAfterOneLifeOfABatchAndCountsAfterTwo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(2 * time.Second)
	r.nodes[0].Wipe()
	require.NoError(t, r.nodes[0].Start())
	sure := len(r.slots) + windowLives*batchLife
	r.awaitStarted(time.Second, 0)
	r.Run(time.Second)
	require.False(t, r.fit(1))
	require.True(t, r.RunUntil(10*time.Second, func() bool { return r.redundancy() == 12 }))
	require.GreaterOrEqual(t, len(r.slots), sure)
}

// As when the folder that init made is copied over a used one.
func TestTheMarkOfANewDiskDoesNotEndARebuild(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	r.nodes[0].Wipe()
	r.cutRepair()
	require.NoError(t, r.nodes[0].Start())
	r.Run(time.Second)
	r.nodes[0].Crash()
	r.nodes[0].Disk.WriteFile(sim.Dir+"/"+node.NewDiskMark, nil)
	require.NoError(t, r.nodes[0].Start())
	require.False(t, r.RunUntil(10*time.Second, r.core(0).Ready))
	r.Filter = nil
	r.awaitReady(10*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}
