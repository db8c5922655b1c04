package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestANodeWithAnEmptiedArchiveSignsButIsNotReadyUntilItHasRebuilt(t *testing.T) {
	r, all := newArchivingRig(t)
	r.cutShards()
	clear(all[0].Files)
	for range 2 {
		r.nodes[0].Crash()
		require.NoError(t, r.nodes[0].Start())
		require.False(t, r.RunUntil(2*flushEvery, r.core(0).Ready))
		r.requireAllSign()
	}
	r.Filter = nil
	r.awaitReady(15*time.Second, 0)
	require.Zero(t, r.core(0).books.checkpoint.owed())
	r.readBack(0, 1, 2, 3)
	require.False(t, r.RunUntil(3*time.Minute, func() bool { return !r.core(0).Ready() }), "the scrub finds nothing new")
}

func TestANodeWhoseArchiveNeverAnswersAgainIsNotReady(t *testing.T) {
	r, all := newArchivingRig(t)
	clear(all[0].Files)
	all[0].Down = true
	r.Run(time.Minute)
	require.Equal(t, 11, r.redundancy())
	require.False(t, r.core(0).Ready())
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	require.False(t, r.RunUntil(25*time.Second, r.core(0).Ready))
	r.requireAllSign()

	all[0].Down = false // as when it is given an empty one
	r.awaitReady(20*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestANodeThatCannotReadItsNewestSegmentIsNotReadyUntilItHasRebuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	r.Run(2 * flushEvery)
	r.nodes[0].Kill()
	r.failReads(0, r.segmentFiles(0)[0])
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(10*time.Second, 0)
	require.Equal(t, len(r.sent), r.metric(0, "repaired_batches_total"))
	r.readBack(0, 1, 2, 3)
}

func TestManyLostBatchesAndSilentNodesDoNotStopTheSigners(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for i := range maxRepairs + 200 {
		if r.send(r.seal(slices.Repeat([]int{8}, 3)...), span(0, 9)...); i%5 == 0 {
			r.Run(slotEvery / 5)
		}
	}
	r.Run(time.Second)
	for _, n := range r.nodes[9:] {
		n.Kill()
	}
	for _, n := range r.nodes[:6] {
		n.Wipe()
		require.NoError(t, n.Start())
	}
	r.awaitSigning(2*warnAfter, span(0, 9)...)
	require.False(t, r.core(0).Ready())
}

func TestAnEmptiedNodeIsNotReadyWhileOnePeerHoldsAnOpenBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(time.Second)
	b := r.send(r.seal(1000), 0, 1)
	r.Run(100 * time.Millisecond)
	r.nodes[0].Wipe()
	require.NoError(t, r.nodes[0].Start())
	r.awaitSigning(time.Second, 0)
	r.awaitReady(2*batchLife*slotEvery, 0)
	require.GreaterOrEqual(t, wire.Slot(len(r.slots)), b.stores[0].Header.LastSlot)
}

func TestANodeIsNotReadyWhileAReceiptThatOnlyItGaveCanBeOrdered(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig, *sim.Disk){
		"emptied": func(r *rig, _ *sim.Disk) { r.nodes[0].Wipe() },
		"old":     func(r *rig, old *sim.Disk) { r.nodes[0].Rewind(old) },
		"old, and the gateway is out of reach": func(r *rig, old *sim.Disk) {
			r.nodes[0].Rewind(old)
			r.gateway.Isolated = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(200 * time.Millisecond)
			old, b := r.nodes[0].Backup(), r.send(r.seal(1000), 0)
			r.Run(100 * time.Millisecond)
			require.Len(t, b.receipts, 1)
			lose(r, old)
			require.NoError(t, r.nodes[0].Start())
			r.awaitSigning(time.Second, 0)
			require.True(t, r.RunUntil(2*windowLives*batchLife*slotEvery, func() bool { return r.core(0).Ready() || r.core(0).vouches() }))
			require.GreaterOrEqual(t, wire.Slot(len(r.slots)), b.stores[0].Header.LastSlot)
		})
	}
}

func TestAsManyEmptiedNodesAsTheGroupCanBearAreSoonReady(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(200 * time.Millisecond)
	for _, n := range r.nodes[:5] {
		n.Wipe()
		require.NoError(t, n.Start())
	}
	r.awaitStarted(batchLife*slotEvery, span(0, 5)...)
	r.readBack(0, 1, 2, 3)
}

