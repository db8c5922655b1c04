package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// cutRepair keeps the first node from hearing the other storage nodes.
func (r *rig) cutRepair() {
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to == r.nodes[0] && from.ID.Role == wire.RoleStorage {
			return nil
		}
		return m
	}
}

func TestALostDiskIsRebuiltBeforeItsNodeCounts(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Node, *sim.Disk){
		"wiped":   func(n *sim.Node, _ *sim.Disk) { n.Wipe() },
		"rewound": func(n *sim.Node, old *sim.Disk) { n.Rewind(old) },
		"only the log is old": func(n *sim.Node, old *sim.Disk) {
			require.NoError(t, n.Core.Close())
			n.Kill()
			n.Disk.FS = old.FS
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(500 * time.Millisecond)
			old := r.nodes[0].Backup()
			r.load(time.Second)
			signed := r.sent[15]
			lose(r.nodes[0], old)
			r.cutRepair()
			require.NoError(t, r.nodes[0].Start())
			require.Equal(t, wire.StorageCatchingUp, r.ask(0, signed).Cause)
			r.load(5 * time.Second)
			r.requireSignsUncounted()
			require.Equal(t, wire.StorageCatchingUp, r.ask(0, signed).Cause)
			require.Equal(t, 11, r.metric(5, "least_redundancy"))

			r.Filter = nil
			r.awaitReady(1500*time.Millisecond, 0)
			require.Zero(t, r.core(0).books.checkpoint.Missed, "certificates leave out some receipts")
			r.load(2 * time.Second)
			require.Len(t, r.sent[len(r.sent)-1].receipts, 12)
			require.LessOrEqual(t, r.metric(0, "repaired_batches_total"), 30, "live batches need no repair")
			require.Equal(t, 12, r.metric(5, "least_redundancy"))
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestANodeThatWasOnlyDownSignsWhileItRepairs(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(*rig){"no peers": (*rig).cutRepair, "no shards": (*rig).cutShards} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(500 * time.Millisecond)
			r.nodes[0].Crash()
			r.load(5 * time.Second)
			cut(r)
			require.NoError(t, r.nodes[0].Start())
			r.awaitSigning(100*time.Millisecond, 0)
			r.load(time.Second)
			require.Equal(t, 100, r.metric(0, "missed_batches"))
			r.Filter = nil
			r.Run(2 * time.Second)
			require.True(t, r.core(0).Ready())
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestAStoreThatIsALittleLateIsNotFetched(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for range 10 {
		b := r.send(r.seal(1000), span(1, 12)...)
		r.Run(410 * time.Millisecond)
		require.NotZero(t, b.slot)
		r.send(b, 0)
	}
	r.Run(3 * time.Second)
	require.Zero(t, r.metric(0, "fetch_bytes_total"))
	require.Zero(t, r.metric(0, "missed_batches"))
	r.readBack(0, 1, 2, 3)
}

func TestRepairKeepsToItsBudget(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	const batches, size = 24, 1 << 20
	for range batches {
		r.send(r.seal(size), span(0, 9)...)
	}
	r.Run(200 * time.Millisecond)
	r.nodes[0].Wipe()
	for _, n := range r.nodes[9:] {
		n.Kill()
	}
	start := r.Elapsed()
	require.NoError(t, r.nodes[0].Start())
	r.awaitRebuilt(time.Second, 0)
	require.InEpsilon(t, mostRepairRate, batches*size/(r.Elapsed()-start).Seconds(), 0.2)
	require.Zero(t, r.core(0).books.checkpoint.owed())
	r.awaitReady(peerSilence+2*tickEvery-(r.Elapsed()-start), 0) // the three that are down may hold open batches
}

func TestStuckBatchesBlockNeitherOtherRepairsNorSigningAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.nodes[0].Kill()
	stuck := map[sig.Hash]bool{}
	for range maxRepairs + 10 {
		stuck[r.send(r.seal(8)).root] = true
		r.Run(100 * time.Microsecond)
	}
	r.Run(100 * time.Millisecond)
	r.load(time.Second)
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskShards); ok {
			for i := range ask.Sections {
				if stuck[ask.Sections[i].Batch] {
					ask.Sections[i].Chain = 9
				}
			}
		}
		return m
	}
	require.NoError(t, r.nodes[0].Start())
	r.Run(stuckAfter + 2*time.Second)
	require.Equal(t, len(stuck), r.metric(0, "missed_batches"))
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	r.awaitSigning(100*time.Millisecond, 0)
	require.False(t, r.RunUntil(2*batchLife*slotEvery, r.core(0).Ready), "an old disk would look the same")
	r.Filter = nil
	r.Run(2 * time.Second)
	require.True(t, r.core(0).Ready())
	require.Zero(t, r.metric(0, "missed_batches"))
	r.readBack(0, 1, 2, 3)
}

