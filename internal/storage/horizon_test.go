package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// awaitStarted requires that nodes which have just started sign within a limit, and are ready within a tick of
// when their old receipts have expired.
func (r *rig) awaitStarted(limit time.Duration, nodes ...int) {
	expired := r.Elapsed() + (batchLife+leastLead+batchLife/leadShare)*slotEvery
	r.awaitSigning(limit, nodes...)
	r.awaitReady(expired+tickEvery-r.Elapsed(), nodes...)
}

// sealFor makes a batch that lives for so many slots.
func (r *rig) sealFor(life wire.Slot) *sent {
	b := r.seal(1000)
	header := b.stores[0].Header
	header.LastSlot, header.Sections = wire.Slot(len(r.slots))+life, nil
	b.stores = dispersal.Seal(&header, b.sections)
	return b
}

// hideReceipts has a gateway gather what receipts the first node gives, and tell nobody. It returns the last slot that can
// order one.
func (r *rig) hideReceipts() (last wire.Slot) {
	var hidden []*sent
	for life := wire.Slot(batchLife); life <= windowLives*batchLife; life++ {
		b := r.sealFor(life)
		b.withheld, hidden = true, append(hidden, r.send(b, 0))
	}
	r.Run(100 * time.Millisecond)
	require.Len(r.t, hidden[0].receipts, 1)
	for _, b := range hidden {
		if len(b.receipts) > 0 {
			last = b.stores[0].Header.LastSlot
		}
	}
	return last
}

func TestAnEmptiedNodeIsNotReadyWhileALyingGatewayHidesItsReceipt(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Node, *sim.Disk){
		"emptied":           func(n *sim.Node, _ *sim.Disk) { n.Wipe() },
		"old":               func(n *sim.Node, old *sim.Disk) { n.Rewind(old) },
		"as it was created": func(n *sim.Node, _ *sim.Disk) { n.Rewind(sim.NewDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(200 * time.Millisecond)
			old := r.nodes[0].Backup()
			r.load(time.Second)
			last := r.hideReceipts()
			lose(r.nodes[0], old)
			require.NoError(t, r.nodes[0].Start())
			r.awaitStarted(time.Second, 0)
			require.GreaterOrEqual(t, wire.Slot(len(r.slots)), last)
		})
	}
}

func TestADiskThatLacksOnlyAHiddenBatchIsNotReady(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	old := r.nodes[0].Backup()
	require.NoError(t, r.outlivesHiddenReceipts(old))
}

func TestAFirstFolderThatLacksOnlyAHiddenBatchIsNotReady(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run((batchLife + 1) * slotEvery)
	require.NoError(t, r.outlivesHiddenReceipts(sim.NewDisk()))
}

func TestAFirstFolderThatLacksOnlyAHiddenBatchIsNotReadyInANewNetwork(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run(batchLife / 2 * slotEvery)
	require.NoError(t, r.outlivesHiddenReceipts(sim.NewDisk()))
}

// outlivesHiddenReceipts sets the first node back to a disk, after it has given receipts that a gateway hides.
func (r *rig) outlivesHiddenReceipts(old *sim.Disk) error {
	last := r.hideReceipts()
	r.nodes[0].Rewind(old)
	require.NoError(r.t, r.nodes[0].Start())
	require.True(r.t, r.RunUntil(2*windowLives*batchLife*slotEvery, func() bool { return r.core(0).Ready() || r.core(0).vouches() }))
	if wire.Slot(len(r.slots)) < last {
		return errors.New("the node is ready or counts, and a lying gateway can still use its receipt for a shard that is gone")
	}
	return nil
}

func TestABatchBeyondTheHorizonIsSignedOnceTheLogComesNear(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	b := r.send(r.sealFor(batchLife+leastLead+10), 0)
	r.Run(8 * slotEvery)
	require.Empty(t, b.receipts)
	r.send(r.seal(100))
	r.Run(3 * slotEvery)
	r.send(r.seal(100))
	r.Run(3 * slotEvery)
	require.Len(t, b.receipts, 1)
}

func TestANodeWhoseSourceIsSilentSignsWithoutDelay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, slice := m.(*wire.ProvenSlice); slice && to == r.nodes[0] {
			return nil
		}
		return m
	}
	for range batchLife {
		b := r.send(r.seal(100))
		r.Run(slotEvery)
		require.Len(t, b.receipts, 12)
	}
}