// cutShards keeps the first node from fetching, while it still hears how its peers stand.
func (r *rig) cutShards() {
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, shards := m.(*wire.Shards); shards && to == r.nodes[0] {
			return nil
		}
		return m
	}
}

// Such a node does not wait out its receipts, since it cannot tell this start from its first.
func TestAFirstFolderInANewNetworkIsNotReadyWhileAGatewayHasAnOpenBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run(200 * time.Millisecond)
	b := r.send(r.seal(1000), 0)
	r.Run(100 * time.Millisecond)
	require.Len(t, b.receipts, 1)
	r.nodes[0].Rewind(sim.NewDisk())
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(2*batchLife*slotEvery, 0)
	require.GreaterOrEqual(t, wire.Slot(len(r.slots)), b.stores[0].Header.LastSlot)
}

func TestAnEmptiedNodeIsNotReadyWithoutABatchWhoseCertificateLeavesOutItsOldReceipt(t *testing.T) {
	t.Parallel()
	const expiry = (windowLives + 1) * batchLife * slotEvery
	for name, meanwhile := range map[string]func(*rig){
		"it runs on": func(*rig) {},
		"it restarts": func(r *rig) {
			r.Run(expiry + flushEvery)
			r.nodes[0].Crash()
			require.NoError(r.t, r.nodes[0].Start())
		},
		"it is down when the batch is ordered": func(r *rig) {
			r.nodes[0].Crash()
			r.Run(expiry)
			require.NoError(r.t, r.nodes[0].Start())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(time.Second)
			b := r.seal(1000)
			b.withheld = true
			r.send(b)
			r.Run(100 * time.Millisecond)
			require.Len(t, b.receipts, len(r.nodes))
			r.empty(0)
			r.awaitRebuilt(time.Second, 0)
			r.Run(time.Second)
			r.cutShards()
			require.Less(t, wire.Slot(len(r.slots)), b.stores[0].Header.LastSlot)
			b.receipts = slices.DeleteFunc(b.receipts, func(e wire.Endorsement) bool { return e.Index == 0 })
			r.certified = append(r.certified, b)
			meanwhile(r)
			require.False(t, r.RunUntil(expiry, r.core(0).Ready))
			require.False(t, r.fit(0))
			r.requireAllSign()
			r.Filter = nil
			r.awaitReady(10*time.Second, 0)
			r.requireHoldsAll(0)
		})
	}
}

// No certificate shows that such a disk is old, so the node cannot tell that batch from one that it has missed.
func TestAnOldDiskIsNotReadyWithoutABatchWhoseCertificateLeavesOutItsReceipt(t *testing.T) {
	t.Parallel()
	const expiry = (windowLives + 1) * batchLife * slotEvery
	for name, times := range map[string]struct{ order, start time.Duration }{
		"ordered before the start":      {start: 4 * slotEvery},
		"ordered long before the start": {start: expiry},
		"ordered after the start":       {order: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(time.Second)
			old, b := r.nodes[0].Backup(), r.seal(1000)
			b.withheld = true
			r.send(b)
			r.Run(100 * time.Millisecond)
			require.Len(t, b.receipts, len(r.nodes))
			b.receipts = slices.DeleteFunc(b.receipts, func(e wire.Endorsement) bool { return e.Index == 0 })
			r.nodes[0].Rewind(old)
			r.cutShards()
			r.After(times.order, func() { r.certified = append(r.certified, b) })
			r.Run(times.start)
			require.NoError(t, r.nodes[0].Start())
			require.False(t, r.RunUntil(expiry, r.core(0).Ready))
			require.False(t, r.fit(0))
			require.True(t, r.fitness.Backfilling)
			r.requireAllSign()
			r.Filter = nil
			r.awaitReady(10*time.Second, 0)
			r.requireHoldsAll(0)
		})
	}
}

func TestARunningNodeSaysThatItLacksWhatItsArchiveHasLost(t *testing.T) {
	r, all := newArchivingRig(t)
	lacks := func() (is bool) {
		r.core(0).Respond(new(wire.AskLogState), func(m wire.Message) { is = m.(*wire.LogState).Lacks })
		return is
	}
	require.False(t, r.RunUntil(time.Minute, lacks))
	r.cutShards()
	clear(all[0].Files)
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return !r.core(0).Ready() }))
	require.False(t, r.RunUntil(time.Minute, func() bool { return !lacks() }))
	r.Filter = nil
	r.awaitReady(2*time.Minute, 0)
	require.False(t, lacks())
}