// miscode commits a batch of one section to shards that are no codeword.
func miscode(b *sent) {
	ref := &b.stores[0].Header.Sections[0]
	b.stores[7].Shards[0].Data[0]++
	var leaves []sig.Hash
	for _, store := range b.stores {
		prefix := binary.BigEndian.AppendUint32([]byte("harborline/shard/1\x00"), ref.Length)
		leaves = append(leaves, sha256.Sum256(slices.Concat(prefix, store.Shards[0].Data)))
	}
	tree := merkle.New(leaves)
	ref.Root, b.sections[0].Data = tree.Root(), nil
	for i := range b.stores {
		b.stores[i].Shards[0].Proof = tree.Proof(i)
	}
}

func TestAnInvalidSectionStaysInvalidWhenEveryDiskIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	b := r.seal(1000)
	miscode(b)
	r.send(b)
	r.Run(100 * time.Millisecond)
	r.readBack(0, 1, 2, 3)
	for i, n := range r.nodes {
		n.Wipe()
		require.NoError(t, n.Start())
		r.awaitStarted(time.Second, i)
	}
	r.Run(5 * time.Second)
	for i := range r.nodes {
		require.Equal(t, 1, r.metric(i, "repaired_batches_total"))
	}
	r.readBack(4)
}

func TestRotIsMended(t *testing.T) {
	t.Parallel()
	for name, notice := range map[string]func(*rig){
		"by the scrub": func(r *rig) { r.Run(disklog.ScrubPause) },
		"by a read":    func(r *rig) { require.Equal(t, wire.StorageCatchingUp, r.ask(0, r.sent[0]).Cause) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.load(2 * time.Second)
			disk := r.nodes[0].Disk
			data := disk.ReadFile(disk.Files()[0])
			data[100] ^= 1
			disk.WriteFile(disk.Files()[0], data[:101])
			notice(r)
			r.Run(time.Second)
			require.Equal(t, 1, r.metric(0, "damaged_batches_total"))
			require.Equal(t, 1, r.metric(0, "repaired_batches_total"))
			require.True(t, r.core(0).Ready())
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestWorkResumesAfterALongTimeBelowQuorumAndARestartOfAll(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(500 * time.Millisecond)
	for _, n := range r.nodes[:4] {
		n.Crash()
	}
	r.load(3 * batchLife * slotEvery)
	require.Zero(t, r.sent[len(r.sent)-2].slot)
	for _, n := range r.nodes {
		n.Crash()
		require.NoError(t, n.Start())
	}
	b := r.send(r.seal(100))
	r.Run(100 * time.Millisecond)
	r.send(b)
	r.Run(100 * time.Millisecond)
	require.NotZero(t, b.slot)
	r.readBack(0, 1, 2, 3)
}

func TestRepairOverANarrowLinkFetchesLittleTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	const batches, size, bandwidth = 160, 256 << 10, 2_500_000 // more than is repaired at once
	for range batches {
		r.send(r.seal(size), span(0, 9)...)
		r.Run(10 * time.Millisecond)
	}
	r.Run(200 * time.Millisecond)
	n := r.nodes[0]
	n.Wipe()
	n.Bandwidth, n.Received = bandwidth, 0
	require.NoError(t, n.Start())
	r.awaitReady(time.Second*batches*size/bandwidth*3/2, 0)
	require.Less(t, n.Received, batches*size*5/4)
}

// The round that the rest of a pass over the debts starts takes the repaired batch out of the intake.
func TestTheLastRepairOfAnIdleNodeMayStartARound(t *testing.T) {
	r := newRig(t, 1)
	r.load(time.Second)
	r.Run(5*time.Second + tickEvery/2)
	n := r.core(0)
	r.nodes[0].Do(func() {
		n.repairs.cursor, n.standing.rebuildTo = []byte{missedKeys}, r.lastFull
		n.pay(debt{slot: r.lastFull}, func(l *label) []byte { return encodeRecord(l, nil, nil) })
	})
	r.Run(time.Second)
	require.True(t, n.Ready())
}
