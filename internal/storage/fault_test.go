package storage

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// refusedIndex is a sound index that the system will not serve for a while.
type refusedIndex struct {
	kv.Store
	refusal error
	full    bool
}

func (f *refusedIndex) start(cfg node.Config) (node.Core, error) {
	open := cfg.OpenStore
	cfg.OpenStore = func(name string) (store kv.Store, err error) {
		if f.refusal != nil {
			return nil, f.refusal
		}
		f.Store, err = open(name)
		return f, err
	}
	return Start(cfg)
}

func (f *refusedIndex) Get(key []byte) ([]byte, error) {
	if f.refusal != nil {
		return nil, f.refusal
	}
	return f.Store.Get(key)
}

func (f *refusedIndex) Full() bool { return f.full }

func TestAPassingErrorLeavesTheIndexAlone(t *testing.T) {
	t.Parallel()
	index := new(refusedIndex)
	r := newRigWith(t, 1, index.start)
	r.load(3 * time.Second)
	index.refusal = fmt.Errorf("open 000007.sst: %w", syscall.EMFILE)
	require.Equal(t, wire.StorageBusy, r.ask(0, r.sent[0]).Cause)
	r.load(12 * time.Second)
	require.False(t, r.core(0).Ready())
	require.Equal(t, 1, r.metric(0, "disk_hung"))
	index.refusal = nil
	r.load(2 * time.Second)
	require.True(t, r.core(0).Ready())
	require.Zero(t, r.metric(0, "reindexes_total"))

	r.nodes[0].Kill()
	require.NoError(t, r.nodes[0].Disk.FS.MkdirAll("data/index", 0o700))
	index.refusal = syscall.EACCES
	require.ErrorIs(t, r.nodes[0].Start(), syscall.EACCES)
	_, err := r.nodes[0].Disk.FS.Stat("data/index")
	require.NoError(t, err)
	index.refusal = nil
	require.NoError(t, r.nodes[0].Start())
	r.awaitStarted(2*time.Second, 0)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
	r.readBack(0, 1, 2, 3)
}

// setCheckpoint replaces the bytes of the first node's checkpoint, and stops that node.
func (r *rig) setCheckpoint(value []byte) {
	store := r.core(0).index.store
	writes := store.NewBatch()
	writes.Set([]byte{checkpointKey}, value)
	require.NoError(r.t, writes.Commit())
	require.NoError(r.t, store.Flush())
	r.nodes[0].Kill()
}

func TestANewerIndexIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.setCheckpoint([]byte{indexVersion + 1})
	require.ErrorIs(t, r.nodes[0].Start(), errNewerIndex)
}

func inVersion1(p checkpoint) []byte {
	return codec.Encode(codec.Func(func(c *codec.Coder) {
		c.Version(1)
		for _, field := range []uint64{
			uint64(p.Head), uint64(p.From), uint64(p.End), uint64(p.ScrubAt), uint64(p.ScanAt), uint64(p.ScanEnd),
			uint64(p.Unclaimed), p.Lost, p.Missed,
		} {
			codec.Uint(c, &field)
		}
	}))
}

func TestAnIndexOfVersion1IsComparedWithItsFiles(t *testing.T) {
	r, _ := newArchivingRig(t)
	x := r.core(0).index
	u := x.begin()
	for _, b := range r.sent[:3] { // as when another file has taken the segment's number
		l, err := x.locate(b.root)
		require.NoError(t, err)
		l.At = disklog.Segment(2).Start() + 8000
		u.writes.Set(batchKey(b.root), codec.Encode(&l))
	}
	require.NoError(t, u.commit())
	r.setCheckpoint(inVersion1(x.checkpoint))
	require.NoError(t, r.nodes[0].Start())
	r.awaitWhole(5 * time.Second)
	require.Zero(t, r.metric(0, "reindexes_total"))
	r.readBack(0, 1, 2, 3)
}

func TestAnIndexThatWaitsForRoomMakesTheDiskFull(t *testing.T) {
	t.Parallel()
	index := new(refusedIndex)
	r := newRigWith(t, 1, index.start)
	r.load(time.Second)
	index.full = true
	r.load(time.Second)
	require.False(t, r.core(0).Ready())
	require.Equal(t, wire.StorageDiskFull, r.sent[len(r.sent)-1].refusals[0])
	index.full = false
	r.requireAllSign()
}

// hungDisk holds a node's Works back, and has all its writes take one.
type hungDisk struct {
	node.Env
	hung bool
	held []func()
}

func (d *hungDisk) LongWork(work, done func()) { d.Work(work, done) }

func (d *hungDisk) Work(work, done func()) {
	if d.hung {
		d.held = append(d.held, func() { d.Env.Work(work, done) })
	} else {
		d.Env.Work(work, done)
	}
}

func (d *hungDisk) WriteDirect(_ vfs.File, _ []byte, _ int64, done func(error)) {
	d.After(0, func() { done(node.ErrWouldBlock) })
}

func TestANodeWhoseDiskHangsIsNeitherReadyNorCounted(t *testing.T) {
	t.Parallel()
	disk := new(hungDisk)
	r := newRigWith(t, 1, func(cfg node.Config) (node.Core, error) {
		disk.Env, cfg.Env = cfg.Env, disk
		return Start(cfg)
	})
	r.load(2 * time.Second)
	disk.hung = true
	r.load(disklog.StallAfter + 2*time.Second)
	require.False(t, r.core(0).Ready())
	require.False(t, r.fit(0))
	require.Equal(t, 11, r.redundancy())
	disk.hung = false
	for _, resume := range disk.held {
		r.nodes[0].Do(resume)
	}
	r.load(3 * time.Second)
	require.True(t, r.core(0).Ready())
	require.Equal(t, 12, r.redundancy())
}

func TestASegmentThatCannotBeDeletedCostsNoIndex(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.nodes[0].DiskFault = sim.Failing(errorfs.OpRemove, syscall.EIO)
	r.send(r.seal(1<<20), 0)
	r.Run(batchLife*slotEvery + 3*flushEvery)
	require.NotContains(t, r.core(0).log.Segments(), disklog.Segment(1))
	require.Zero(t, r.metric(0, "reindexes_total"))
}
